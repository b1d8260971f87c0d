package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
)

// The checked slots span three epochs.
const firstSlot, lastSlot duty.Slot = 102, 113

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newBeaconNode returns a node of a chain with 4 validators and 4 slots of 2 s per epoch, at slot 100.
func newBeaconNode(t *testing.T) *beacontest.Node {
	chain := beacontest.NewChainConfig(1, time.Now().Add(-200*time.Second), 4)
	chain.SlotDuration, chain.SlotsPerEpoch = 2*time.Second, 4
	node, err := beacontest.New(beacontest.Config{Chain: chain})
	requireNoError(t, err)
	return node
}

// peerNetwork delivers requests in memory. A request to an operator that is not in it times out. The delay is longer
// than an aggregation's window, and ends inside its slot.
type peerNetwork map[string]*operatorNode

func (n peerNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	node := n[request.URL.Host]
	var delivery <-chan time.Time
	if node != nil {
		delivery = time.After(250 * time.Millisecond)
	}
	select {
	case <-delivery:
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	recorder := httptest.NewRecorder()
	node.collector.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func createStore(t *testing.T, beacon *beacontest.Node) scheduler.Config {
	config := scheduler.Config{
		BeaconNodes: []string{"http://beacon"}, HTTPClient: beacon.NewHTTPClient(), DataDir: t.TempDir(),
		RuntimeDir: t.TempDir(),
		Validators: []duty.Validator{{Index: 0}, {Index: 1}, {Index: 2}, {Index: 3}},
	}
	requireNoError(t, scheduler.InitStore(config))
	return config
}

// runCluster returns, per running operator, how often it reported each duty's quorum inside the duty's slot.
func runCluster(t *testing.T, beacon *beacontest.Node, runningCount int) []map[dutyID]int {
	addresses, network, quorums := []string{"a", "b", "c", "d"}, peerNetwork{}, make([]map[dutyID]int, runningCount)
	for index := range runningCount {
		config := createStore(t, beacon)
		quorums[index] = map[dutyID]int{}
		node, err := newOperatorNode(config, index, addresses, func(id dutyID) {
			if id.slot >= firstSlot && id.slot == beacon.GetChain().GetSlot(beacon.Now()) {
				quorums[index][id]++
			}
		})
		requireNoError(t, err)
		node.peerClient, network[addresses[index]] = &http.Client{Transport: network}, node
	}
	ctx, cancel := context.WithDeadline(t.Context(), beacon.GetChain().GetSpec().SlotStart(lastSlot+1))
	defer cancel()
	var nodes sync.WaitGroup
	for _, node := range network {
		nodes.Go(func() {
			if err := node.performDuties(ctx); err != nil {
				t.Error(err)
			}
		})
	}
	nodes.Wait()
	return quorums
}

func listAssignedDuties(truth *beacontest.Chain) map[dutyID]int {
	assigned := map[dutyID]int{}
	for slot := firstSlot; slot <= lastSlot; slot++ {
		for dutyType := range duty.TypeCount {
			if epoch := truth.GetEpoch(slot); truth.IsEnabled(dutyType, epoch) {
				root := truth.GetCanonicalRoot(dutyType, epoch, truth.GetElapsed(time.Now()))
				for validator := range truth.GetDuties(dutyType, epoch, root).GetValidators(slot) {
					assigned[dutyID{dutyType, slot, root, validator}] = 1
				}
			}
		}
	}
	return assigned
}

func TestEachDutyHasAQuorumWithThreeOfFourOperators(t *testing.T) {
	for _, runningCount := range []int{4, 3, 2} {
		t.Run(fmt.Sprint(runningCount, " running"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				beacon := newBeaconNode(t)
				quorums := runCluster(t, beacon, runningCount)
				expected := listAssignedDuties(beacon.GetChain())
				if len(expected) == 0 {
					t.Fatal("the chain assigned no duty")
				}
				if runningCount < quorumSize {
					clear(expected)
				}
				for index, actual := range quorums {
					if !maps.Equal(actual, expected) {
						t.Errorf("operator %d reported %d duties, expected each of %d once", index, len(actual), len(expected))
					}
				}
			})
		})
	}
}

// acknowledgementRecorder passes on the bodies of the requests to operator "b".
type acknowledgementRecorder chan string

func (r acknowledgementRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if request.URL.Host == "b" {
		r <- string(body)
	}
	return httptest.NewRecorder().Result(), err
}

func TestRestartInsideASlotRepeatsNoDuty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		beacon := newBeaconNode(t)
		config, recorder := createStore(t, beacon), make(acknowledgementRecorder, 1000)
		restartTime := beacon.GetChain().GetSpec().SlotStart(firstSlot).Add(time.Second)
		for _, stopTime := range []time.Time{restartTime, restartTime.Add(2 * time.Second)} {
			node, err := newOperatorNode(config, 0, []string{"a", "b", "c", "d"}, func(dutyID) {})
			requireNoError(t, err)
			node.peerClient = &http.Client{Transport: recorder}
			ctx, cancel := context.WithDeadline(t.Context(), stopTime)
			requireNoError(t, node.performDuties(ctx))
			cancel()
		}
		close(recorder)
		counts, proposalCount := map[string]int{}, 0
		for body := range recorder {
			if counts[body]++; counts[body] > 1 {
				t.Errorf("sent twice: %s", body)
			}
			if strings.Contains(body, `"proposer","slot":"102"`) || strings.Contains(body, `"proposer","slot":"103"`) {
				proposalCount++
			}
		}
		if proposalCount != 2 {
			t.Errorf("%d proposals in the slots before and after the restart, expected 2", proposalCount)
		}
	})
}
