//go:build linux

package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// recordedRun holds the output of all shards. Durations that name an instant are true times since genesis.
type recordedRun struct {
	// nodes is the run's plan. servers is the plan of what the signers read: the gateways, or else the nodes.
	nodes, servers *plan.Plan
	chain          *beacontest.Chain
	shards         []*recordedShard
	// nodeEvents and signerEvents hold the duty events of the primary subscribers, by operator and in order.
	nodeEvents, signerEvents        [][]history.Event
	queryTimes, exitTimes, lateness []time.Duration
	failedQueryCount                int
	clockUncertainties              []time.Duration
	requests                        []history.UpstreamRequests
	answers                         answerTotals
}

type recordedShard struct {
	*shardSamples
	// genesisTime is the genesis on this host's clock.
	genesisTime time.Time
}

func readRun(directory string) (*recordedRun, error) {
	files, err := history.FindFiles(directory)
	if err != nil {
		return nil, err
	}
	scenario, err := plan.Parse([]byte(files[0].Manifest.Scenario))
	if err != nil {
		return nil, err
	}
	r := &recordedRun{answers: answerTotals{unresolvedCounts: map[duty.Slot]int{}}}
	isReplicated := slices.ContainsFunc(files, func(file history.File) bool { return file.Manifest.IsGateway })
	r.nodes, err = expandPlan(scenario, isReplicated)
	if err != nil {
		return nil, err
	}
	r.chain, err = beacontest.NewChain(r.nodes.NewChainConfig(files[0].Manifest.GenesisTime))
	if err != nil {
		return nil, err
	}
	r.nodeEvents = make([][]history.Event, len(r.nodes.Operators))
	r.servers, r.signerEvents = r.nodes, r.nodeEvents
	if isReplicated {
		r.servers, r.signerEvents = r.nodes.Gateways, make([][]history.Event, len(r.nodes.Gateways.Operators))
	}
	for _, file := range files {
		if err := r.readFile(file); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// readFile accepts the truncated history and the missing samples of a shard that has lost power.
func (r *recordedRun) readFile(file history.File) error {
	events, terminatedAt, hostOffsets := r.nodeEvents, map[int]time.Duration{}, []time.Duration{0}
	if file.Manifest.IsGateway {
		events = r.signerEvents
	}
	err := file.ReadRecords(func(record history.Record) error {
		switch record := record.(type) {
		case *history.Event:
			if record.Kind == duty.DutyEvent && record.Subscriber < len(events) {
				events[record.Subscriber] = append(events[record.Subscriber], *record)
			}
		case *history.Query:
			r.addQuery(record)
		case *history.Process:
			if record.Action == history.ProcessTerminated {
				terminatedAt[record.Operator] = record.At
			} else if at, isTerminated := terminatedAt[record.Operator]; isTerminated && record.Action == history.ProcessExited {
				r.exitTimes = append(r.exitTimes, record.At-at)
				delete(terminatedAt, record.Operator)
			}
		case *history.Lateness:
			r.lateness = append(r.lateness, record.Delay)
		case *history.UpstreamRequests:
			r.requests = append(r.requests, *record)
		case *history.ClockOffset:
			hostOffsets, r.clockUncertainties = append(hostOffsets, record.Offset), append(r.clockUncertainties,
				record.Uncertainty)
		}
		return nil
	})
	if errors.Is(err, history.ErrTruncated) || err == nil && file.Manifest.IsGateway {
		return nil
	} else if err != nil {
		return err
	}
	samples, err := readSamples(filepath.Join(filepath.Dir(file.Path), samplesFileName))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	r.shards = append(r.shards, &recordedShard{samples, file.Manifest.GenesisTime.Add(getQuantile(hostOffsets, 0.5))})
	return err
}

func (r *recordedRun) addQuery(query *history.Query) {
	switch scenario := r.nodes.Scenario; {
	case query.SentAt < scenario.GetStartTime():
	case query.Error != "":
		r.failedQueryCount++
	default:
		r.queryTimes = append(r.queryTimes, query.ReceivedAt-query.SentAt)
		r.checkAnswer(query)
	}
}

// listSlots returns the checked slots.
func (r *recordedRun) listSlots() (slots []duty.Slot) {
	for slot := duty.Slot(r.nodes.Scenario.FirstSlot); slot <= r.nodes.Scenario.GetLastSlot(); slot++ {
		slots = append(slots, slot)
	}
	return slots
}

// getQuantile returns zero for no values.
func getQuantile(values []time.Duration, fraction float64) time.Duration {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[min(len(values)-1, int(fraction*float64(len(values))))]
}
