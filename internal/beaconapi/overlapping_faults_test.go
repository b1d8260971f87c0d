package beaconapi_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tmaxmax/go-sse"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

const (
	firstFaultSlot, endFaultSlot = startSlot + 4, startSlot + 44
	// recoveryTime follows an upstream's fault: one slot until its probe, and 3 s for the answer.
	recoveryTime = slotDuration + 3*time.Second
	// lagTime is how long a healthy upstream can take longer than another to import a block.
	lagTime = 3*time.Second + 10*latency
)

// faultHistory is a validator client beside upstreams whose faults overlap each other and the chain's reorgs.
type faultHistory struct {
	*fixture
	random     *rand.Rand
	faults     [][]beacontest.Fault
	reorgTimes []time.Duration
	// feeSlot is the slot of the last preparation that has succeeded.
	feeSlot atomic.Int64

	mutex  sync.Mutex
	events []timedEvent
}

type timedEvent struct {
	at    time.Duration
	topic string
	root  duty.Root
}

// signingData is what an upstream of a faultHistory answers.
type signingData struct {
	Host         string
	Head         duty.Root
	IsOptimistic bool
	FeeSlot      int64
}

func TestRandomHistoryWithOverlappingFaults(t *testing.T) {
	for seed := range 2 * *historyCount {
		runSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T) { runFaultHistory(t, seed) })
	}
}

func runFaultHistory(t *testing.T, seed uint64) {
	h := &faultHistory{fixture: newFixture(t, 2+int(seed%2), nil), random: rand.New(rand.NewPCG(seed, 1))}
	h.options.Gate = seed%4 >= 2
	for index := duty.ValidatorIndex(listedCount); index < validatorCount; index++ {
		h.config.Validators = append(h.config.Validators, duty.Validator{Index: index})
	}
	h.planReorgs()
	for index := range h.upstreams {
		h.planFaults(index)
	}
	go h.recordEvents(h.startAndResolveDuties().openEvents("head,chain_reorg"))
	var requests sync.WaitGroup
	for slot := firstFaultSlot - 1; slot < endFaultSlot; slot++ {
		h.sleepUntil(slot, 0)
		if slot%8 == (firstFaultSlot-1)%8 {
			requests.Go(func() { h.prepareProposers(slot) })
		}
		requests.Go(func() {
			h.checkData(getBlockPath(slot), slot)
			h.sendRequest(envelopePath, "envelope")
		})
		h.sleepUntil(slot, 3*time.Second)
		requests.Go(func() { h.checkData(getDataPath(slot), slot) })
		h.sleepUntil(slot, slotDuration-h.drawDuration(0, 3*time.Second))
		requests.Go(func() { h.checkData(getDataPath(slot), slot) })
	}
	requests.Wait()
	h.sleepUntil(endFaultSlot+2, 0)
	h.checkEvents()
}

func (h *faultHistory) drawDuration(minimum, maximum time.Duration) time.Duration {
	return (minimum + time.Duration(h.random.Int64N(int64(maximum-minimum)))).Truncate(time.Millisecond)
}

func (h *faultHistory) formatTime(at time.Duration) string {
	return fmt.Sprintf("%d+%s", at/slotDuration, at%slotDuration)
}

func (h *faultHistory) planReorgs() {
	for slot := firstFaultSlot + duty.Slot(h.random.IntN(8)); slot < endFaultSlot; slot += duty.Slot(3 + h.random.IntN(12)) {
		reorg := beacontest.Reorg{At: h.getChain().GetSlotStart(slot) + h.drawDuration(0, slotDuration)}
		reorg.Depth = 1 + h.random.Uint64N(2)
		h.t.Logf("%s: reorg of depth %d", h.formatTime(reorg.At), reorg.Depth)
		h.reorgTimes = append(h.reorgTimes, reorg.At)
		for _, u := range h.upstreams {
			require.NoError(h.t, u.InjectReorg(reorg))
		}
	}
}

func (h *faultHistory) planFaults(index int) {
	var faults []beacontest.Fault
	var feeSlot atomic.Int64
	for end := h.getChain().GetSlotStart(firstFaultSlot); end < h.getChain().GetSlotStart(endFaultSlot); {
		fault := beacontest.Fault{Start: end + h.drawDuration(time.Second, 12*slotDuration)}
		fault.End = fault.Start + h.drawDuration(2*time.Second, 6*slotDuration)
		fault.Kind = []beacontest.FaultKind{
			beacontest.FaultLagging, beacontest.FaultFrozen, beacontest.FaultMinorityFork, beacontest.FaultHang,
			beacontest.FaultRestarted, beacontest.FaultOptimistic,
		}[h.random.IntN(6)]
		switch fault.Kind {
		case beacontest.FaultLagging:
			fault.Delay = h.drawDuration(time.Second, 3*slotDuration)
		case beacontest.FaultMinorityFork:
			fault.Depth = []uint64{1, 2, 65}[h.random.IntN(3)]
		case beacontest.FaultRestarted:
			downtime := h.drawDuration(time.Second/2, slotDuration)
			faults = append(
				faults,
				beacontest.Fault{Kind: beacontest.FaultCutOff, Start: fault.Start, End: fault.Start + downtime},
			)
			time.AfterFunc(fault.Start-h.getElapsed()+downtime/2, func() { feeSlot.Store(0) })
			fault.Start += downtime
			fault.End += downtime
			fault.Depth = 1 + h.random.Uint64N(12)
		}
		faults = append(faults, fault)
		end = fault.End
	}
	for _, fault := range faults {
		h.t.Logf("%s to %s: %s at upstream %d, depth %d, delay %s", h.formatTime(fault.Start), h.formatTime(fault.End),
			fault.Kind, index, fault.Depth, fault.Delay)
		h.addFault(index, fault)
	}
	h.faults = append(h.faults, faults)
	h.serveValidatorRoutes(h.upstreams[index], &feeSlot, h.drawDuration(0, hedgeDelay*3/2))
}

// serveValidatorRoutes applies the node's faults to the routes that it does not simulate.
func (h *faultHistory) serveValidatorRoutes(u *upstream, feeSlot *atomic.Int64, delay time.Duration) {
	u.override.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		path := request.URL.Path
		if !strings.Contains(path, "/validator/blocks/") && !strings.HasSuffix(path, "attestation_data") &&
			path != envelopePath && path != preparationPath {
			return false
		}
		state := u.GetState(u.Now())
		if path != preparationPath && !state.HasFault(beacontest.FaultCutOff) {
			time.Sleep(delay)
			state = u.GetState(u.Now())
		}
		for ; state.HasFault(beacontest.FaultHang); state = u.GetState(u.Now()) {
			time.Sleep(state.Until - u.Now())
		}
		switch body, _ := io.ReadAll(request.Body); {
		case state.HasFault(beacontest.FaultCutOff):
			panic(http.ErrAbortHandler)
		case path == preparationPath:
			var slot int64
			_, _ = fmt.Sscan(string(body), &slot) // A failure leaves the wrong value 0.
			feeSlot.Store(slot)
		case path == envelopePath && request.Context().Err() != nil && u.Now() < u.GetChain().GetSlotStart(endFaultSlot):
			h.t.Errorf("%s: a publication was cancelled at %s", h.formatTime(u.Now()), u.host)
		}
		_ = json.NewEncoder(writer).Encode(signingData{u.host, state.ImportedHead.Root, state.IsOptimistic, feeSlot.Load()})
		return true
	}))
}

func (h *faultHistory) prepareProposers(slot duty.Slot) {
	if h.sendRequest(preparationPath, fmt.Sprint(slot)).statusCode == http.StatusOK {
		h.feeSlot.Store(int64(slot))
	}
}

// hasHealthyWinner reports whether the vote must follow the upstreams that have no fault from before start until end.
// Its input cannot tell a majority that lags or forks from a healthy one. Nor can it for the first of two that forks or
// misses a reorg, or for three heads that differ while a reorg spreads. A hung upstream keeps its vote for a while, and
// an optimistic one can keep a fork in conflict with the only healthy one.
func (h *faultHistory) hasHealthyWinner(start, end time.Duration) bool {
	isSpreading := slices.ContainsFunc(h.reorgTimes, func(at time.Duration) bool { return at >= start && at <= end })
	start -= recoveryTime
	var balance, firstVote int
	var hasOptimistic, hasFork bool
	for _, faults := range h.faults {
		vote, isOnFork := 1, false
		for _, fault := range faults {
			if fault.Start > end || fault.End < start {
				continue
			}
			switch vote = min(vote, 0); {
			case fault.Kind == beacontest.FaultMinorityFork && isSpreading:
				return false
			case fault.Kind == beacontest.FaultOptimistic:
				hasOptimistic = true
			case fault.Kind == beacontest.FaultMinorityFork, h.hasBranchChange(fault.Start-getSetback(fault), end):
				vote = -1
				isOnFork = true
			default:
				vote = -1
			}
		}
		balance += vote
		hasFork = hasFork || isOnFork
		if firstVote == 0 && (vote > 0 || isOnFork) {
			firstVote = vote
		}
	}
	return balance > 0 || (balance == 0 && firstVote > 0 && (!hasOptimistic || !hasFork))
}

// getSetback returns how far before its start the head of an upstream with fault can be.
func getSetback(fault beacontest.Fault) time.Duration {
	return fault.Delay + time.Duration(fault.Depth+1)*slotDuration
}

// hasBranchChange reports whether the chain has a reorg from start to end, or an upstream returns from a fork or skips
// heads. dutyd does not know the ancestors of a head beyond that.
func (h *faultHistory) hasBranchChange(start, end time.Duration) bool {
	times := slices.Clone(h.reorgTimes)
	for _, fault := range slices.Concat(h.faults...) {
		if fault.Kind == beacontest.FaultMinorityFork || fault.Kind == beacontest.FaultFrozen {
			times = append(times, fault.End)
		}
	}
	return slices.ContainsFunc(times, func(at time.Duration) bool { return at >= start && at <= end })
}

func (h *faultHistory) findUpstreamIndex(host string) int {
	return slices.IndexFunc(h.upstreams, func(u *upstream) bool { return u.host == host })
}

// wasHung is true for an upstream that cannot take a fee recipient before it is asked for a block.
func (h *faultHistory) wasHung(host string, at time.Duration) bool {
	state := h.upstreams[h.findUpstreamIndex(host)].GetState(at)
	return state.HasFault(beacontest.FaultHang)
}

// isAnnounced reports whether the upstream at host has a fault that its events can have shown. An optimistic flag
// causes no event before the next block.
func (h *faultHistory) isAnnounced(host string, at time.Duration) bool {
	index := h.findUpstreamIndex(host)
	return slices.ContainsFunc(h.faults[index], func(fault beacontest.Fault) bool {
		announcedAt := fault.Start
		if fault.Kind == beacontest.FaultOptimistic {
			announcedAt = h.getChain().GetNextHeadTime(fault.Start)
		}
		return announcedAt < at && at < fault.End
	})
}

// wasHead reports whether root was the canonical head at some time from start to end.
func (h *faultHistory) wasHead(root duty.Root, start, end time.Duration) bool {
	for at := start; at <= end; at = h.getChain().GetNextHeadTime(at) {
		if h.getChain().GetHead(at).Root == root {
			return true
		}
	}
	return false
}

func (h *faultHistory) checkData(path string, slot duty.Slot) {
	start, feeSlot := h.getElapsed(), h.feeSlot.Load()
	actual := h.sendRequest(path, "")
	end, description := h.getElapsed(), fmt.Sprintf(
		"%s: %s after %s is %s",
		h.formatTime(start),
		path,
		actual.duration,
		actual.body,
	)
	var data signingData
	isAnswered := actual.statusCode == http.StatusOK && json.Unmarshal([]byte(actual.body), &data) == nil
	deadline := h.getChain().GetSlotStart(slot+1) - 500*time.Millisecond
	// The gate shortens the wait for a better upstream before its deadline.
	canWait := !h.options.Gate || deadline-start > 3*hedgeDelay
	switch {
	case isAnswered && h.options.Gate && end > deadline:
		h.t.Errorf("late answer: %s", description)
	case isAnswered && path == getBlockPath(slot) && data.FeeSlot < feeSlot && !h.wasHung(data.Host, start):
		h.t.Errorf("no fee recipient of slot %d: %s", feeSlot, description)
	case !canWait || !h.hasHealthyWinner(start, end):
	case !isAnswered && !h.options.Gate:
		h.t.Errorf("no answer: %s", description)
	case !isAnswered || !h.isAnnounced(data.Host, start):
	case data.IsOptimistic || !h.wasHead(data.Head, start-lagTime, end):
		h.t.Errorf("stale data: %s", description)
	}
}

func (h *faultHistory) recordEvents(events chan sse.Event) {
	for event := range events {
		var fields struct {
			Block   duty.Root
			NewHead duty.Root `json:"new_head_block"`
		}
		if err := json.Unmarshal([]byte(event.Data), &fields); err != nil {
			h.t.Errorf("event %v: %v", event, err)
		}
		root := fields.Block
		if event.Type == "chain_reorg" {
			root = fields.NewHead
		}
		h.mutex.Lock()
		h.events = append(h.events, timedEvent{h.getElapsed(), event.Type, root})
		h.mutex.Unlock()
	}
}

// checkEvents requires an event for each canonical head and each reorg, and none for another head.
func (h *faultHistory) checkEvents() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	chain := h.getChain()
	hasEvent := func(topic string, at time.Duration) bool {
		return slices.ContainsFunc(
			h.events,
			func(e timedEvent) bool { return e.topic == topic && e.root == chain.GetHead(at).Root },
		)
	}
	for at := chain.GetSlotStart(firstFaultSlot); at < chain.GetSlotStart(endFaultSlot); at = chain.GetNextHeadTime(at) {
		next := chain.GetNextHeadTime(at)
		if !h.hasHealthyWinner(at, next+slotDuration) {
			continue
		}
		if !hasEvent("head", at) && next-at > 3*time.Second {
			h.t.Errorf("missing head: %s of %s", chain.GetHead(at).Root, h.formatTime(at))
		}
		if slices.Contains(h.reorgTimes, at) && !hasEvent("chain_reorg", at) {
			h.t.Errorf("missing chain_reorg: %s of %s", chain.GetHead(at).Root, h.formatTime(at))
		}
	}
	for _, e := range h.events {
		if e.topic == "head" && h.hasHealthyWinner(e.at, e.at) && !h.wasHead(e.root, e.at-lagTime, e.at) {
			h.t.Errorf("stale head: %s at %s", e.root, h.formatTime(e.at))
		}
	}
}
