// Package explain joins what is known of one slot's duties: their records, their deliveries and the chain.
package explain

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/internal/record"
)

// rowsPerYield is the number of rows that are described without a chance to yield, which takes about 0.1 ms.
const rowsPerYield = 128

// Queue runs short tasks at a low priority, and only while no firing is being delivered.
type Queue struct {
	tasks lowpriority.Queue
	log   *eventlog.Log
}

// NewQueue returns a queue that gives way to the deliveries of log.
func NewQueue(log *eventlog.Log) Queue {
	return Queue{lowpriority.NewQueue(1, lowpriority.TimeSlice), log}
}

// RunTask calls task, one at a time.
func (q Queue) RunTask(task func()) {
	q.tasks.RunTask(func() {
		q.log.WaitForLiveDeliveries()
		task()
	})
}

// YieldProcessor gives a loop the queue's priority.
func (q Queue) YieldProcessor() { q.RunTask(func() {}) }

// Selection selects duties. Its zero value selects all.
type Selection struct {
	Clusters *clusterset.Set
	// UnresolvedClusters selects the records whose validators are unknown.
	UnresolvedClusters *clusterset.Set
	Validator          *duty.ValidatorIndex
}

// HasDuty reports whether the duty of validator, in cluster, is selected.
func (s *Selection) HasDuty(validator duty.ValidatorIndex, cluster record.ClusterKey) bool {
	return s.Clusters.HasKey(cluster) && (s.Validator == nil || *s.Validator == validator)
}

// dutyKey identifies an outcome. Duties whose validators are unknown have one outcome per type.
type dutyKey struct {
	dutyType     duty.Type
	hasValidator bool
	validator    duty.ValidatorIndex
}

func getKey(outcome *duty.Outcome) dutyKey {
	if outcome.Validator == nil {
		return dutyKey{dutyType: outcome.Type}
	}
	return dutyKey{outcome.Type, true, *outcome.Validator}
}

// Builder collects one outcome per duty.
type Builder struct {
	report   *eventlog.SlotReport
	outcomes []duty.Outcome
	indices  map[dutyKey]int
	work     Queue
}

// NewBuilder starts with the selected duties of report. getClusterID returns the empty ID for an unknown key.
func NewBuilder(
	report *eventlog.SlotReport, selection Selection, getClusterID func(record.ClusterKey) string, work Queue,
) *Builder {
	b := &Builder{report: report, outcomes: []duty.Outcome{}, indices: map[dutyKey]int{}, work: work}
	for index := range report.Records {
		stored := &report.Records[index]
		firing := describeFiring(&stored.Header)
		outcome := duty.Outcome{Type: stored.Header.Type, Firing: firing}
		if stored.Rows.Len() == 0 && selection.UnresolvedClusters.MatchesRecord(stored) {
			b.AddOutcome(outcome)
		}
		for rowIndex := range stored.Rows.Len() {
			validator, cluster := stored.Rows.Validators[rowIndex], stored.Rows.Clusters[rowIndex]
			if !selection.HasDuty(validator, cluster) {
				continue
			}
			outcome.Validator = &validator
			outcome.Cluster = getClusterID(cluster)
			outcome.Firing = firing
			outcome.Delivery = duty.DeliveryOutcome{}
			if firing.Status == duty.Fired && report.Deliveries.IsMissedByGateway(stored, rowIndex) {
				outcome.Firing = duty.FiringOutcome{Status: duty.Missed, Reason: duty.ReasonNoQuorum}
			} else if firing.Status != duty.Missed {
				outcome.Delivery = report.Deliveries.GetOutcome(stored, rowIndex)
			}
			b.AddOutcome(outcome)
			b.yieldAtRow(len(b.outcomes))
		}
	}
	return b
}

func (b *Builder) yieldAtRow(rowCount int) {
	if rowCount%rowsPerYield == 0 {
		b.work.YieldProcessor()
	}
}

func describeFiring(header *duty.Event) duty.FiringOutcome {
	firing := duty.FiringOutcome{
		Status: header.Status, Reason: header.Reason, FiredAt: header.FiredAt, Late: header.Late,
		DependentRoot: header.DependentRoot,
	}
	if firing.Status == duty.Expired { // A gateway rebuilds the firings of an ended slot with that status.
		firing.Status = duty.Fired
	}
	return firing
}

// firingOrder ranks the records of one duty. A reorg can abort a record, and the duty then fire under another root.
var firingOrder = []duty.Status{duty.Pending, duty.Missed, duty.Unconfirmed, duty.Fired}

// AddOutcome adds outcome, unless its duty already has one that ranks higher in firingOrder.
func (b *Builder) AddOutcome(outcome duty.Outcome) {
	key := getKey(&outcome)
	index, exists := b.indices[key]
	switch {
	case !exists:
		b.indices[key] = len(b.outcomes)
		b.outcomes = append(b.outcomes, outcome)
	case slices.Index(firingOrder, outcome.Firing.Status) >= slices.Index(firingOrder, b.outcomes[index].Firing.Status):
		b.outcomes[index] = outcome
	}
}

// Build returns the explanation of slot. The builder must not be used afterwards.
func (b *Builder) Build(slot duty.Slot) duty.Explanation {
	SortOutcomes(b.outcomes)
	return duty.Explanation{
		Slot: slot, SlotStart: b.report.Spec.SlotStart(slot), Incomplete: b.report.Incomplete, Duties: b.outcomes,
	}
}

// SortOutcomes sorts by type and validator.
func SortOutcomes(outcomes []duty.Outcome) {
	slices.SortStableFunc(outcomes, func(first, second duty.Outcome) int {
		return cmp.Or(cmp.Compare(first.Type, second.Type), cmp.Compare(getKey(&first).validator, getKey(&second).validator))
	})
}
