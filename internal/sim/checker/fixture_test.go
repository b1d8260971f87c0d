package checker

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
	"bifrost.internal/dutyd/test/require"
)

// baseScenario has the slots 124 to 131, and so the boundary between epochs 3 and 4. Every operator is in every
// cluster.
const baseScenario = `
name: synthetic
first_slot: 124
slot_count: 8
warmup: 40s
topology: {validator_count: 640, cluster_count: 24, operator_count: 4}
clocks: {operator_errors: [-500ms, 500ms, 0s, 100ms]}
`

// The synthetic scheduler fires syncDelay after the due time, and its subscriber has the event at receiptDelay.
const (
	syncDelay    = time.Millisecond
	receiptDelay = 2 * time.Millisecond
)

// syntheticRun generates the history of correct operators that no fault affects. It does not use the checker's model.
type syntheticRun struct {
	tb       testing.TB
	plan     *plan.Plan
	config   *plan.Scenario
	chain    *beacontest.Chain
	manifest history.Manifest
	random   *rand.Rand
	// maxJitter bounds the random part of every delay.
	maxJitter time.Duration
	// attestedEpochs holds each validator's last attestation epoch.
	attestedEpochs []duty.Epoch
	records        []history.Record
}

func newSyntheticRun(tb testing.TB, document string, overrides ...string) *syntheticRun {
	tb.Helper()
	config, err := plan.Parse([]byte(document), overrides...)
	require.NoError(tb, err)
	p, err := plan.Expand(config)
	require.NoError(tb, err)
	resolved, err := config.Marshal()
	require.NoError(tb, err)
	manifest := history.Manifest{Scenario: string(resolved), Seed: config.Seed, GenesisTime: time.Unix(1e9, 0)}
	blockTree, err := beacontest.NewChain(p.NewChainConfig(manifest.GenesisTime))
	require.NoError(tb, err)
	return &syntheticRun{
		tb: tb, plan: p, config: config, chain: blockTree, manifest: manifest, random: rand.New(rand.NewPCG(1, 2)),
		attestedEpochs: make([]duty.Epoch, config.Topology.ValidatorCount),
	}
}

// generateRun returns baseScenario's run with all of its records in memory.
func generateRun(tb testing.TB, overrides ...string) *syntheticRun {
	r := newSyntheticRun(tb, baseScenario, overrides...)
	r.generateRecords(func(_ int, record history.Record) { r.records = append(r.records, record) })
	return r
}

type emitFunc func(operator int, record history.Record)

func (r *syntheticRun) generateRecords(emit emitFunc) {
	for slot := duty.Slot(r.config.FirstSlot); slot <= r.config.GetLastSlot(); slot++ {
		r.generateEvents(slot, emit)
		r.generateQueries(slot, emit)
	}
	r.generateProcesses(emit)
}

// generateProcesses applies each fault of an operator at its planned time. Stopping faults must not overlap.
func (r *syntheticRun) generateProcesses(emit emitFunc) {
	end := r.config.GetEndTime()
	for operator := range r.plan.Operators {
		addProcess := func(at time.Duration, action history.ProcessAction) {
			emit(operator, &history.Process{Operator: operator, At: at, Action: action})
		}
		addProcess(r.config.GetLaunchTime(), history.ProcessStarted)
		isRunning := true
		for index, fault := range r.plan.Faults {
			if fault.Kind.GetTargetClass() != plan.TargetOperator || !fault.HasTarget(operator) {
				continue
			}
			emit(operator, &history.Fault{Index: index, Target: operator, At: fault.Start})
			if fault.Kind.GetTraits().StopsProcess {
				addProcess(fault.Start, history.ProcessKilled)
				addProcess(fault.Start, history.ProcessExited)
				if fault.Kind == plan.FaultStandby {
					addProcess(fault.Start, history.ProcessStarted)
					addProcess(fault.End, history.ProcessKilled)
					addProcess(fault.End, history.ProcessExited)
				}
				if isRunning = fault.End < end; isRunning {
					addProcess(fault.End, history.ProcessStarted)
				}
			}
		}
		if isRunning {
			addProcess(end, history.ProcessTerminated)
			addProcess(end+5*time.Millisecond, history.ProcessExited)
		}
		emit(operator, &history.StoreRead{Operator: operator, ReadAt: end})
	}
}

func (r *syntheticRun) drawJitter() time.Duration {
	return time.Duration(r.random.Int64N(int64(r.maxJitter) + 1))
}

func (r *syntheticRun) getTime(slot duty.Slot, milliseconds time.Duration) time.Duration {
	return r.config.GetSlotStart(slot) + milliseconds*time.Millisecond
}

func (r *syntheticRun) getRoot(dutyType duty.Type, slot duty.Slot, at time.Duration) duty.Root {
	return r.chain.GetCanonicalRoot(dutyType, r.chain.GetEpoch(slot), at)
}

func (r *syntheticRun) newEvent(operator int, offset time.Duration, outcome history.Outcome) *history.Event {
	nodeTime := r.getTime(outcome.Slot, 0) + max(offset, r.config.Daemon.MaxDrift) + r.drawJitter()
	event := &history.Event{
		Subscriber: operator, Kind: duty.SlotEvent, Outcome: outcome,
		ReceivedAt: nodeTime - r.plan.GetClockError(operator, nodeTime) + receiptDelay + r.drawJitter(),
	}
	if outcome.Status == duty.Fired {
		event.Kind, event.NodeFiredAt = duty.DutyEvent, nodeTime+syncDelay
	}
	return event
}

func (r *syntheticRun) generateEvents(slot duty.Slot, emit emitFunc) {
	var events []*history.Event
	for operator := range r.plan.Operators {
		events = append(events, r.newEvent(operator, 0, history.Outcome{Slot: slot, Status: duty.OnTime}))
	}
	for dutyType := range duty.TypeCount {
		events = slices.AppendSeq(events, maps.Values(r.buildDutyEvents(dutyType, slot)))
	}
	// Jitter must not move a duty event ahead of its slot event.
	for _, event := range events {
		event.ReceivedAt = max(event.ReceivedAt, events[event.Subscriber].ReceivedAt)
	}
	slices.SortStableFunc(events, func(a, b *history.Event) int { return cmp.Compare(a.ReceivedAt, b.ReceivedAt) })
	for _, event := range events {
		if emit(event.Subscriber, event); event.Kind == duty.DutyEvent {
			emit(event.Subscriber,
				&history.Stored{Operator: event.Subscriber, ReadAt: r.config.GetEndTime(), Outcome: event.Outcome})
		}
	}
}

func (r *syntheticRun) buildDutyEvents(dutyType duty.Type, slot duty.Slot) map[int]*history.Event {
	epoch, events := r.chain.GetEpoch(slot), map[int]*history.Event{}
	offset := r.chain.GetOffset(dutyType, epoch)
	root := r.getRoot(dutyType, slot, r.getTime(slot, 0)+offset)
	for _, validator := range slices.Sorted(r.chain.GetDuties(dutyType, epoch, root).GetValidators(slot)) {
		if dutyType == duty.Attester {
			if r.attestedEpochs[validator] == epoch {
				continue
			}
			r.attestedEpochs[validator] = epoch
		}
		digest := r.computeDigest(dutyType, slot, root, validator)
		for _, operator := range r.plan.Clusters[r.plan.GetClusterIndex(validator)].Operators {
			if events[operator] == nil {
				events[operator] = r.newEvent(operator, offset,
					history.Outcome{Slot: slot, Type: dutyType, Status: duty.Fired, DependentRoot: root})
			}
			events[operator].Validators = append(events[operator].Validators, validator)
			events[operator].Digest += digest
		}
	}
	return events
}

func (r *syntheticRun) computeDigest(
	dutyType duty.Type, slot duty.Slot, root duty.Root, validator duty.ValidatorIndex,
) history.Digest {
	digest, _ := computeDigest(r.chain.GetDuties(dutyType, r.chain.GetEpoch(slot), root), slot, validator)
	return digest
}

func (r *syntheticRun) generateQueries(slot duty.Slot, emit emitFunc) {
	for at := r.getTime(slot, 0); at < r.getTime(slot+1,
		0); at += time.Duration(float64(time.Second) / r.config.Queries.Rate) {
		validator := duty.ValidatorIndex(r.random.IntN(r.config.Topology.ValidatorCount))
		operator := r.plan.Clusters[r.plan.GetClusterIndex(validator)].Operators[r.random.IntN(plan.SeatCount)]
		emit(operator, r.newQuery(operator, duty.Type(r.random.IntN(int(duty.PayloadAttester))), validator, at, at))
	}
}

// newQuery returns a query for the slot in progress at sentAt, answered from the chain as it was at viewTime.
func (r *syntheticRun) newQuery(
	operator int, dutyType duty.Type, validator duty.ValidatorIndex, sentAt, viewTime time.Duration,
) *history.Query {
	slot := r.config.GetSlotAt(sentAt)
	query := &history.Query{
		Operator: operator, Type: dutyType, Slot: slot, Validator: validator, Status: duty.NotAssigned,
		DependentRoot: r.getRoot(dutyType, slot, viewTime),
		ScheduledAt:   sentAt - r.drawJitter(), SentAt: sentAt, ReceivedAt: sentAt + time.Millisecond + r.drawJitter(),
	}
	query.Digest = r.computeDigest(dutyType, slot, query.DependentRoot, validator)
	if query.Digest != 0 {
		query.Status = duty.Assigned
	}
	return query
}

// addQuery adds operator 0's answer to an attester query.
func (r *syntheticRun) addQuery(sentAt, viewTime time.Duration) *history.Query {
	query := r.newQuery(0, duty.Attester, 0, sentAt, viewTime)
	r.records = append(r.records, query)
	return query
}

func (r *syntheticRun) addCurrentQuery(slot duty.Slot, milliseconds time.Duration) *history.Query {
	return r.addQuery(r.getTime(slot, milliseconds), r.getTime(slot, milliseconds))
}

func findRecord[T history.Record](r *syntheticRun, isMatch func(T) bool) T {
	return r.records[slices.IndexFunc(r.records, convertPredicate(isMatch))].(T)
}

func removeRecords[T history.Record](r *syntheticRun, isMatch func(T) bool) {
	r.records = slices.DeleteFunc(r.records, convertPredicate(isMatch))
}

func convertPredicate[T history.Record](isMatch func(T) bool) func(history.Record) bool {
	return func(record history.Record) bool {
		typed, ok := record.(T)
		return ok && isMatch(typed)
	}
}

func (r *syntheticRun) removeRecord(target history.Record) {
	removeRecords(r, func(record history.Record) bool { return record == target })
}

// findSlotEvent returns an event of operator 0.
func (r *syntheticRun) findSlotEvent(slot duty.Slot) *history.Event {
	return findRecord(r, func(e *history.Event) bool {
		return e.Subscriber == 0 && e.Slot == slot && e.Kind == duty.SlotEvent
	})
}

func (r *syntheticRun) findDutyEvent(operator int, dutyType duty.Type, slot duty.Slot) *history.Event {
	return findRecord(r, func(e *history.Event) bool {
		return e.Subscriber == operator && e.Slot == slot && e.Type == dutyType && e.Kind == duty.DutyEvent
	})
}

func (r *syntheticRun) findStored(operator int, dutyType duty.Type, slot duty.Slot) *history.Stored {
	return findRecord(r, func(s *history.Stored) bool {
		return s.Operator == operator && s.Slot == slot && s.Type == dutyType
	})
}

// findProcess returns a record of operator 0.
func (r *syntheticRun) findProcess(action history.ProcessAction) *history.Process {
	return findRecord(r, func(p *history.Process) bool { return p.Operator == 0 && p.Action == action })
}

func (r *syntheticRun) removeFirings(dutyType duty.Type, slot duty.Slot, operators ...int) {
	for _, operator := range operators {
		r.removeRecord(r.findDutyEvent(operator, dutyType, slot))
		r.removeRecord(r.findStored(operator, dutyType, slot))
	}
}

// shiftFiring moves a firing of slot 126.
func (r *syntheticRun) shiftFiring(operator int, dutyType duty.Type, shift time.Duration) {
	event := r.findDutyEvent(operator, dutyType, 126)
	event.ReceivedAt += shift
	event.NodeFiredAt += shift
	r.findStored(operator, dutyType, 126).NodeFiredAt += shift
}

func (r *syntheticRun) createWriter(directory, shard string, startedAt time.Duration) *history.Writer {
	manifest := r.manifest
	manifest.Shard, manifest.StartedAt = shard, startedAt
	writer, err := history.Create(directory, manifest)
	require.NoError(r.tb, err)
	return writer
}

// writeFiles writes one file per list, as a shard that restarts between them does, and returns the directory.
func (r *syntheticRun) writeFiles(recordLists ...[]history.Record) string {
	directory := r.tb.TempDir()
	for index, records := range recordLists {
		writer := r.createWriter(directory, "shard", time.Duration(index))
		for _, record := range records {
			writer.Append(record)
		}
		require.NoError(r.tb, writer.Close())
	}
	return directory
}

func (r *syntheticRun) checkRecords() *report.Report {
	result, err := CheckFiles(r.writeFiles(r.records))
	require.NoError(r.tb, err)
	return result
}

// checkInMemory verifies the records as those of a run in virtual time.
func (r *syntheticRun) checkInMemory(options ...Option) *report.Report {
	var memory history.Memory
	for _, record := range r.records {
		memory.Append(record)
	}
	result, err := Check(r.plan, &history.History{
		GenesisTime: r.manifest.GenesisTime, IsVirtualTime: true, IsUpgrade: r.config.Name == "upgrade",
		Sources: []history.Source{&memory},
	}, options...)
	require.NoError(r.tb, err)
	return result
}

func requireRules(tb testing.TB, result *report.Report, expected ...rule) {
	tb.Helper()
	var actual []rule
	for _, violation := range result.Violations {
		actual = append(actual, rule(string(violation.Promise)+" "+violation.Rule))
	}
	if actual = slices.Compact(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		tb.Fatalf("violated rules are %q, expected %q\n%s", actual, expected, result.FormatSummary())
	}
}
