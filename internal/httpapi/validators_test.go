package httpapi

import (
	"context"
	"iter"
	"slices"
	"testing"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// ListValidators returns rowCount validators, of which every second is in cluster "odd".
func (f *fakeScheduler) ListValidators(
	_ context.Context, clusterIDs []string,
) (iter.Seq[duty.ValidatorStatus], error) {
	return func(yield func(duty.ValidatorStatus) bool) {
		for index := range duty.ValidatorIndex(f.rowCount) {
			status := duty.ValidatorStatus{
				Index: &index, PublicKey: duty.PublicKey{1}, State: duty.ValidatorActive, ActivationEpoch: new(duty.Epoch(0)),
			}
			if index%2 == 1 {
				status.Cluster, status.ExitEpoch = "odd", new(duty.Epoch(9))
			}
			if (clusterIDs == nil || slices.Contains(clusterIDs, status.Cluster)) && !yield(status) {
				return
			}
		}
	}, nil
}

func TestValidatorListSpansPages(t *testing.T) {
	for _, rowCount := range []int{0, pageRowCount, 2*pageRowCount + 1} {
		f := newFixture(t)
		f.node.rowCount = rowCount
		apiClient := f.startServer().newClient()
		for cluster, expectedCount := range map[string]int{"": rowCount, "odd": rowCount / 2, "absent": 0} {
			validators, err := apiClient.ListValidators(t.Context(), cluster)
			require.NoError(t, err)
			if len(validators) != expectedCount {
				t.Errorf("cluster %q has %d of %d validators, expected %d", cluster, len(validators), rowCount, expectedCount)
			}
		}
	}
}

func TestMinimalListKeepsIndexClusterAndState(t *testing.T) {
	f := newFixture(t)
	f.node.rowCount = 2
	var actual []byte
	query := client.ValidatorQuery{PrefersMinimal: true}
	require.NoError(t, f.startServer().newClient().VisitValidators(t.Context(), query, func(status *duty.ValidatorStatus) {
		actual = status.AppendJSON(actual)
	}))
	expected := `{"index":"0","state":"active"}{"index":"1","cluster":"odd","state":"active"}`
	if string(actual) != expected {
		t.Errorf("the list is %s, expected %s", actual, expected)
	}
}
