package display

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"bifrost.internal/dutyd/internal/inspect"
)

// maxQuorumRows bounds the tables of clusters, which lists the smallest margins first, and of duties, which lists the newest.
const maxQuorumRows = 20

// FormatQuorum returns tables of the operators, the clusters and the duties without a quorum.
func FormatQuorum(quorum inspect.Quorum) string {
	numbers := map[string]string{}
	operatorRows := [][]string{{"#", "OPERATOR", "UP", "READY", "FENCED UNTIL", "ROOT", "CLOCK OFFSET", "PROBLEM"}}
	for index, operator := range quorum.Operators {
		numbers[operator.URL] = strconv.Itoa(index + 1)
		row := []string{numbers[operator.URL], operator.URL, formatBool(operator.Up), formatBool(operator.Ready), "-", abbreviateRoot(operator.DependentRoot), "-"}
		if operator.Fenced {
			row[4] = formatTime(operator.FencedUntil)
		}
		if operator.Up {
			row[6] = fmt.Sprintf("%+.3fs", operator.ClockOffsetSeconds)
		}
		operatorRows = append(operatorRows, append(row, cmp.Or(strings.Join(operator.NotReadyReasons, "; "), operator.Error)))
	}
	return fmt.Sprintf("Slot %d (epoch %d), threshold %d\n\n", quorum.Slot, quorum.Epoch, quorum.Threshold) +
		formatTables(operatorRows, listClusterRows(quorum.Clusters, numbers), listShortfallRows(quorum.DutiesWithoutQuorum))
}

// listClusterRows names each operator by numbers[URL].
func listClusterRows(clusters []inspect.Cluster, numbers map[string]string) [][]string {
	formatOperators := func(urls []string) string {
		var names []string
		for _, url := range urls {
			names = append(names, "#"+numbers[url])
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
		verdict := "lost"
		if !shortfall.Certain {
			verdict = "unknown: not all operators were read"
		}
		rows = append(rows, []string{
			fmt.Sprint(shortfall.Slot), shortfall.Type.String(), cmp.Or(shortfall.Cluster, "-"), formatIndices(shortfall.Validators), strconv.Itoa(shortfall.FiredCount), verdict,
		})
	}
	return append([][]string{{"SLOT", "DUTY", "CLUSTER", "VALIDATORS", "FIRED BY", "QUORUM"}}, limitRows(rows, maxQuorumRows)...)
}
