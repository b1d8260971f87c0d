package chainview_test

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
)

// The inputs are of epoch 10, which has the slots 80 to 87. A lease lasts 15 s.
const boundary duty.Epoch = 10

var spec = &duty.ChainSpec{SlotDuration: 12 * time.Second, SlotsPerEpoch: 8}

// getInstant returns the instant at second of slot 84.
func getInstant(second int) clock.Instant {
	return clock.Instant(time.Hour).Add(time.Duration(second) * time.Second)
}

// getRoot returns the block in slot of a one-letter branch. The branches share no block.
func getRoot(branch byte, slot duty.Slot) duty.Root { return duty.Root{branch, byte(slot)} }

func parseNumber(t *testing.T, text string) int {
	t.Helper()
	number, err := strconv.Atoi(text)
	require.NoError(t, err)
	return number
}

// applyInput accepts "SECOND KIND [UPSTREAM BLOCK [TIMESTAMP]]". A block is a branch and a slot, as in a84. TIMESTAMP is the
// second at which the request was sent or the event's slot ended, and defaults to SECOND.
func applyInput(t *testing.T, views *chainview.Views, input string) {
	t.Helper()
	fields := strings.Fields(input)
	second := parseNumber(t, fields[0])
	views.SetTime(getInstant(second), 84+duty.Slot(second/12))
	views.SetEpoch(boundary)
	if len(fields) == 2 {
		if fields[1] == "pause" {
			views.RecordPause()
		}
		return
	}
	upstream, branch, slot := parseNumber(t, fields[2]), fields[3][0], duty.Slot(parseNumber(t, fields[3][1:]))
	timestamp := getInstant(parseNumber(t, append(fields, fields[0])[4]))
	event := exchange.Event{Upstream: upstream, Kind: exchange.Head, Slot: slot, Block: getRoot(branch, slot)}
	switch fields[1] {
	case "head":
		event.PreviousRoot = getRoot(branch, 71)
		event.CurrentRoot = getRoot(branch, 79)
		views.ApplyHeadEvent(&event, timestamp, timestamp)
	case "reorg":
		event.Kind = exchange.ChainReorg
		event.Depth = 1
		views.ApplyReorgEvent(&event, timestamp, timestamp)
	case "header":
		header := exchange.HeadHeader{Slot: slot, Block: event.Block, Parent: getRoot(branch, slot-1)}
		views.ApplyHeader(upstream, &header, timestamp)
	case "probe", "duties":
		finalRoot := views.GetUpstreamRoot(upstream, boundary).Root
		views.ApplyServedRoot(upstream, boundary, event.Block, finalRoot, timestamp, fields[1] == "probe")
	default:
		t.Fatalf("input %q has an unknown kind", input)
	}
}

func TestOnlyNewerEvidenceChangesOrConfirmsARoot(t *testing.T) {
	const noLease = -1
	const start = "0 head 0 a84;"
	for name, test := range map[string]struct {
		inputs         string
		expectedBranch byte
		// expectedLeaseEnd is the second at which the lease of upstream 0 ends.
		expectedLeaseEnd int
	}{
		"head event":                      {start + "14 wait", 'a', 15},
		"expired lease":                   {start + "15 wait", 'a', noLease},
		"next head event":                 {start + "12 head 0 a85", 'a', 27},
		"buffered head event":             {start + "30 head 0 a85 24", 'a', 39},
		"head event of another branch":    {start + "12 head 0 b85", 'b', 27},
		"head event of another upstream":  {start + "12 head 1 a85", 'a', 15},
		"slow probe":                      {"1 header 0 a84 0; 4 probe 0 a79 2", 'a', 17},
		"header of the announced block":   {start + "9 header 0 a84 7", 'a', 22},
		"header of an unknown block":      {start + "9 header 0 b84", 'a', 15},
		"duty response":                   {start + "9 duties 0 a79", 'a', 15},
		"duty response with another root": {start + "9 duties 0 b79", 'a', noLease},
		"one probe with another root":     {start + "2 header 0 b84; 2 probe 0 b79", 'a', noLease},
		"probe from before a head event":  {start + "2 head 0 b84; 3 probe 0 a79 1", 'b', 17},
		"shallow reorg":                   {start + "2 reorg 0 b84", 'a', noLease},
		"probe from before a reorg":       {start + "2 reorg 0 b84; 3 probe 0 a79 1", 'a', noLease},
		"reorg with its head event":       {start + "2 reorg 0 b84; 2 head 0 b84", 'b', 17},
		"reorg of another upstream":       {start + "0 head 1 a84; 2 head 1 b84", 'a', noLease},
		"pause":                           {start + "2 pause", 'a', noLease},
		"header after a pause":            {start + "2 pause; 3 header 0 a84", 'a', 18},
	} {
		views := chainview.New(spec, &blocktree.Tree{}, 2, rand.New(rand.NewPCG(1, 1)))
		for input := range strings.SplitSeq(test.inputs, ";") {
			applyInput(t, views, input)
			require.NoError(t, views.CheckInvariants())
		}
		report := views.GetUpstreamRoot(0, boundary)
		leaseEnd := noLease
		if report.LeaseState == chainview.Leased {
			leaseEnd = int(report.LeaseEnd.Sub(getInstant(0)) / time.Second)
		}
		if report.Root != getRoot(test.expectedBranch, 79) || leaseEnd != test.expectedLeaseEnd {
			t.Errorf("%s: the view holds %c%d until second %d, expected %c79 until second %d",
				name, report.Root[0], report.Root[1], leaseEnd, test.expectedBranch, test.expectedLeaseEnd)
		}
	}
}
