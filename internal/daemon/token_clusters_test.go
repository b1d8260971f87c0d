package daemon

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
)

func TestMoreClustersThanAReplicaAcceptsAreCompared(t *testing.T) {
	grant, listed := &access.Grant{Clusters: []string{"unlisted"}}, []duty.ValidatorStatus{}
	for index := range 10_000 {
		grant.Clusters = append(grant.Clusters, fmt.Sprint(index))
		listed = append(listed, duty.ValidatorStatus{Cluster: fmt.Sprint(index)})
	}
	listValidators := func(_ context.Context, clusterIDs []string) (iter.Seq[duty.ValidatorStatus], error) {
		if len(clusterIDs) > 10_000 {
			return nil, errors.New("too many clusters")
		}
		return slices.Values(listed), nil
	}
	check := tokenClusterCheck{&credentials{}, listValidators, slog.New(slog.DiscardHandler)}
	check.credentials.SetPolicy(access.NewPolicy(map[string]*access.Grant{"token": grant}))
	if ids := check.reportUnlistedClusters(); !slices.Equal(ids, []string{"unlisted"}) {
		t.Errorf("the unlisted clusters are %v, expected [unlisted]", ids)
	}
}
