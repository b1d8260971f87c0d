package blocktree_test

import (
	"strconv"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/blocktree"
)

var spec = &duty.ChainSpec{SlotsPerEpoch: 8}

// parseRoot converts a block's name, which is a branch letter and a slot, to a root. An empty name gives zero.
func parseRoot(name string) (root duty.Root) {
	copy(root[:], name)
	return root
}

func formatRoot(root duty.Root) string { return strings.TrimRight(string(root[:]), "\x00") }

func parseNumber(t *testing.T, text string) int {
	t.Helper()
	number, err := strconv.Atoi(text)
	if err != nil {
		t.Fatal(err)
	}
	return number
}

// parseEvent accepts "BLOCK PREVIOUS_ROOT CURRENT_ROOT".
func parseEvent(t *testing.T, fields []string) blocktree.Event {
	t.Helper()
	return blocktree.Event{
		Slot: duty.Slot(parseNumber(t, fields[0][1:])), Block: parseRoot(fields[0]),
		PreviousRoot: parseRoot(fields[1]), CurrentRoot: parseRoot(fields[2]),
	}
}

// buildTree accepts inputs between semicolons: "headers BLOCK PARENT..." adds the header of each block but the last,
// and "event UPSTREAM BLOCK PREVIOUS_ROOT CURRENT_ROOT" adds an event.
func buildTree(t *testing.T, inputs string) *blocktree.Tree {
	t.Helper()
	tree := &blocktree.Tree{}
	for input := range strings.SplitSeq(inputs, ";") {
		fields := strings.Fields(input)
		if fields[0] == "event" {
			tree.AddEvent(spec, parseNumber(t, fields[1]), parseEvent(t, fields[2:]))
			continue
		}
		for index, name := range fields[1 : len(fields)-1] {
			slot := duty.Slot(parseNumber(t, name[1:]))
			tree.AddHeader(blocktree.Header{Slot: slot, Block: parseRoot(name), Parent: parseRoot(fields[index+2])})
		}
	}
	return tree
}

func TestFindLastBefore(t *testing.T) {
	const all = blocktree.AllUpstreams
	for name, test := range map[string]struct {
		inputs, block                 string
		endSlot                       duty.Slot
		upstreams                     blocktree.UpstreamSet
		expectedRoot, expectedMissing string
	}{
		"unknown block":             {"headers a9 a8", "b9", 8, all, "", "b9"},
		"block before the slot":     {"headers a7 a6", "a7", 8, all, "a7", ""},
		"parent of the first block": {"headers a9 a8 a7", "a9", 8, all, "a7", ""},
		"parent of unknown slot":    {"headers a10 a9 a6", "a10", 8, all, "", "a6"},
		"empty slots":               {"headers a10 a9 a6 a5", "a10", 8, all, "a6", ""},
		"genesis block":             {"headers a3 a0 -", "a3", 0, all, "a0", ""},
		"current root":              {"event 0 a20 a7 a15", "a20", 16, all, "a15", ""},
		"previous root":             {"event 0 a20 a7 a15", "a20", 8, all, "a7", ""},
		"event before the slot":     {"event 0 a20 a7 a15", "a20", 24, all, "a20", ""},
		"roots of one event":        {"event 0 a20 a7 a15", "a15", 8, all, "a7", ""},
		"roots of two events":       {"event 0 a20 a7 a15; event 0 b20 b7 b15", "b15", 8, all, "b7", ""},
		"slot inside an epoch":      {"event 0 a20 a7 a15", "a20", 18, all, "", "a20"},
		"header before a link":      {"event 0 a20 a7 a15; headers a21 a20", "a21", 8, all, "a7", ""},
		"link before a header":      {"event 0 a20 a7 a15; headers a15 a12", "a20", 13, all, "", "a12"},
		"two links":                 {"event 0 a20 a7 a15; event 1 a28 a15 a23", "a28", 8, all, "a7", ""},
		"unselected upstream":       {"event 0 a20 a7 a15", "a20", 16, 1 << 1, "", "a20"},
		"earliest upstream":         {"event 0 a20 a7 a15; event 1 a20 a7 b15", "a20", 16, all, "a15", ""},
		"corrected event":           {"event 0 a20 a7 b15; event 0 a20 a7 a15", "a20", 16, all, "a15", ""},
		"headers override a link":   {"event 0 a17 a15 a7; headers a17 a16 a15", "a17", 16, all, "a15", ""},
		"header refutes a root":     {"event 0 a17 a15 a7; headers a15 a14", "a15", 8, all, "", "a14"},
		"cycle":                     {"headers a20 a21 a20", "a20", 8, all, "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			tree := buildTree(t, test.inputs)
			root, missing := tree.FindLastBefore(parseRoot(test.block), test.endSlot, test.upstreams)
			if formatRoot(root) != test.expectedRoot || formatRoot(missing) != test.expectedMissing {
				t.Errorf("root is %q and missing is %q, expected %q and %q",
					formatRoot(root), formatRoot(missing), test.expectedRoot, test.expectedMissing)
			}
		})
	}
}

func TestCheckAncestor(t *testing.T) {
	tree := buildTree(t, "headers a18 a17 a15 a14; headers b18 a15; event 0 a26 a15 a18; headers a10 a9")
	for _, test := range []struct {
		ancestor, descendant string
		expected             blocktree.Verdict
		expectedMissing      string
	}{
		{"c3", "c3", blocktree.Confirmed, ""},
		{"a15", "b18", blocktree.Confirmed, ""},
		{"a17", "a26", blocktree.Confirmed, ""},
		{"a17", "b18", blocktree.Refuted, ""},
		{"b18", "a26", blocktree.Refuted, ""},
		{"a18", "a17", blocktree.Refuted, ""},
		{"a9", "a18", blocktree.Unknown, "a9"},
		{"a10", "a18", blocktree.Unknown, "a14"},
	} {
		verdict, missing := tree.CheckAncestor(parseRoot(test.ancestor), parseRoot(test.descendant), 1)
		if verdict != test.expected || formatRoot(missing) != test.expectedMissing {
			t.Errorf("verdict is %d and missing is %q for %+v", verdict, formatRoot(missing), test)
		}
	}
}

func TestCheckEvent(t *testing.T) {
	for name, test := range map[string]struct {
		inputs, event   string
		expected        blocktree.Verdict
		expectedMissing string
	}{
		"no header":                  {"event 0 a20 a7 a15", "a20 a7 a15", blocktree.Unknown, "a15"},
		"one header":                 {"headers a15 a14", "a20 a7 a15", blocktree.Unknown, "a7"},
		"both headers":               {"headers a15 a14; headers a7 a6", "a20 a7 a15", blocktree.Confirmed, ""},
		"empty epoch":                {"headers a7 a6", "a20 a7 a7", blocktree.Confirmed, ""},
		"first epoch":                {"headers a0 -", "a3 a0 a0", blocktree.Confirmed, ""},
		"exchanged, later header":    {"headers a15 a14", "a20 a15 a7", blocktree.Refuted, ""},
		"exchanged, earlier header":  {"headers a7 a6", "a20 a15 a7", blocktree.Refuted, ""},
		"one epoch early":            {"headers a15 a14", "a28 a7 a15", blocktree.Refuted, ""},
		"root of another branch":     {"headers a17 a16 a15", "a17 a7 b15", blocktree.Refuted, ""},
		"previous of another branch": {"headers a9 a8 a7", "a17 b7 a9", blocktree.Refuted, ""},
	} {
		t.Run(name, func(t *testing.T) {
			verdict, missing := buildTree(t, test.inputs).CheckEvent(spec, parseEvent(t, strings.Fields(test.event)))
			if verdict != test.expected || formatRoot(missing) != test.expectedMissing {
				t.Errorf("verdict is %d and missing is %q, expected %d and %q",
					verdict, formatRoot(missing), test.expected, test.expectedMissing)
			}
		})
	}
}

func TestRemoveLinksRetainsThoseOfOtherUpstreams(t *testing.T) {
	tree := buildTree(t, "event 0 a20 a7 a15; event 1 a20 a7 a15; event 0 b20 b7 b15")
	tree.RemoveLinks(1 << 0)
	for block, expected := range map[string]string{"a20": "a7", "b20": ""} {
		if root, _ := tree.FindLastBefore(parseRoot(block), 8, blocktree.AllUpstreams); formatRoot(root) != expected {
			t.Errorf("root of %s is %q, expected %q", block, formatRoot(root), expected)
		}
	}
}

func TestPruningRetainsRecentlyNamedBlocks(t *testing.T) {
	tree := buildTree(t, "headers a2 a1 a0")
	for slot := range 2000 {
		tree.AddHeader(blocktree.Header{Slot: duty.Slot(slot), Block: parseRoot("b" + strconv.Itoa(slot))})
		tree.AddHeader(blocktree.Header{Slot: 2, Block: parseRoot("a2"), Parent: parseRoot("a1")})
	}
	for block, expected := range map[string]bool{"a1": false, "a2": true, "b1000": false, "b1800": true} {
		if _, isKnown := tree.FindHeader(parseRoot(block)); isKnown != expected {
			t.Errorf("isKnown of %s is %t, expected %t", block, isKnown, expected)
		}
	}
}
