package gateway_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/gateway"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/internal/rowdigest"
	"bifrost.internal/dutyd/test/require"
)

const storedSlotCount = 3

var clusterIDs = []string{"x", "y", "z"}

// storedReplica is the eventlog.Archive of one replica. It lacks the records of a slot that is not in slots.
type storedReplica struct {
	slots map[duty.Slot][]record.Record
	// delay is that of a history, and isDown makes its request fail.
	delay  time.Duration
	isDown bool
	// hasNoDigests is true in a replica of release 0.4.0.
	hasNoDigests bool
}

func (r *storedReplica) ReadSlot(slot duty.Slot) ([]record.Record, error) {
	if records, found := r.slots[slot]; found {
		return records, nil
	}
	return nil, record.ErrNoRecord
}

func (*storedReplica) NeedsDisk(duty.Slot) bool      { return false }
func (*storedReplica) GetLogNumber(duty.Slot) uint64 { return 0 }

// storedReplicas serves histories from the event logs of nodes. The fake replicas answer the other requests.
type storedReplicas struct {
	fakeReplicas
	hosts map[string]*storedReplica
	// These count the requests to all hosts.
	clusterRequestCount, wholeRequestCount atomic.Int64
}

func (f *storedReplicas) RoundTrip(request *http.Request) (*http.Response, error) {
	query, host := request.URL.Query(), request.URL.Host
	var body bytes.Buffer
	switch {
	case request.URL.Path == "/v1/status":
		status := duty.NodeStatus{Ready: true, Chain: &f.spec, ReplicaID: host}
		status.Validators.Total = 1_000_000
		_ = json.NewEncoder(&body).Encode(status) // A buffer returns no error.
	case query.Get("subscriber") != "gateway history":
		return f.fakeReplicas.RoundTrip(request)
	case f.hosts[host].isDown:
		return nil, errors.New("connection refused")
	default:
		if err := f.writeHistory(&body, request); err != nil {
			return nil, err
		}
	}
	header := http.Header{"Content-Type": {"text/event-stream"}}
	header.Set(duty.ReplicaIDHeader, host)
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(&body)}, nil
}

func (f *storedReplicas) writeHistory(body io.Writer, request *http.Request) error {
	query, replica := request.URL.Query(), f.hosts[request.URL.Host]
	if query.Has("cluster") {
		f.clusterRequestCount.Add(1)
	} else {
		f.wholeRequestCount.Add(1)
	}
	select {
	case <-time.After(replica.delay):
	case <-request.Context().Done():
		return request.Context().Err()
	}
	log := eventlog.New(func() clock.Reading { return replicas.ReadClock(time.Now(), 0) })
	defer log.Close()
	log.SetFirstCompleteSlot(0)
	log.Start(&f.spec, replica)
	log.Publish(
		[]record.Record{{Header: record.NewHeader(&f.spec, duty.SlotEvent, duty.EventID{Slot: slot, Incarnation: 1})}},
	)
	number, _ := strconv.Atoi(query.Get("from_slot"))
	options := replicas.GetHistoryOptions(duty.Slot(number))
	options.Clusters = query["cluster"]
	cursor, err := log.Subscribe(options)
	if err != nil {
		return err
	}
	defer cursor.Close()
	if request.Header.Get(rowdigest.RequestHeader) == "true" && !replica.hasNoDigests {
		cursor.EnableRowDigests()
	}
	for event, found, _ := cursor.Poll(); found; event, found, _ = cursor.Poll() {
		writeEvents(body, event)
	}
	_, err = io.WriteString(body, ": end\n\n")
	return err
}

// newStoredFiring returns a record in which validator v is in cluster v modulo 3.
func newStoredFiring(
	spec *duty.ChainSpec, id duty.EventID, dutyType duty.Type, firedAt time.Time, validators []duty.ValidatorIndex,
) record.Record {
	firing := record.Record{Header: record.NewHeader(spec, duty.DutyEvent, id), Rows: &record.Rows{}}
	firing.Header.Type = dutyType
	firing.Header.Status = duty.Fired
	firing.Header.DependentRoot = duty.Root{1}
	firing.Header.FiredAt = firedAt
	firing.Rows.Validators = slices.Clone(validators)
	for _, validator := range validators {
		firing.Rows.Clusters = append(firing.Rows.Clusters, record.NewClusterKey(clusterIDs[validator%3]))
	}
	return firing
}

// applyRandomFault changes one of a replica's records, or adds one.
func applyRandomFault(random *rand.Rand, records []record.Record) []record.Record {
	index := random.IntN(len(records))
	changed := &records[index]
	rowIndex := random.IntN(changed.Rows.Len())
	isOtherRow := func(other int) bool { return other != rowIndex }
	switch random.IntN(8) {
	case 0, 1:
		changed.Rows.Clusters[rowIndex] = record.NewClusterKey(clusterIDs[random.IntN(len(clusterIDs))])
	case 2:
		changed.Header.DependentRoot = duty.Root{2}
	case 3:
		changed.Header = record.NewAbortedHeader(
			changed.Header,
			[]duty.Reason{duty.ReasonReorg, duty.ReasonDowntime}[rowIndex%2],
		)
	case 4:
		changed.Header = record.NewAbortedHeader(changed.Header, duty.ReasonUnresolved)
		changed.UnresolvedClusters = changed.Rows.Clusters[:random.IntN(2)]
		changed.Rows = nil
	case 5:
		return slices.Delete(records, index, index+1)
	default: // The replica lacks a validator, or has fired it later.
		if changed.Rows.Len() == 1 {
			break
		}
		later := *changed
		later.Header.ID.Sequence = uint32(len(records) + 1)
		later.Header.FiredAt = later.Header.FiredAt.Add(time.Second)
		later.Rows = changed.Rows.SelectRows(func(other int) bool { return !isOtherRow(other) }, false)
		changed.Rows = changed.Rows.SelectRows(isOtherRow, false)
		if random.IntN(2) == 0 {
			return append(records, later)
		}
	}
	return records
}

// newStoredReplicas returns replicas with storedSlotCount slots from pastSlot. A faultPercent of 0 makes them equal.
func newStoredReplicas(random *rand.Rand, faultPercent int) map[string]*storedReplica {
	spec, hosts, names := newSpec(), map[string]*storedReplica{}, []string{"a", "b", "c"}
	isFaulty := func(divisor int) bool { return random.IntN(100*divisor) < faultPercent }
	for index, rank := range random.Perm(len(names)) {
		hosts[names[index]] = &storedReplica{
			slots: map[duty.Slot][]record.Record{}, delay: time.Duration(rank+1) * time.Millisecond,
			isDown: isFaulty(3), hasNoDigests: isFaulty(5),
		}
	}
	for stored := pastSlot; stored < pastSlot+storedSlotCount; stored++ {
		var assigned [duty.Aggregator + 1][]duty.ValidatorIndex
		for dutyType := range assigned {
			for _, validator := range random.Perm(9)[:1+random.IntN(4)] {
				assigned[dutyType] = append(assigned[dutyType], duty.ValidatorIndex(validator))
			}
			slices.Sort(assigned[dutyType])
		}
		for index, name := range names {
			var records []record.Record
			for dutyType, validators := range assigned {
				id := duty.EventID{Slot: stored, Incarnation: 1, Sequence: uint32(dutyType + 1)}
				firedAt := spec.SlotStart(stored).Add(time.Duration(index + 1))
				records = append(records, newStoredFiring(&spec, id, duty.Type(dutyType), firedAt, validators))
			}
			if copied, found := hosts["a"].slots[stored]; found && isFaulty(3) {
				records = copied
			} else if isFaulty(1) {
				records = applyRandomFault(random, records)
			}
			if !isFaulty(5) {
				hosts[name].slots[stored] = records
			}
		}
	}
	return hosts
}

func startStoredGateway(t *testing.T, hosts map[string]*storedReplica) (*gateway.Gateway, *storedReplicas) {
	f := &storedReplicas{hosts: hosts}
	g, _ := startGatewayWithTransport(t, &f.fakeReplicas, f)
	return g, f
}

// readStoredSlots returns the events after cursor, or all if that is zero.
func readStoredSlots(t *testing.T, g *gateway.Gateway, cursor duty.EventID, clusters ...string) []duty.Event {
	options := newStoredOptions()
	options.Cursor = cursor
	options.Clusters = clusters
	subscription, err := g.OpenSubscription(t.Context(), options)
	require.NoError(t, err)
	return readToEnd(t, subscription)
}

func newStoredOptions() duty.SubscribeOptions {
	return duty.SubscribeOptions{FromSlot: new(pastSlot), ToSlot: new(pastSlot + storedSlotCount - 1), ClusterKeys: true}
}

func readToEnd(t *testing.T, subscription duty.Subscription) (events []duty.Event) {
	defer subscription.Close()
	for {
		event, err := subscription.Next(t.Context())
		if errors.Is(err, io.EOF) {
			return events
		}
		require.NoError(t, err)
		events = append(events, event)
	}
}

func formatEvents(events []duty.Event) string {
	var text bytes.Buffer
	writeEvents(&text, events...)
	return text.String()
}

// selectCluster applies the cluster filter to the events of an unfiltered stream.
func selectCluster(events []duty.Event, clusterID string) (selected []duty.Event) {
	key := record.NewClusterKey(clusterID)
	for _, event := range events {
		rows := (&record.Rows{Validators: event.Validators, Clusters: event.ClusterKeys}).SelectRows(
			func(rowIndex int) bool { return event.ClusterKeys[rowIndex] == key }, false)
		switch {
		case rows != nil:
			event.Validators = rows.Validators
			event.ClusterKeys = rows.Clusters
		case len(event.Validators) > 0 || !record.MayConcernCluster(event.UnresolvedClusterKeys, key):
			continue
		case len(event.UnresolvedClusterKeys) > 0:
			event.UnresolvedClusterKeys = []duty.ClusterKey{key}
		}
		selected = append(selected, event)
	}
	return selected
}

// replayInNewGateway starts the gateway at the same virtual time in each call, so that equal slot events are equal bytes.
// unfiltered is set only if usesWholeSlots and cursor is zero.
func replayInNewGateway(
	t *testing.T, newHosts func() map[string]*storedReplica, cursor duty.EventID, usesWholeSlots bool,
) (events, unfiltered []duty.Event, wholeRequestCount int64) {
	synctest.Test(t, func(t *testing.T) {
		g, f := startStoredGateway(t, newHosts())
		if usesWholeSlots {
			g.DisableClusterReads()
		}
		events = readStoredSlots(t, g, cursor, "x")
		wholeRequestCount = f.wholeRequestCount.Load()
		if usesWholeSlots && cursor.IsZero() {
			unfiltered = readStoredSlots(t, g, cursor)
		}
	})
	return events, unfiltered, wholeRequestCount
}

func TestClusterReplayEqualsThatOfWholeSlotsInRandomHistories(t *testing.T) {
	const seedCount = 100
	var clusterPathCount, wholePathCount int64
	for seed := range uint64(seedCount) {
		newHosts := func() map[string]*storedReplica { return newStoredReplicas(rand.New(rand.NewPCG(seed, 0)), 30) }
		expected, unfiltered, wholeCount := replayInNewGateway(t, newHosts, duty.EventID{}, true)
		actual, _, clusterCount := replayInNewGateway(t, newHosts, duty.EventID{}, false)
		wholePathCount += wholeCount
		clusterPathCount += clusterCount
		for _, expected := range [][]duty.Event{expected, selectCluster(unfiltered, "x")} {
			if formatEvents(actual) != formatEvents(expected) {
				t.Fatalf("seed %d has the events\n%s\nexpected\n%s", seed, formatEvents(actual), formatEvents(expected))
			}
		}
		cursor := actual[int(seed)%len(actual)].ID
		expected, _, _ = replayInNewGateway(t, newHosts, cursor, true)
		if actual, _, _ = replayInNewGateway(t, newHosts, cursor, false); formatEvents(actual) != formatEvents(expected) {
			t.Fatalf("seed %d has after %s\n%s\nexpected\n%s", seed, cursor, formatEvents(actual), formatEvents(expected))
		}
	}
	if share := 100 * clusterPathCount / wholePathCount; share < 25 || share > 75 {
		t.Errorf("%d%% of the slots were read whole, expected 25 to 75%%, so that both paths are tested", share)
	}
}

// Hosts b and c answer first, and differ only in cluster y. So a whole slot waits for host a, which lacks validator 0.
func TestDifferenceInAnotherClusterChangesTheOrderOfAClusterReplayToo(t *testing.T) {
	newHosts := func() map[string]*storedReplica {
		spec, hosts := newSpec(), map[string]*storedReplica{}
		for index, validators := range [][]duty.ValidatorIndex{{1, 3}, {0, 1, 3}, {0, 3}} {
			id, firedAt := duty.EventID{Slot: pastSlot, Incarnation: 1, Sequence: 1}, time.Now().Add(time.Duration(index))
			hosts[string(rune('a'+index))] = &storedReplica{
				slots: map[duty.Slot][]record.Record{pastSlot: {newStoredFiring(&spec, id, duty.Attester, firedAt, validators)}},
				delay: time.Duration((index+2)%3+1) * time.Millisecond,
			}
		}
		return hosts
	}
	expected, _, _ := replayInNewGateway(t, newHosts, duty.EventID{}, true)
	if actual, _, _ := replayInNewGateway(
		t,
		newHosts,
		duty.EventID{},
		false,
	); formatEvents(
		actual,
	) != formatEvents(
		expected,
	) {
		t.Errorf("the events are\n%s\nexpected\n%s", formatEvents(actual), formatEvents(expected))
	}
}

func TestSlotEventOfAReplicaDiscardsOnlyUndecidedSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := newStoredReplicas(rand.New(rand.NewPCG(1, 0)), 0)
		delete(hosts["a"].slots, pastSlot)
		delete(hosts["b"].slots, pastSlot)
		g, f := startStoredGateway(t, hosts)
		// Both are open before the first read, so neither discards a result by itself.
		var subscriptions [2]duty.Subscription
		for index := range subscriptions {
			subscription, err := g.OpenSubscription(t.Context(), newStoredOptions())
			require.NoError(t, err)
			subscriptions[index] = subscription
		}
		readToEnd(t, subscriptions[0])
		f.sendEvent("a", record.NewHeader(&f.spec, duty.SlotEvent, duty.EventID{Slot: slot, Incarnation: 1}))
		readToEnd(t, subscriptions[1])
		if actual, expected := f.wholeRequestCount.Load(), int64(storedSlotCount+1)*replicas.Count; actual != expected {
			t.Errorf("the replicas got %d requests, expected %d: one read of each slot, and another of the undecided one",
				actual, expected)
		}
	})
}

func TestOnlyTheFirstSelectionReadsASlotForItself(t *testing.T) {
	const requestsPerRead = storedSlotCount * replicas.Count
	for streamCount, expected := range map[int][2]int64{1: {requestsPerRead, 0}, 50: {requestsPerRead, requestsPerRead}} {
		synctest.Test(t, func(t *testing.T) {
			g, f := startStoredGateway(t, newStoredReplicas(rand.New(rand.NewPCG(1, 0)), 0))
			var group sync.WaitGroup
			events := make([][]duty.Event, streamCount)
			for index := range events {
				group.Go(func() {
					events[index] = readStoredSlots(t, g, duty.EventID{}, clusterIDs[index%3], fmt.Sprint(index))
				})
			}
			group.Wait()
			synctest.Wait()
			if actual := [2]int64{f.clusterRequestCount.Load(), f.wholeRequestCount.Load()}; actual != expected {
				t.Errorf("%d streams caused %v requests for clusters and whole slots, expected %v", streamCount, actual, expected)
			}
			unfiltered := readStoredSlots(t, g, duty.EventID{})
			for index, actual := range events {
				if expected := selectCluster(unfiltered, clusterIDs[index%3]); formatEvents(actual) != formatEvents(expected) {
					t.Errorf("stream %d has the events\n%s\nexpected\n%s", index, formatEvents(actual), formatEvents(expected))
				}
			}
		})
	}
}
