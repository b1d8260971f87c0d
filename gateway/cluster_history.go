package gateway

import (
	"context"
	"net/http"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/internal/rowdigest"
)

const (
	// A whole slot of fewer than minDigestValidatorCount validators costs no more than its requests, and often has no
	// vote, so that an attempt would fail.
	minDigestValidatorCount = 4096
	// maxDigestClusterCount IDs take less time to send and to parse than a whole slot does.
	maxDigestClusterCount = 100
)

// rebuildClusters is the event log's eventlog.ClusterReader. After the second history it waits for the third only
// briefly, because rebuildSlot follows a failure, and applies the timeouts.
func (g *Gateway) rebuildClusters(spec *duty.ChainSpec, slot duty.Slot, clusterIDs []string) ([]record.Record, bool) {
	status, wait := g.status.Load(), g.liveSlot.Load().GetClusterHistoryWait(slot, g.clock.Now().Wall)
	if wait <= 0 || status.Validators.Total < minDigestValidatorCount || len(clusterIDs) > maxDigestClusterCount {
		return nil, false
	}
	policy := bodyPolicy{work: g.historyWork, header: http.Header{rowdigest.RequestHeader: {"true"}}}
	ctx, cancel := context.WithTimeout(withBodyPolicy(g.lifetime, policy), wait)
	defer cancel()
	options := replicas.GetHistoryOptions(slot)
	options.Clusters = clusterIDs
	answers := make(chan replicas.SlotHistory, replicas.Count)
	var histories []replicas.SlotHistory
	for range g.startRequests(replicas.ListVoters(status), func(voter replicas.Voter) {
		answers <- g.fetchHistory(ctx, voter.Index, options)
	}) {
		if history := <-answers; !history.IsPartial {
			histories = append(histories, history)
		}
		if records, isDecided := replicas.RebuildClusters(spec, slot, histories); isDecided {
			return records, true
		} else if len(histories) == replicas.QuorumSize {
			defer time.AfterFunc(replicas.LastHistoryTimeout, cancel).Stop()
		}
	}
	return nil, false
}
