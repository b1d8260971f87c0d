package beaconapi_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tmaxmax/go-sse"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

var historyCount = flag.Uint64("histories", 4, "number of seeds of TestRandomHistory")

// history is a validator client behind the gate, and upstreams of which one at a time has a fault.
type history struct {
	*fixture
	random    *rand.Rand
	stores    []*feeStore
	events    chan sse.Event
	recipient string
	// staleHost is the upstream that lags, is on a fork or is optimistic, or is empty.
	staleHost string
}

func TestRandomHistory(t *testing.T) {
	for seed := range *historyCount {
		runSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := &history{fixture: newFixture(t, 2+int(seed%2), nil), random: rand.New(rand.NewPCG(seed, 0))}
			h.options.Gate = true
			for index := range validatorCount - listedCount {
				h.config.Validators = append(h.config.Validators, duty.Validator{Index: duty.ValidatorIndex(listedCount + index)})
			}
			for _, u := range h.upstreams {
				h.stores = append(h.stores, u.storeFeeRecipients(0))
				h.delayValidatorRoutes(u, time.Duration(h.random.Int64N(int64(hedgeDelay*3/2))))
			}
			h.events = h.startAndResolveDuties().openEvents("chain_reorg")
			for round := range duty.Slot(6) {
				h.runRound(startSlot + 3 + 6*round)
			}
		})
	}
}

// delayValidatorRoutes also reports each publication that is cancelled.
func (h *history) delayValidatorRoutes(u *upstream, delay time.Duration) {
	next := *u.override.Load()
	u.override.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		path := request.URL.Path
		if strings.Contains(path, "/validator/blocks/") || strings.HasSuffix(path, "attestation_data") {
			time.Sleep(delay)
		} else if path == envelopePath {
			time.Sleep(2 * delay)
			if request.Context().Err() != nil {
				h.t.Errorf("a publication was cancelled at %s", u.host)
			}
		}
		return next(writer, request)
	}))
}

// runRound has a fault in the first three of its six slots, and a reorg in the fifth.
func (h *history) runRound(firstSlot duty.Slot) {
	h.sleepUntil(firstSlot, -2*time.Second)
	h.recipient = fmt.Sprint("recipient of ", firstSlot)
	h.expectResponse(h.sendRequest(preparationPath, h.recipient), http.StatusOK, "")
	kinds := []beacontest.FaultKind{
		beacontest.FaultCutOff, beacontest.FaultHang, beacontest.FaultFrozen, beacontest.FaultMinorityFork,
		beacontest.FaultOptimistic,
	}
	index, kind := h.random.IntN(len(h.upstreams)), kinds[h.random.IntN(len(kinds))]
	isStale := kind != beacontest.FaultCutOff && kind != beacontest.FaultHang
	if isStale && len(h.upstreams) == 2 { // Only a majority can show that the first is wrong.
		index = 1
	}
	h.t.Logf("slot %d: %s at %s", firstSlot, kind, h.upstreams[index].host)
	h.sleepUntil(firstSlot, -time.Second)
	h.addFault(index, beacontest.Fault{Kind: kind, Start: h.getElapsed(), End: h.getChain().GetSlotStart(firstSlot + 3)})
	if kind == beacontest.FaultCutOff {
		time.AfterFunc(slotDuration, func() { h.stores[index].recipient.Store("zero") })
	}
	for offset := range duty.Slot(4) {
		h.staleHost = ""
		if isStale && offset > 0 && offset < 3 {
			h.staleHost = h.upstreams[index].host
		}
		h.performDuties(firstSlot+offset, kind == beacontest.FaultCutOff && offset < 3, index)
	}
	h.sleepUntil(firstSlot+4, 6*time.Second)
	takeEvents(h.events)
	for _, u := range h.upstreams {
		require.NoError(h.t, u.InjectReorg(beacontest.Reorg{At: h.getElapsed(), Depth: 1}))
	}
	h.sleepUntil(firstSlot+5, 6*time.Second)
	if events := takeEvents(h.events); len(events) != 1 {
		h.t.Errorf("the reorg of slot %d has the events %v, expected one", firstSlot+4, events)
	}
}

// performDuties does not check the fee recipient of a restarting upstream, because the fixture answers the validator
// routes even while the node is cut off.
func (h *history) performDuties(slot duty.Slot, isRestarting bool, faultIndex int) {
	h.sleepUntil(slot, 0)
	var requests sync.WaitGroup
	requests.Go(func() {
		block := h.fetchData(getBlockPath(slot))
		isExempt := isRestarting && strings.HasPrefix(block, h.upstreams[faultIndex].host)
		if !isExempt && !strings.HasSuffix(block, h.recipient) {
			h.t.Errorf("the block of slot %d is %q, expected the %s", slot, block, h.recipient)
		}
		h.expectResponse(h.sendRequest(envelopePath, "envelope"), http.StatusOK, "")
	})
	requests.Go(func() { h.fetchData(getDataPath(slot)) })
	const deadline = slotDuration - 500*time.Millisecond
	h.sleepUntil(slot, deadline-time.Duration(h.random.Int64N(int64(2*hedgeDelay))))
	late := h.sendRequest(getDataPath(slot), "")
	if lag := h.getElapsed() - h.getChain().GetSlotStart(slot) - deadline; lag > 0 && late.statusCode == http.StatusOK {
		h.t.Errorf("the gate has answered %s after the deadline of slot %d", lag, slot)
	}
	requests.Wait()
}

func (h *history) fetchData(path string) string {
	actual := h.sendRequest(path, "")
	h.expectResponse(actual, http.StatusOK, "beacon")
	if slices.Contains(strings.Fields(actual.body), h.staleHost) {
		h.t.Errorf("%s was answered by the stale upstream %s", path, h.staleHost)
	}
	return actual.body
}
