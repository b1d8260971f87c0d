package replicas

import (
	"cmp"
	"hash/fnv"
	"maps"
	"math/bits"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// replicaSet has one bit for each replica index.
type replicaSet uint8

const allReplicas replicaSet = 1<<Count - 1

func (s *replicaSet) add(index int)     { *s |= 1 << index }
func (s replicaSet) has(index int) bool { return s&(1<<index) != 0 }
func (s replicaSet) count() int         { return bits.OnesCount8(uint8(s)) }
func (s replicaSet) hasQuorum() bool    { return s.count() >= QuorumSize }

// coverage says what the reports of one type and slot prove.
type coverage struct {
	// complete holds the replicas that have reported every duty that they know to be assigned.
	complete replicaSet
	// unannounced holds the replicas that could send no upcoming notice of the slot. They can have a duty that another
	// replica names, and so outvote none. Otherwise they count as complete, or an outage would report unknown duties in
	// each slot without any.
	unannounced replicaSet
	// otherList is empty, or holds the replica of Machine.differsOnlyInList. The other two share their list, so an
	// unannounced one lacks the duties that the second has not reported.
	otherList replicaSet
	// unknown holds the replicas that can have cast a vote that the reports lack.
	unknown replicaSet
	// retained holds the replicas that have had their present store since before the slot.
	retained replicaSet
	// forked holds a replica that has attested in the slot only under other roots than a quorum of others. That refutes
	// its proposal, for which the others have no duty of the same type to agree on.
	forked replicaSet
	// isObserved is true if this process has run for the whole slot, so that what it has not delivered is missed.
	isObserved bool
}

// outcome is what the duties of one record, or two equal answers, have in common.
type outcome struct {
	status duty.Status
	reason duty.Reason
	root   duty.Root
}

func getOutcome(status duty.Status, reason duty.Reason, root duty.Root) outcome {
	return outcome{status, reason, root}
}

// evidence collects the reports of one duty that lacks two votes.
type evidence struct {
	named, possibleVotes replicaSet
	// fenced holds the replicas whose miss has duty.ReasonHistoryUnknown.
	fenced  replicaSet
	reasons []Answer[duty.Reason]
	// isAnnounced is true if an upcoming notice has named the duty, which is then assigned to this slot.
	isAnnounced bool
}

// isHistoryLoss reports whether the replica cannot tell if it has voted for the event's duties.
func isHistoryLoss(event duty.Event) bool {
	return event.Reason == duty.ReasonHistoryUnknown || event.Reason == duty.ReasonNoRecord
}

func (e *evidence) addReport(added *report) {
	e.named.add(added.Index)
	e.isAnnounced = e.isAnnounced || added.Kind == duty.UpcomingNotice
	if added.isVote() || added.Status == duty.Unconfirmed || isHistoryLoss(added.Event) {
		e.possibleVotes.add(added.Index)
	}
	if added.Reason == duty.ReasonHistoryUnknown {
		e.fenced.add(added.Index)
	}
	if added.Status == duty.Missed {
		e.reasons = append(e.reasons, Answer[duty.Reason]{added.Voter, added.Reason})
	}
}

// isReorgOfOneReplica reports whether the duty is only one replica's miss after a reorg. That can stand for an
// attestation that has moved to another slot, and which the other two have fired there.
func (e *evidence) isReorgOfOneReplica() bool {
	return e.named.count() == 1 && !e.isAnnounced && len(e.reasons) > 0 && e.reasons[0].Value == duty.ReasonReorg
}

func (e *evidence) getOutcome(known coverage, root duty.Root) outcome {
	reason, _ := findAgreement(e.reasons, isIdentical)
	result := outcome{duty.Missed, cmp.Or(reason, duty.ReasonNoQuorum), root}
	possibleVotes := e.possibleVotes | known.unknown
	// Two replicas that have kept their stores give that reason for an added validator. One can have lost a vote in a
	// rollback that looks like a reboot.
	if !known.isObserved && possibleVotes.hasQuorum() && !(e.fenced & known.retained).hasQuorum() {
		result.status = duty.Unconfirmed
	}
	return result
}

// listRemaining ends the count. It returns a record for every duty that addReport has not returned, unless it is
// outvoted: it is then an error of one replica. header holds the slot and the type.
func (t *tally) listRemaining(header duty.Event, known coverage) []record.Record {
	records := t.listExpired()
	var unnamed evidence // Reports without validators are of unknown duties.
	for _, added := range t.reports {
		if len(added.Validators) == 0 && !added.isOutdated {
			unnamed.addReport(added)
		}
	}
	complete := known.complete
	known.complete &^= unnamed.named
	if unnamed.named != 0 {
		known.forked = 0
	}
	known.unknown |= unnamed.possibleVotes
	rowsByOutcome := map[outcome]*record.Rows{}
	t.distributeRemainingDuties(func(named *evidence, root duty.Root) *record.Rows {
		if t.isOutvoted(named.named, root, known) || named.isReorgOfOneReplica() {
			return nil
		}
		result := named.getOutcome(known, root)
		if rowsByOutcome[result] == nil {
			rowsByOutcome[result] = &record.Rows{}
			records = append(records, newMiss(header, result, rowsByOutcome[result]))
		}
		return rowsByOutcome[result]
	})
	// One complete replica can be on a fork, so the type can have duties that no report names.
	// Without upcoming notices, that also holds beside agreed duties: a slow replica can vote after the count.
	isUnknown := func(unresolved replicaSet) bool {
		canNameAll := (complete &^ unresolved).hasQuorum() || (known.isObserved && len(t.agreed) > 0)
		return unresolved.hasQuorum() || !canNameAll
	}
	if clusters, isAny := t.listUnknownClusters(isUnknown); isAny || len(clusters) > 0 {
		unknown := newMiss(header, unnamed.getOutcome(known, duty.Root{}), nil)
		unknown.UnresolvedClusters = clusters
		records = append(records, unknown)
	}
	return records
}

// listUnknownClusters returns the sorted clusters for whose unresolved replicas isUnknown is true, or isAny if it is
// true for the replicas that name no cluster.
func (t *tally) listUnknownClusters(isUnknown func(replicaSet) bool) (clusters []record.ClusterKey, isAny bool) {
	var unresolvedInAll replicaSet
	unresolved := map[record.ClusterKey]replicaSet{}
	for _, added := range t.reports {
		if len(added.Validators) == 0 && len(added.UnresolvedClusterKeys) == 0 {
			unresolvedInAll.add(added.Index)
		}
		for _, cluster := range added.UnresolvedClusterKeys {
			unresolved[cluster] |= 1 << added.Index
		}
	}
	if isUnknown(unresolvedInAll) {
		return nil, true
	}
	maps.DeleteFunc(unresolved, func(_ record.ClusterKey, set replicaSet) bool {
		return !isUnknown(set | unresolvedInAll)
	})
	return slices.Sorted(maps.Keys(unresolved)), false
}

// isOutvoted reports whether two replicas besides named are complete, or have fired only under other roots than root,
// or whether named is on a fork.
func (t *tally) isOutvoted(named replicaSet, root duty.Root, known coverage) bool {
	against := known.complete
	if named != known.otherList {
		against &^= known.unannounced
	}
	for _, voters := range t.agreedVoters {
		against |= voters &^ t.agreedVoters[root]
	}
	return (against &^ named).hasQuorum() || named == known.forked
}

// findForkedReplica returns the replica that shares no root with the other two, if those have voted under one.
func (t *tally) findForkedReplica() replicaSet {
	var all, sharing replicaSet
	for _, first := range t.reports {
		for _, second := range t.reports {
			if !first.isVote() || !second.isVote() {
				continue
			}
			all.add(first.Index)
			if first.isDistinctFrom(second.Voter) && first.DependentRoot == second.DependentRoot {
				sharing.add(first.Index)
			}
		}
	}
	if sharing == 0 {
		return 0
	}
	return all &^ sharing
}

// newMiss returns a record whose ID is a digest of result. Its sequence follows those of eventlog.NewDutyID, so that a
// signer that skips known IDs never skips a firing for a miss of another process.
func newMiss(header duty.Event, result outcome, rows *record.Rows) record.Record {
	const firstSequence, firstSequenceWithoutRows = 100, 200
	digest := fnv.New64a()
	digest.Write(append([]byte(string(result.status)+string(result.reason)), result.root[:]...))
	header.ID.Incarnation = digest.Sum64()>>16 + 1
	header.ID.Sequence = firstSequence + uint32(header.Type)
	if rows == nil {
		header.ID.Sequence = firstSequenceWithoutRows + uint32(header.Type)
	}
	header.Status = result.status
	header.Reason = result.reason
	header.DependentRoot = result.root
	return record.Record{Header: header, Rows: rows}
}
