package replicas

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/capacity"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// GetStatus describes the gateway at the time of sample, without its subscribers. The validators, upstreams and
// epochs are those of the first voting replica, preferably one with the next epoch, or of the first that answers.
func (m *Machine) GetStatus(sample clock.Sample) duty.NodeStatus {
	status := duty.NodeStatus{Chain: m.spec, Head: m.head}
	status.Upstreams = []duty.UpstreamStatus{}
	status.Epochs = []duty.EpochStatus{}
	status.Clock.UncertaintySeconds = m.config.MaxDrift.Seconds()
	status.Clock.MarginSeconds = m.config.MaxDrift.Seconds()
	SetTime(&status, m.clocks.Read(sample))
	var lasting, voting, answering *duty.NodeStatus
	for index := range m.replicas {
		described := m.describeReplica(&m.replicas[index])
		status.Replicas = append(status.Replicas, described)
		answering = cmp.Or(answering, m.replicas[index].status)
		if described.State == duty.ReplicaVoting {
			voting = cmp.Or(voting, m.replicas[index].status)
			if !described.LacksNextEpoch {
				lasting = cmp.Or(lasting, m.replicas[index].status)
			}
		}
	}
	if source := cmp.Or(lasting, voting, answering); source != nil {
		status.Validators = source.Validators
		status.SnapshotVersion = source.SnapshotVersion
		status.DisabledTypes = source.DisabledTypes
		status.Upstreams = append(status.Upstreams, source.Upstreams...)
		status.Epochs = append(status.Epochs, source.Epochs...)
	}
	m.setReadiness(&status)
	m.disableTypesWithoutWindow(&status)
	return status
}

// SetTime sets the fields of a gateway's status that follow from the time.
func SetTime(status *duty.NodeStatus, now clock.Reading) {
	status.Clock.Wall = now.Wall
	status.Clock.Estimate = now.Estimate
	status.Clock.OffsetSeconds = now.Estimate.Sub(now.Wall).Seconds()
	status.Clock.Earliest = now.Earliest
	status.Clock.Latest = now.Latest
	status.Clock.Confirmed = true
	if status.Chain != nil {
		status.Slot = status.Chain.SlotAt(now.Estimate)
		status.Epoch = status.Chain.EpochOf(status.Slot)
	}
}

func (m *Machine) setReadiness(status *duty.NodeStatus) {
	var problems []string
	var readyCounts [duty.TypeCount]int
	var answeringCount, otherListCount, fencedCount int
	for index, described := range status.Replicas {
		r := &m.replicas[index]
		if r.status != nil {
			answeringCount++
		}
		switch {
		case described.State == duty.ReplicaConflicting && !m.hasConflictingRoot(r) && !m.hasAttestedOnFork(r):
			otherListCount++
		case described.State == duty.ReplicaNotReady && r.canFireAllTypes() && !m.hasConflictingList(r):
			fencedCount++ // It is no spare, but a fence of added validators leaves a gateway ready.
		}
		if described.State != duty.ReplicaVoting {
			problems = append(problems, fmt.Sprintf("%s is %s: %s", described.URL, described.State, described.Problem))
		}
		if described.State == duty.ReplicaVoting || described.State == duty.ReplicaNotReady {
			for _, dutyType := range r.status.ReadyTypes {
				readyCounts[dutyType]++
			}
		}
	}
	for dutyType, count := range readyCounts {
		// The gateway lists the validators that two replicas list. Those fire if every replica that answers does.
		if count >= QuorumSize || (count+otherListCount == answeringCount && answeringCount >= QuorumSize) {
			status.ReadyTypes = append(status.ReadyTypes, duty.Type(dutyType))
		}
	}
	votingCount := status.CountVotingReplicas()
	summary := fmt.Sprintf("%d of %d replicas are voting; %s", votingCount, Count, strings.Join(problems, "; "))
	status.Ready = votingCount+fencedCount >= QuorumSize
	if !status.Ready {
		status.NotReadyReasons = []string{string(duty.ReasonNoQuorum) + ": " + summary}
	}
	hasFault := slices.ContainsFunc(status.Replicas, func(described duty.ReplicaStatus) bool {
		return described.State != duty.ReplicaVoting && described.State != duty.ReplicaConnecting
	})
	if hasFault {
		status.Warnings = []duty.Warning{{Kind: duty.WarningNoSpareReplica, Message: summary}}
	}
}

// disableTypesWithoutWindow finds the types that the replicas fire after the gateway's deadline.
func (m *Machine) disableTypesWithoutWindow(status *duty.NodeStatus) {
	status.ReadyTypes = slices.DeleteFunc(status.ReadyTypes, func(dutyType duty.Type) bool {
		isAssignable := m.spec != nil && dutytable.CanFire(m.spec, dutyType, status.Slot, 0)
		if !isAssignable || dutytable.HasWindow(m.spec, dutyType, status.Epoch, m.config.MaxDrift) {
			return false
		}
		status.Ready = false
		status.DisabledTypes = append(slices.Clip(status.DisabledTypes), dutyType)
		status.NotReadyReasons = append(status.NotReadyReasons,
			fmt.Sprintf("disabled: the gateway's max-drift %s leaves %s duties no window", m.config.MaxDrift, dutyType))
		return true
	})
}

func (m *Machine) describeReplica(r *replica) duty.ReplicaStatus {
	status := duty.ReplicaStatus{
		URL: m.config.Names[r.Index], ID: r.statusID, VoteLagSeconds: r.voteLag.Seconds(),
		VoteCount: r.voteCount, DisagreementCount: r.disagreementCount, AbsenceCount: r.absenceCount,
	}
	if r.isOpen {
		status.LagSlots = int64(m.getCurrentSlot() - r.slot)
	}
	status.State, status.Problem = m.findState(r, status.LagSlots)
	if r.status != nil {
		status.LacksNextEpoch = !capacity.CanFireEnabledTypes(r.status, r.status.Epoch+1) || m.hasConflictingNextRoot(r)
		status.Announcements = r.status.ListAnnouncements()
	}
	return status
}

func (m *Machine) findState(r *replica, lagSlots int64) (state duty.ReplicaState, problem string) {
	const maxLagSlots = 1
	sameIDIndex := slices.IndexFunc(m.replicas[:r.Index], func(earlier replica) bool {
		return earlier.status != nil && earlier.statusID == r.statusID
	})
	switch {
	case r.statusError != "":
		return duty.ReplicaUnreachable, r.statusError
	case r.status == nil:
		return duty.ReplicaConnecting, "it has not sent its status yet"
	case sameIDIndex >= 0:
		return duty.ReplicaDuplicate, fmt.Sprintf("%s has the same replica ID", m.config.Names[sameIDIndex])
	case r.hasOtherChain(m.spec):
		return duty.ReplicaOtherChain, "its genesis or slot duration differs from that of the others"
	case r.err != "":
		return duty.ReplicaUnreachable, r.err
	case !r.isOpen && r.status.Ready:
		return duty.ReplicaConnecting, "its event stream opens once two replicas agree on the chain"
	case max(lagSlots, -lagSlots) > maxLagSlots && !m.isClockContradicted():
		return duty.ReplicaWrongSlot, fmt.Sprintf("it is in slot %d, and the gateway in slot %d",
			r.status.Slot, m.getCurrentSlot())
	case r.clockGap > duty.LateThreshold:
		return duty.ReplicaWrongClock, fmt.Sprintf("its clock and the gateway's differ by %s more than max-drift permits",
			r.clockGap.Round(time.Millisecond))
	case m.hasConflictingRoot(r):
		return duty.ReplicaConflicting, "no other replica has the dependent root of its attestations"
	case m.hasAttestedOnFork(r):
		return duty.ReplicaConflicting, "it has attested on a fork, and cannot vote for those validators in this epoch"
	case !r.canFireAllTypes() || m.hasAdditionalFence(r):
		return duty.ReplicaNotReady, strings.Join(r.status.NotReadyReasons, ", ")
	case m.hasConflictingList(r) && len(r.status.Clusters) > 0:
		return duty.ReplicaConflicting, "its token for the gateway is limited to other clusters than that of any other replica"
	case m.hasConflictingList(r):
		return duty.ReplicaConflicting, "no other replica has the same validators and cluster IDs"
	}
	return duty.ReplicaVoting, ""
}

func (m *Machine) hasConflictingRoot(r *replica) bool {
	if m.spec == nil {
		return false
	}
	key := epochKey{m.spec.EpochOf(m.getCurrentSlot()), duty.Attester}
	others := collectAnswers(m, func(other *replica) (outcome, bool) {
		return other.epochs[key], other != r && other.epochs[key].status == duty.Resolved
	})
	isShared := slices.ContainsFunc(others, func(other Answer[outcome]) bool { return other.Value == r.epochs[key] })
	return r.epochs[key].status == duty.Resolved && len(others) > 0 && !isShared
}
