package display

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"bifrost.internal/dutyd/internal/inspect"
)

// maxQuorumRows bounds the table of clusters, sorted by increasing margin, and that of duties, sorted newest first.
const maxQuorumRows = 20

// FormatQuorum returns tables of the operators, the clusters and the duties without a quorum.
func FormatQuorum(quorum inspect.Quorum) string {
	numbersByURL := map[string]string{}
	operatorRows := [][]string{{"#", "OPERATOR", "UP", "READY", "FENCED UNTIL", "ROOT", "CLOCK OFFSET", "PROBLEM"}}
	for index, operator := range quorum.Operators {
		numbersByURL[operator.URL] = strconv.Itoa(index + 1)
		fencedUntil, clockOffset := "-", "-"
		if operator.Fenced {
			fencedUntil = formatTime(operator.FencedUntil)
		}
		if operator.Up {
			clockOffset = fmt.Sprintf("%+.3fs", operator.ClockOffsetSeconds)
		}
		operatorRows = append(operatorRows, []string{
			numbersByURL[operator.URL], operator.URL, formatBool(operator.Up), formatBool(operator.Ready), fencedUntil,
			abbreviateRoot(operator.DependentRoot), clockOffset, cmp.Or(strings.Join(operator.NotReadyReasons, "; "), operator.Error),
		})
	}
	return fmt.Sprintf("Slot %d (epoch %d), threshold %d\n\n", quorum.Slot, quorum.Epoch, quorum.Threshold) +
		formatTables(operatorRows, listClusterRows(quorum.Clusters, numbersByURL), listShortfallRows(quorum.DutiesWithoutQuorum))
}

// listClusterRows names each operator by its row number in the table of operators.
func listClusterRows(clusters []inspect.Cluster, numbersByURL map[string]string) [][]string {
	formatOperators := func(urls []string) string {
		var names []string
		for _, url := range urls {
			names = append(names, "#"+numbersByURL[url])
		}
		return cmp.Or(strings.Join(names, " "), "-")
	}
	var rows [][]string
	for _, cluster := range slices.SortedStableFunc(slices.Values(clusters), func(a, b inspect.Cluster) int { return cmp.Compare(a.Margin, b.Margin) }) {
		rows = append(rows, []string{cmp.Or(cluster.ID, "-"), string(cluster.State), strconv.Itoa(cluster.Margin), formatOperators(cluster.Available), formatOperators(cluster.Operators)})
	}
	return append([][]string{{"CLUSTER", "STATE", "MARGIN", "AVAILABLE", "LISTED BY"}}, limitRows(rows, maxQuorumRows)...)
}

func listShortfallRows(shortfalls []inspect.Shortfall) [][]string {
	var rows [][]string
	for _, shortfall := range slices.Backward(shortfalls) {
		quorumState := "lost"
		if len(shortfall.Validators) == 0 {
			quorumState = "unknown: no operator resolved these duties, so any were lost"
		} else if !shortfall.Certain {
			quorumState = "unknown: not every operator's outcome is known"
		}
		rows = append(rows, []string{
			fmt.Sprint(shortfall.Slot), shortfall.Type.String(), cmp.Or(shortfall.Cluster, "-"), formatIndices(shortfall.Validators), strconv.Itoa(shortfall.FiredCount), quorumState,
		})
	}
	return append([][]string{{"SLOT", "DUTY", "CLUSTER", "VALIDATORS", "FIRED BY", "QUORUM"}}, limitRows(rows, maxQuorumRows)...)
}
