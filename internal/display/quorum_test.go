package display

import (
	"fmt"
	"strings"
	"testing"

	"bifrost.internal/dutyd/internal/inspect"
)

func TestFormatQuorumStartsWithTotalsAndTheWorstClusters(t *testing.T) {
	quorum := inspect.Quorum{Threshold: 1, Operators: []inspect.Operator{{URL: "a"}, {URL: "b"}}}
	for index := range 20 {
		quorum.Clusters = append(quorum.Clusters,
			inspect.Cluster{ID: fmt.Sprint(index), State: inspect.ClusterHealthy, Margin: 1})
	}
	quorum.Clusters[0].State, quorum.Clusters[0].Margin = inspect.ClusterIdle, -2
	quorum.Clusters[18] = inspect.Cluster{
		ID: "18", State: inspect.ClusterNoMargin, Available: []string{"a"}, WithoutSigner: []string{"b"},
	}
	quorum.Clusters[19] = inspect.Cluster{
		ID: "19", State: inspect.ClusterQuorumLost, Margin: -1, Operators: []string{"a", "b"},
	}
	quorum.Totals = inspect.Totals{UpCount: 2, ReadyCount: 1, WithoutSignerCount: 1, LostDutyCount: 4,
		ClusterCounts: map[inspect.ClusterState]int{
			inspect.ClusterIdle: 1, inspect.ClusterHealthy: 17, inspect.ClusterNoMargin: 1, inspect.ClusterQuorumLost: 1,
		}}
	lines := strings.SplitAfter(FormatQuorum(quorum), "\n")
	assertText(t, strings.Join(append(lines[:9:9], lines[16]), ""),
		`Clusters       20: 1 quorum_lost, 1 no_margin, 17 healthy, 1 idle
Operators      2: 2 up, 1 ready, 1 without a signer
Recent duties  4 lost, 0 unknown
Slot           0 (epoch 0), threshold 1

CLUSTER      STATE        MARGIN  AVAILABLE  NO SIGNER  LISTED BY
19           quorum_lost  -1      -          -          #1 #2
18           no_margin    0       #1         #2         -
1            healthy      1       -          -          -
and 10 more
`)
}
