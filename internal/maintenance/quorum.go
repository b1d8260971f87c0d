package maintenance

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/internal/replicas"
)

// maxExcludedOperatorCount bounds the operators that an obstacle names.
const maxExcludedOperatorCount = 4

// checkOperators returns why a cluster of this node, which is the monitor's last target, can lose its quorum.
func (p *Planner) checkOperators(ctx context.Context) (obstacles []string) {
	quorum, err := p.monitor.FetchMargins(ctx) // With a report, an error can concern only other nodes' clusters.
	if len(quorum.Operators) == 0 {
		return []string{fmt.Sprintf("the operators' margins are unknown: %v", err)}
	}
	own := &quorum.Operators[len(quorum.Operators)-1]
	if own.Error != "" {
		return []string{"this node's clusters are unknown: " + own.Error}
	}
	var withoutQuorum []*inspect.Cluster
	for index := range quorum.Clusters {
		cluster := &quorum.Clusters[index]
		if cluster.Margin < 0 && cluster.State != inspect.ClusterIdle && slices.Contains(cluster.Operators, own.URL) {
			withoutQuorum = append(withoutQuorum, cluster)
		}
	}
	if len(withoutQuorum) == 0 {
		return nil
	}
	example := withoutQuorum[0]
	obstacle := fmt.Sprintf("%d clusters would have no known quorum, such as %q with %d of the %d operators that it needs",
		len(withoutQuorum), example.ID, len(example.Available), quorum.Threshold)
	others := slices.DeleteFunc(quorum.Operators, func(operator inspect.Operator) bool {
		_, isOwn := p.ownURLs.Load(operator.URL)
		return isOwn
	})
	if exclusions := describeExcludedOperators(others, example); len(exclusions) > maxExcludedOperatorCount {
		obstacle += fmt.Sprintf(" (%s, and %d more)", strings.Join(exclusions[:maxExcludedOperatorCount], ", "),
			len(exclusions)-maxExcludedOperatorCount)
	} else if len(exclusions) > 0 {
		obstacle += " (" + strings.Join(exclusions, ", ") + ")"
	}
	return []string{obstacle}
}

// describeExcludedOperators says why operators do not count for cluster. One that is down cannot say whether it is a
// member.
func describeExcludedOperators(operators []inspect.Operator, cluster *inspect.Cluster) (exclusions []string) {
	var hidden []string // They come last, because most of them are no members.
	for _, operator := range operators {
		cause := "is not ready"
		switch {
		case operator.Error != "":
			cause = "is unreadable: " + operator.Error
		case operator.TokenClusterCount > 0 && !slices.Contains(cluster.Operators, operator.URL):
			hidden = append(hidden, operator.URL+" has a token that is limited to other clusters")
			continue
		case !slices.Contains(cluster.Operators, operator.URL), slices.Contains(cluster.Available, operator.URL):
			continue
		case operator.IsStopping:
			cause = "is about to stop"
		case slices.Contains(cluster.Dissenting, operator.URL):
			cause = "is on another root"
		case slices.Contains(cluster.WithoutSigner, operator.URL):
			cause = "has no signer"
		}
		exclusions = append(exclusions, operator.URL+" "+cause)
	}
	return append(exclusions, hidden...)
}

// checkReplicas returns why the gateway can lose its quorum without this replica.
func (p *Planner) checkReplicas(ctx context.Context) (obstacles []string) {
	status, err := p.Gateway.GetStatus(ctx)
	if err != nil {
		return []string{"the gateway is unreadable: " + err.Error()}
	}
	if !slices.ContainsFunc(status.Replicas, func(r duty.ReplicaStatus) bool { return r.ID == p.identity }) {
		return []string{fmt.Sprintf("--gateway has %d replicas, and none has this node's replica ID %s",
			len(status.Replicas), p.identity)}
	}
	var exclusions []string
	votingCount := 0
	for _, replica := range status.Replicas {
		switch {
		case replica.ID == p.identity:
		case p.announcements.isStoppingFirst(&status, replica.ID):
			exclusions = append(exclusions, replica.URL+" is about to stop")
		case replica.State != duty.ReplicaVoting:
			exclusions = append(exclusions, fmt.Sprintf("%s is %s", replica.URL, replica.State))
		default:
			votingCount++
		}
	}
	if votingCount >= replicas.QuorumSize {
		return nil
	}
	return []string{fmt.Sprintf("the gateway would have %d of the %d replicas that it needs (%s)",
		votingCount, replicas.QuorumSize, strings.Join(exclusions, ", "))}
}
