package plan

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/scenarios"
	"bifrost.internal/dutyd/test/require"
)

func TestParseNamesTheInvalidValue(t *testing.T) {
	for _, testCase := range []struct{ document, expected string }{
		{"", "empty"},
		{"slot_count: 1\n---\nslot_count: 2", "exactly one"},
		{"slot_cuont: 3", "line 1: field slot_cuont not found"},
		{"warmup: 5", "time.Duration"},
		{"base: missing", `unknown built-in scenario "missing"`},
		{"chain: {slot_duration: 1500ms}", "chain.slot_duration is 1.5s"},
		{"topology: {operator_count: 3}", "topology.operator_count is 3"},
		{"topology: {membership_skew: .nan}", "topology.membership_skew is NaN"},
		{"topology: {site_count: 4, operator_count: 8, machine_count: 6}", "multiple of site_count"},
		{"subscribers: {groups: [{behavior: slow, count: 1}]}", "groups[0].delay is required"},
		{"faults: [{kind: crash}]", `faults[0].kind is "crash"`},
		{"faults: [{kind: kill, slot: 136, targets: [0]}]", "faults[0].slot is 136, expected 0 to 135"},
		{"faults: [{kind: kill, slot: 120}]", "targets is required"},
		{"faults: [{kind: kill, slot: 120, targets: [4]}]", "targets contains 4"},
		{"faults: [{kind: kill, slot: 120, targets: [0], depth: 2}]", "depth does not apply"},
		{"faults: [{kind: partition, slot: 120, targets: [0]}]", "external is required"},
		{"faults: [{kind: upstream, slot: 120, targets: [0], mode: late}]", `mode is "late"`},
		{"random_faults: [{kinds: [kill], mean_interval: 1s}]", "min_duration is 0s"},
	} {
		if _, err := Parse([]byte(testCase.document)); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("Parse(%q) returned %v, expected an error with %q", testCase.document, err, testCase.expected)
		}
	}
}

func TestLoadMergesBaseFileAndOverrides(t *testing.T) {
	path := filepath.Join(t.TempDir(), "custom.yaml")
	require.NoError(t, os.WriteFile(path, []byte("base: aligned\ntopology: {operator_count: 8}\nwarmup: 3s\n"), 0o600))
	loaded, err := Load(path, "warmup=4s", "faults=[]", "upstreams.count=5")
	require.NoError(t, err)
	if loaded.Name != "custom" || loaded.Topology.OperatorCount != 8 || loaded.Topology.ValidatorCount != 40_000 ||
		len(loaded.TimeServers) != 4 || loaded.Warmup != 4*time.Second || len(loaded.Faults) != 0 ||
		loaded.Upstreams.Count != 5 {
		t.Fatalf("unexpected scenario %+v", loaded)
	}
	for _, override := range []string{"warmup", "topology.unknown=1", "slot_count=0"} {
		if _, err := Load(path, override); err == nil {
			t.Errorf("override %q was accepted", override)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, name := range scenarios.ListNames() {
		document, _ := scenarios.ReadDocument(name)
		f.Add(document)
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		parsed, err := Parse(document)
		if err != nil {
			return
		}
		resolved, err := parsed.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Parse(resolved); err != nil {
			t.Fatalf("the resolved document is invalid: %v", err)
		}
	})
}
