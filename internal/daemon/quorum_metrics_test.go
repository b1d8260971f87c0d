package daemon

import (
	"strings"
	"testing"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/test/require"
)

func TestClusterIDCannotAddASeries(t *testing.T) {
	report := quorumReport{Quorum: inspect.Quorum{Clusters: []inspect.Cluster{{ID: "é\\\"} 9\nup", Margin: -1}}}}
	var text strings.Builder
	require.NoError(t, report.writeMetrics(&text, &access.Grant{}))
	expected := "\n" + `dutyd_quorum_margin{cluster_id="é\\\"} 9\nup"} -1` + "\n"
	if !strings.Contains(text.String(), expected) {
		t.Errorf("metrics %q, expected them to contain %q", text.String(), expected)
	}
}
