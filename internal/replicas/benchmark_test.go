package replicas_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
)

const benchmarkValidatorCount = 1_000_000

// drawEvent returns a fired attester event of firedSlot, with each validator at the probability 1/share.
func drawEvent(firedSlot duty.Slot, share int, seed uint64) duty.Event {
	event, random := withSlot(newVote(), firedSlot), rand.New(rand.NewPCG(seed, 0))
	event.ID.Sequence = uint32(seed) + 1
	for validator := range duty.ValidatorIndex(benchmarkValidatorCount) {
		if random.IntN(share) == 0 {
			definition := duty.Definition{ValidatorIndex: validator, Slot: firedSlot, CommitteeLength: 480}
			definition.PublicKey[0] = byte(validator)
			event.Validators = append(event.Validators, validator)
			event.ClusterKeys = append(event.ClusterKeys, duty.ClusterKey(random.Uint64()))
			event.Definitions = append(event.Definitions, definition)
		}
	}
	return event
}

func cloneRows(event duty.Event) duty.Event {
	event.Validators = slices.Clone(event.Validators)
	event.ClusterKeys = slices.Clone(event.ClusterKeys)
	event.Definitions = slices.Clone(event.Definitions)
	return event
}

// BenchmarkCountSlot reports the steps of one slot's attestations with 1,000,000 validators. After a reorg, earlier
// slots have fired under another root, and a quarter of the validators are missed.
func BenchmarkCountSlot(b *testing.B) {
	const countedSlot = slot + 20
	for _, isAfterReorg := range []bool{false, true} {
		b.Run(fmt.Sprint("reorg=", isAfterReorg), func(b *testing.B) {
			durations := map[string]time.Duration{}
			for b.Loop() {
				f := startFixture(b, slot-1)
				receiveFromAll := func(metric string, events [replicas.Count]duty.Event) {
					start := time.Now()
					for index := range events {
						f.receive(index, events[index])
					}
					durations[metric] += time.Since(start)
				}
				startSlot := func(metric string, started duty.Slot) {
					f.advanceTo(started, maxDrift)
					event := newEvent(duty.SlotEvent, started)
					receiveFromAll(metric, [...]duty.Event{event, event, event})
				}
				for earlier := slot; earlier < countedSlot; earlier++ {
					startSlot("", earlier)
					if isAfterReorg {
						vote := withRoot(drawEvent(earlier, 32, uint64(earlier)), 2)
						receiveFromAll("", [...]duty.Event{vote, vote, vote})
					}
				}
				vote := drawEvent(countedSlot, 32, 0)
				votes := [...]duty.Event{vote, cloneRows(vote), cloneRows(vote)}
				notices := votes
				for index := range notices {
					notices[index].Kind = duty.UpcomingNotice
					notices[index].Status = duty.Assigned
				}
				receiveFromAll("notices-ms", notices)
				startSlot("", countedSlot)
				receiveFromAll("votes-ms", votes)
				if isAfterReorg {
					miss := withStatus(drawEvent(countedSlot, 4, 1), duty.Missed, duty.ReasonReorg)
					shorter := cloneRows(miss) // Replicas that resolve at different times miss different duties.
					shorter.Validators = shorter.Validators[1:]
					shorter.ClusterKeys = shorter.ClusterKeys[1:]
					receiveFromAll("", [...]duty.Event{miss, cloneRows(miss), shorter})
				}
				startSlot("end-ms", countedSlot+1)
			}
			for _, metric := range []string{"notices-ms", "votes-ms", "end-ms"} {
				b.ReportMetric(durations[metric].Seconds()*1000/float64(b.N), metric)
			}
		})
	}
}
