package gateway

import (
	"context"
	"encoding/json"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/replicas"
)

// maxSentClusterCount clusters with the IDs of lock hashes fit in a line of a batch. A replica needs several
// milliseconds to parse 10,000.
const maxSentClusterCount = 8

// clusterResult is a replica's result without a filter. If cluster is not empty, it is also its result under every
// filter that has that cluster.
type clusterResult struct {
	result  duty.Result
	cluster string
}

func (r *clusterResult) UnmarshalJSON(data []byte) error {
	var named struct {
		Cluster string `json:"cluster"`
	}
	if err := json.Unmarshal(data, &named); err != nil {
		return err
	}
	r.cluster = named.Cluster
	return r.result.UnmarshalJSON(data)
}

// readDutyInClusters asks for the duty at path without a filter, and counts only the answers that name one of
// clusterIDs. isFinal is false if the query must be repeated with its filter: the validator is in none of the clusters,
// or the replicas do not name them. sendFiltered follows a redirect.
func (g *Gateway) readDutyInClusters(
	ctx context.Context, path string, clusterIDs []string,
	sendFiltered func(context.Context, *client.Client) (duty.Result, error),
) (result duty.Result, isFinal bool, err error) {
	var isAgreed, isOutside bool
	start, query := time.Now(), dutyQuery[clusterResult]{kind: validatorPipeline, path: path}
	query.send = func(ctx context.Context, replica *client.Client) (unnamed clusterResult, err error) {
		unnamed.result, err = sendFiltered(ctx, replica)
		return unnamed, err
	}
	query.merge = func(answers []replicas.Answer[clusterResult]) (clusterResult, bool) {
		var inside []replicas.Answer[duty.Result]
		hasResolvedOutside := false // A replica that is starting names no cluster either, and must not end the query.
		for _, answer := range answers {
			if answer.Value.cluster != "" && clusterset.ContainsID(clusterIDs, answer.Value.cluster) {
				inside = append(inside, replicas.Answer[duty.Result]{Voter: answer.Voter, Value: answer.Value.result})
			} else if answer.Value.result.Status != duty.Unresolved {
				hasResolvedOutside = true
			}
		}
		result, isAgreed = replicas.MergeResults(inside)
		isOutside = len(answers)-len(inside) >= replicas.QuorumSize || (hasResolvedOutside && len(inside) == 1)
		return clusterResult{}, isAgreed || isOutside
	}
	_, err = query.readQuorum(ctx, g)
	hasTimedOut := !isOutside && time.Since(start) >= queryTimeout
	return result, err != nil || isAgreed || hasTimedOut, err
}
