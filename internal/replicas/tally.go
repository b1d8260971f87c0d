package replicas

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// report is a duty event or an upcoming notice of one replica.
type report struct {
	Voter
	duty.Event
	receivedAt time.Time
	// rows has the content of the event's slices. Equal pointers imply equal content.
	rows *record.Rows
	// isMatched is parallel to Validators. In a vote, it is true where a distinct replica has cast the same vote.
	isMatched []bool
	// isOutdated is true in an upcoming notice if the replica's validator list has changed since. No notice replaces one
	// whose slot has begun, so it can name removed validators.
	isOutdated bool
	// conflictingClocks holds the results of Machine.listConflictingVoters for the replica's attestations of the slot, up
	// to this report.
	conflictingClocks replicaSet
}

func (r *report) isVote() bool { return r.Status == duty.Fired || r.Status == duty.Expired }

// canFire reports whether the common duties of two votes fire. Otherwise they are expired at the slot's end.
func canFire(first, second *report) bool {
	hasConflictingClocks := first.conflictingClocks.has(second.Index) || second.conflictingClocks.has(first.Index)
	return first.Status == duty.Fired && second.Status == duty.Fired && !hasConflictingClocks
}

// tally counts the votes for the duties of one type and slot.
type tally struct {
	reports []*report
	// agreed is sorted, and holds the validators whose duty has been returned in a record.
	agreed []duty.ValidatorIndex
	// agreedVoters holds, by dependent root, the replicas that have cast the votes for those.
	agreedVoters map[duty.Root]replicaSet
	// spent is sorted, and holds validators whose attestation has fired in an earlier slot of the epoch.
	spent []duty.ValidatorIndex
}

// hasReport reports whether the replica has sent the duty event before, as it does after each reconnection.
func (t *tally) hasReport(added *report) bool {
	return slices.ContainsFunc(t.reports, func(known *report) bool {
		return known.Voter == added.Voter && known.Event.ID == added.Event.ID && known.isVote() == added.isVote()
	})
}

// addReport returns the duties that get their second fired vote, and the time since the first equal vote.
func (t *tally) addReport(added *report) (fired []record.Record, lag time.Duration) {
	added.setRows(t.reports)
	for _, earlier := range t.reports {
		if !added.isVote() || !earlier.isVote() {
			continue
		}
		rowIndices := findCommonRows(earlier, added)
		if len(rowIndices) > 0 {
			lag = max(lag, added.receivedAt.Sub(earlier.receivedAt))
		}
		if canFire(earlier, added) {
			fired = t.appendAgreed(fired, earlier, added, rowIndices)
		}
	}
	t.reports = append(t.reports, added)
	return fired, lag
}

// appendAgreed appends a record of the rowIndices of second that no earlier record has had. It is expired unless the
// votes can fire.
func (t *tally) appendAgreed(records []record.Record, first, second *report, rowIndices []int) []record.Record {
	agreed, spent := sortedCursor(t.agreed), sortedCursor(t.spent)
	rowIndices = slices.DeleteFunc(rowIndices, func(rowIndex int) bool {
		return agreed.advanceTo(second.Validators[rowIndex]) || spent.advanceTo(second.Validators[rowIndex])
	})
	if len(rowIndices) == 0 {
		return records
	}
	rows, status := second.selectRows(rowIndices), duty.Fired
	t.agreed = append(t.agreed, rows.Validators...)
	slices.Sort(t.agreed)
	if t.agreedVoters == nil {
		t.agreedVoters = map[duty.Root]replicaSet{}
	}
	t.agreedVoters[second.DependentRoot] |= 1<<first.Index | 1<<second.Index
	if !canFire(first, second) {
		status = duty.Expired
	}
	header := duty.Event{
		ID: duty.EventID{Slot: second.Slot}, Kind: duty.DutyEvent, Slot: second.Slot, Epoch: second.Epoch,
		Type: second.Type, Status: status, DependentRoot: second.DependentRoot,
		SlotStart: second.SlotStart, SlotEnd: second.SlotEnd, DueAt: second.DueAt, FiredAt: second.FiredAt,
		Late: first.Late || second.Late, Verified: first.Verified || second.Verified,
	}
	return append(records, record.Record{Header: header, Rows: rows})
}

// listExpired returns the duties that have two votes only if those count that cannot fire.
func (t *tally) listExpired() (expired []record.Record) {
	for index, second := range t.reports {
		for _, first := range t.reports[:index] {
			if first.isVote() && second.isVote() && !canFire(first, second) {
				expired = t.appendAgreed(expired, first, second, findCommonRows(first, second))
			}
		}
	}
	return expired
}

// removeUpcoming removes a replica's upcoming notice if isOutdated returns true for it.
func (t *tally) removeUpcoming(index int, isOutdated func(*report) bool) {
	t.reports = slices.DeleteFunc(t.reports, func(known *report) bool {
		return known.Index == index && known.Kind == duty.UpcomingNotice && isOutdated(known)
	})
}

func (t *tally) hasUpcomingNotice(index int) bool {
	return slices.ContainsFunc(t.reports, func(known *report) bool {
		return known.Index == index && known.Kind == duty.UpcomingNotice
	})
}

func (t *tally) hasOutdatedNotice(index int) bool {
	return slices.ContainsFunc(t.reports, func(known *report) bool { return known.Index == index && known.isOutdated })
}
