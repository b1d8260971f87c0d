package handover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/capacity"
	"bifrost.internal/dutyd/internal/inspect"
)

// The checks of this file prevent lost duties, and the misuse of replicas. The nodes check what safety depends on.

// checkRole refuses a gateway and its replicas. The two other replicas would go on firing.
func checkRole(status *duty.NodeStatus) error {
	const hint = "remove the validators from the lists of all three replicas, and then add them to the new ones"
	switch {
	case len(status.Replicas) > 0:
		return errors.New("it is a gateway, which has no list or history to hand over; " + hint)
	case inspect.IsReplica(status):
		return errors.New("it is a replica of a gateway, where any two replicas fire a duty; " + hint)
	case status.Chain == nil:
		return fmt.Errorf("it does not know its chain yet: %s", strings.Join(status.NotReadyReasons, "; "))
	}
	return nil
}

// checkPair compares two statuses that were read at most elapsed apart.
func checkPair(from, to *duty.NodeStatus, elapsed time.Duration) error {
	switch {
	case from.ReplicaID != "" && from.ReplicaID == to.ReplicaID:
		return fmt.Errorf(
			"both nodes have the replica ID %s, so they are the same node, or copies of one data directory",
			from.ReplicaID)
	case from.Chain.GenesisValidatorsRoot != to.Chain.GenesisValidatorsRoot,
		!from.Chain.GenesisTime.Equal(to.Chain.GenesisTime):
		return fmt.Errorf(
			"the nodes are on different chains: the old one has genesis %s at %s, and the new one %s at %s",
			from.Chain.GenesisValidatorsRoot, from.Chain.GenesisTime.UTC(), to.Chain.GenesisValidatorsRoot,
			to.Chain.GenesisTime.UTC())
	case from.Clock.Earliest.After(to.Clock.Latest.Add(elapsed)),
		to.Clock.Earliest.After(from.Clock.Latest.Add(elapsed)):
		return fmt.Errorf("the nodes' clocks differ by %s, which exceeds their max-drift",
			from.Clock.Estimate.Sub(to.Clock.Estimate).Abs().Round(time.Millisecond))
	}
	return nil
}

// checkNewNode refuses a node that would fire less than from.
func checkNewNode(from, to *duty.NodeStatus) error {
	for dutyType := range duty.TypeCount {
		isDisabled := slices.Contains(to.DisabledTypes, dutyType)
		if isDisabled && !slices.Contains(from.DisabledTypes, dutyType) {
			return fmt.Errorf("its duty-offsets or max-drift disable %s duties, which the old node fires", dutyType)
		}
		if !isDisabled && !slices.Contains(to.ReadyTypes, dutyType) {
			return fmt.Errorf("it is not ready: %s", strings.Join(to.NotReadyReasons, "; "))
		}
	}
	// A node without validators is ready whatever its upstreams do.
	if !slices.ContainsFunc(to.Upstreams, capacity.CanServeDuties) {
		return errors.New("none of its beacon nodes can serve the duties")
	}
	if !slices.ContainsFunc(to.Upstreams, isVoting) && slices.ContainsFunc(from.Upstreams, isVoting) {
		return errors.New("its beacon nodes are frozen, and those of the old node are not")
	}
	for offset, oldRoot := range []duty.Root{getAttesterRoot(from, from.Epoch), getExpectedNextRoot(from)} {
		epoch := from.Epoch + duty.Epoch(offset)
		newRoot := getAttesterRoot(to, epoch)
		if oldRoot != newRoot && !oldRoot.IsZero() && !newRoot.IsZero() {
			return fmt.Errorf("its attester duties of epoch %d have the dependent root %s, expected the old node's %s",
				epoch, newRoot, oldRoot)
		}
	}
	return checkUpstreamRoots(from, to)
}

func isVoting(upstream duty.UpstreamStatus) bool { return upstream.State == duty.UpstreamVoting }

// getExpectedNextRoot returns the attester root of from's next epoch, or zero if none of its upstreams votes. The root
// of a frozen upstream can be stale, and must not prevent a move to a healthy node.
func getExpectedNextRoot(from *duty.NodeStatus) duty.Root {
	if !slices.ContainsFunc(from.Upstreams, isVoting) {
		return duty.Root{}
	}
	return getAttesterRoot(from, from.Epoch+1)
}

// checkUpstreamRoots covers a new node without validators, which has no duties whose root could be compared. Around an
// epoch's start, its upstreams' root can already be that of the old node's next epoch.
func checkUpstreamRoots(from, to *duty.NodeStatus) error {
	oldRoot := getAttesterRoot(from, from.Epoch)
	if oldRoot.IsZero() || to.Epoch < from.Epoch || !getAttesterRoot(to, to.Epoch).IsZero() {
		return nil
	}
	expectedRoots := []duty.Root{{}, oldRoot, getAttesterRoot(from, from.Epoch+1)}
	for _, upstream := range to.Upstreams {
		if upstream.OnWinningBranch && !slices.Contains(expectedRoots, upstream.DependentRoot) {
			return fmt.Errorf("its beacon nodes have the dependent root %s, expected the old node's %s",
				upstream.DependentRoot, oldRoot)
		}
	}
	return nil
}

// getAttesterRoot returns zero if the node has no duties of epoch, as one without validators.
func getAttesterRoot(status *duty.NodeStatus, epoch duty.Epoch) duty.Root {
	for _, resolved := range status.Epochs {
		if resolved.Epoch == epoch && resolved.Type == duty.Attester {
			return resolved.DependentRoot
		}
	}
	return duty.Root{}
}

// checkSigners refuses a move of validators from a node where a signer receives their duties to one where none would.
func checkSigners(from, to *duty.NodeStatus, moved []duty.ValidatorStatus) error {
	if clusterID, isFound := inspect.FindUnservedCluster(from, to, moved); isFound {
		return fmt.Errorf(
			"no signer receives the duties of cluster %.100q that one does at the old node; attach the signer first",
			clusterID)
	}
	return nil
}

const (
	// transferSlotDivisor limits each of a receipt's two transfers to that part of a slot. The old node's last duty is
	// about 1.25 slots before the new node's first deadline, and the lookup and the fetch of the duties follow them.
	transferSlotDivisor = 4
	// minTimedCount is the size of a move from which its transfer is timed. A smaller one takes only round trips.
	minTimedCount = 1000
)

// checkTransfer sends the new node a draft of the receipt. It refuses a move whose receipt would be refused or would
// arrive too late, because the validators have no node during its transfer.
func (t *transfer) checkTransfer(ctx context.Context, from, to *nodeState, selected []duty.ValidatorStatus) error {
	draft := duty.HandoverReceipt{Ticket: t.ticket, Validators: selected}
	if nextEpoch := from.status.Epoch + 1; getAttesterRoot(&to.status, nextEpoch).IsZero() {
		// checkNewNode has had no root to compare, so the new node requests one.
		draft.FirstSlot, draft.DependentRoot = from.status.Chain.FirstSlot(nextEpoch), getExpectedNextRoot(&from.status)
	}
	for _, validator := range selected {
		if validator.Index != nil {
			draft.Unfenced = append(draft.Unfenced, *validator.Index)
		}
	}
	start := time.Now()
	if err := t.To.CheckAcceptance(ctx, draft); err != nil {
		return fmt.Errorf("new node: it cannot accept the %d validators: %w", len(selected), err)
	}
	download := from.listDuration / time.Duration(len(from.validators)) * time.Duration(len(selected))
	duration, limit := max(time.Since(start), download), from.status.Chain.SlotDuration/transferSlotDivisor
	if len(selected) >= minTimedCount && duration > limit {
		return fmt.Errorf("the transfer of %d validators takes %s, and would lose duties beyond %s: "+
			"move at most %d at a time, run this command nearer to the nodes, or give the new one a faster beacon node",
			len(selected), duration.Round(time.Millisecond), limit,
			max(int(float64(len(selected))*limit.Seconds()/duration.Seconds()/2), minTimedCount-1))
	}
	// Only the draft has told the new node the clusters of the validators that its Beacon API's clients request.
	status, err := t.To.GetStatus(ctx)
	if err == nil {
		err = checkSigners(&from.status, &status, selected)
	}
	return wrapError("new node", err)
}
