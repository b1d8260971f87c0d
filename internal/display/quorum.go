package display

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"bifrost.internal/dutyd/internal/inspect"
)

// maxQuorumRows bounds each table. The JSON has all rows.
const maxQuorumRows = 10

// clusterStates is ordered from worst to best.
var clusterStates = []inspect.ClusterState{
	inspect.ClusterQuorumLost, inspect.ClusterNoMargin, inspect.ClusterUnknown, inspect.ClusterHealthy,
	inspect.ClusterIdle,
}

// FormatQuorum returns the totals, the worst clusters, the operators and the newest duties without a quorum.
func FormatQuorum(quorum inspect.Quorum) string {
	return formatTables(listTotalRows(&quorum), listClusterRows(&quorum), listOperatorRows(quorum.Operators),
		listShortfallRows(quorum.DutiesWithoutQuorum))
}

func listTotalRows(quorum *inspect.Quorum) [][]string {
	totals := &quorum.Totals
	var states []string
	for _, state := range clusterStates {
		if count := totals.ClusterCounts[state]; count > 0 {
			states = append(states, fmt.Sprintf("%d %s", count, state))
		}
	}
	duties := fmt.Sprintf("%d lost, %d unknown", totals.LostDutyCount, totals.UnknownDutyCount)
	if totals.UnknownBatchCount > 0 {
		duties += fmt.Sprintf(", and %d rows whose validators no operator knows", totals.UnknownBatchCount)
	}
	operators := fmt.Sprintf("%d: %d up, %d ready, %d without a signer", len(quorum.Operators), totals.UpCount,
		totals.ReadyCount, totals.WithoutSignerCount)
	if totals.UnknownOperatorCount > 0 {
		operators += fmt.Sprintf(", %d unknown", totals.UnknownOperatorCount)
	}
	return [][]string{
		{"Clusters", fmt.Sprintf("%d: %s", len(quorum.Clusters), cmp.Or(strings.Join(states, ", "), "none is listed"))},
		{"Operators", operators},
		{"Recent duties", duties},
		{"Slot", fmt.Sprintf("%d (epoch %d), threshold %d", quorum.Slot, quorum.Epoch, quorum.Threshold)},
	}
}

// listFirstRows returns the header and the first maxQuorumRows of count rows, in the order of compare.
func listFirstRows(
	header []string, count int, compare func(a, b int) int, formatRow func(index int) []string,
) [][]string {
	indices := make([]int, count)
	for index := range indices {
		indices[index] = index
	}
	slices.SortFunc(indices, func(a, b int) int { return cmp.Or(compare(a, b), cmp.Compare(a, b)) })
	rows := [][]string{header}
	for _, index := range indices[:min(count, maxQuorumRows)] {
		rows = append(rows, formatRow(index))
	}
	if count > maxQuorumRows {
		rows = append(rows, []string{fmt.Sprintf("and %d more", count-maxQuorumRows)})
	}
	return rows
}

// listClusterRows names each operator by its number in the table of operators.
func listClusterRows(quorum *inspect.Quorum) [][]string {
	formatOperators := func(urls []string) string {
		var names []string
		for index, operator := range quorum.Operators {
			if slices.Contains(urls, operator.URL) {
				names = append(names, "#"+strconv.Itoa(index+1))
			}
		}
		return cmp.Or(strings.Join(names, " "), "-")
	}
	clusters := quorum.Clusters
	getRank := func(index int) int { return slices.Index(clusterStates, clusters[index].State) }
	compare := func(a, b int) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(clusters[a].Margin, clusters[b].Margin))
	}
	header := []string{"CLUSTER", "STATE", "MARGIN", "AVAILABLE", "NO SIGNER", "LISTED BY"}
	return listFirstRows(header, len(clusters), compare, func(index int) []string {
		cluster := &clusters[index]
		return []string{
			cmp.Or(cluster.ID, "-"), string(cluster.State), strconv.Itoa(cluster.Margin),
			formatOperators(cluster.Available), formatOperators(cluster.WithoutSigner), formatOperators(cluster.Operators),
		}
	})
}

// listOperatorRows puts the operators that are down first, and then those with another problem.
func listOperatorRows(operators []inspect.Operator) [][]string {
	getRank := func(index int) int {
		operator := &operators[index]
		hasFault := !operator.Ready || operator.Error != "" || operator.ClustersWithoutSigner > 0
		return slices.Index([]bool{!operator.Up, hasFault, true}, true)
	}
	compare := func(a, b int) int { return cmp.Compare(getRank(a), getRank(b)) }
	header := []string{"#", "OPERATOR", "UP", "READY", "SIGNERS", "FENCED UNTIL", "ROOT", "CLOCK OFFSET", "PROBLEM"}
	return listFirstRows(header, len(operators), compare, func(index int) []string {
		operator, fencedUntil, clockOffset := &operators[index], "-", "-"
		if operator.Fenced {
			fencedUntil = formatTime(operator.FencedUntil)
		}
		upState := formatBool(operator.Up)
		if operator.IsUnknown {
			upState = "unknown"
		}
		if operator.Up {
			clockOffset = fmt.Sprintf("%+.3fs", operator.ClockOffsetSeconds)
		}
		return []string{
			strconv.Itoa(index + 1), operator.URL, upState, formatBool(operator.Ready),
			strconv.Itoa(operator.SignerCount), fencedUntil, abbreviateRoot(operator.DependentRoot), clockOffset,
			describeProblem(operator),
		}
	})
}

func describeProblem(operator *inspect.Operator) string {
	problems := slices.Clone(operator.NotReadyReasons)
	if operator.Error != "" {
		problems = append(problems, operator.Error)
	}
	if operator.ClustersWithoutSigner > 0 {
		problems = append(problems, fmt.Sprintf("no signer for %d clusters", operator.ClustersWithoutSigner))
	}
	if operator.ClustersWithoutSigner > 0 && operator.IsReplica {
		problems = append(problems, "it is a replica, so list its gateway instead")
	}
	if operator.TokenClusterCount > 0 {
		problems = append(problems, fmt.Sprintf("its token shows only %d clusters", operator.TokenClusterCount))
	}
	return strings.Join(problems, "; ")
}

func listShortfallRows(shortfalls []inspect.Shortfall) [][]string {
	header := []string{"SLOT", "DUTY", "CLUSTER", "VALIDATORS", "FIRED BY", "QUORUM"}
	compareNewestFirst := func(a, b int) int { return cmp.Compare(b, a) }
	return listFirstRows(header, len(shortfalls), compareNewestFirst, func(index int) []string {
		shortfall, quorumState := &shortfalls[index], "lost"
		if len(shortfall.Validators) == 0 {
			quorumState = "unknown: no operator has resolved or recorded this slot's duties"
		} else if !shortfall.Certain {
			quorumState = "unknown: not every operator's outcome is known"
		}
		return []string{
			fmt.Sprint(shortfall.Slot), shortfall.Type.String(), cmp.Or(shortfall.Cluster, "-"),
			formatIndices(shortfall.Validators), strconv.Itoa(shortfall.FiredCount), quorumState,
		}
	})
}
