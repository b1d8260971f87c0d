package inspect

import "fmt"

// Totals summarizes a report.
type Totals struct {
	// ClusterCounts omits the states that no cluster has.
	ClusterCounts map[ClusterState]int `json:"clusters"`
	// Of the operators that are up, ReadyCount are ready, and WithoutSignerCount lack a signer for some cluster.
	UpCount            int `json:"operators_up"`
	ReadyCount         int `json:"operators_ready"`
	WithoutSignerCount int `json:"operators_without_signer"`
	// UnknownOperatorCount counts the operators with Operator.IsUnknown.
	UnknownOperatorCount int `json:"operators_unknown"`
	// LostDutyCount and UnknownDutyCount count the duties of DutiesWithoutQuorum by Certain. UnknownBatchCount counts
	// its entries without validators.
	LostDutyCount     int `json:"duties_lost"`
	UnknownDutyCount  int `json:"duties_unknown"`
	UnknownBatchCount int `json:"batches_unknown"`
}

func (q *Quorum) computeTotals() Totals {
	totals := Totals{ClusterCounts: map[ClusterState]int{}}
	for index := range q.Clusters {
		totals.ClusterCounts[q.Clusters[index].State]++
	}
	for _, operator := range q.Operators {
		if operator.Up {
			totals.UpCount++
		}
		if operator.IsUnknown {
			totals.UnknownOperatorCount++
		}
		if operator.Ready {
			totals.ReadyCount++
		}
		if operator.ClustersWithoutSigner > 0 {
			totals.WithoutSignerCount++
		}
	}
	for _, shortfall := range q.DutiesWithoutQuorum {
		switch {
		case len(shortfall.Validators) == 0:
			totals.UnknownBatchCount++
		case shortfall.Certain:
			totals.LostDutyCount += len(shortfall.Validators)
		default:
			totals.UnknownDutyCount += len(shortfall.Validators)
		}
	}
	return totals
}

// CheckMargins returns an error if a cluster with duties cannot lose another operator.
func (q *Quorum) CheckMargins() error {
	counts := q.computeTotals().ClusterCounts
	if counts[ClusterUnknown] > 0 && len(q.Operators) < q.Threshold {
		return fmt.Errorf("%d URLs cannot reach --threshold %d; list every operator of the clusters",
			len(q.Operators), q.Threshold)
	}
	if counts[ClusterQuorumLost]+counts[ClusterNoMargin] > 0 {
		return fmt.Errorf("of %d clusters, %d have no quorum and %d have no margin",
			len(q.Clusters), counts[ClusterQuorumLost], counts[ClusterNoMargin])
	}
	if counts[ClusterUnknown] > 0 {
		return fmt.Errorf("of %d clusters, %d have an unknown margin", len(q.Clusters), counts[ClusterUnknown])
	}
	if len(q.Clusters) == 0 {
		return fmt.Errorf("none of the %d operators has answered with a validator", len(q.Operators))
	}
	return q.incompleteErr
}
