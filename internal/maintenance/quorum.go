package maintenance

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/internal/replicas"
)

// maxExcludedOperatorCount bounds the operators that an obstacle names.
const maxExcludedOperatorCount = 4

// quorumObstacles says why the other operators or replicas cannot cover a stop.
type quorumObstacles struct {
	source QuorumCheck
	// present applies to every stop. later applies to one that lasts until nextEpochStart.
	present, later []string
	nextEpochStart time.Time
}

func (o *quorumObstacles) applyToPlan(plan *Plan) {
	plan.QuorumCheck = o.source
	if len(o.present) > 0 || plan.Window == nil {
		plan.addObstacles(o.present...)
	} else if !getLater(plan.Window.RunningBy.Add(recoveryTime), plan.Window.ResumesAt).Before(o.nextEpochStart) {
		plan.addObstacles(o.later...)
	}
}

// lacksNextEpoch is the cause for which an operator or a replica does not count in quorumObstacles.later.
const lacksNextEpoch = "does not have the next epoch's duties yet, or has them under another root"

// checkOperators returns why a cluster of this node, which is the monitor's last target, can lose its quorum.
func (p *Planner) checkOperators(ctx context.Context) quorumObstacles {
	obstacles := quorumObstacles{source: CheckedOperators}
	quorum, err := p.monitor.FetchMargins(ctx) // With a report, an error can concern only other nodes' clusters.
	if len(quorum.Operators) == 0 {
		obstacles.present = []string{fmt.Sprintf("the operators' margins are unknown: %v", err)}
	} else if own := &quorum.Operators[len(quorum.Operators)-1]; own.Error != "" {
		obstacles.present = []string{"this node's clusters are unknown: " + own.Error}
	} else {
		lacking := map[string]bool{}
		for _, operator := range quorum.Operators {
			lacking[operator.URL] = operator.LacksNextEpoch && !operator.IsStopping && len(operator.ReadyTypes) > 0
		}
		obstacles.present = p.describeLostQuorums(&quorum, nil)
		obstacles.later = p.describeLostQuorums(&quorum, lacking)
		obstacles.nextEpochStart = quorum.NextEpochStart
	}
	return obstacles
}

// describeLostQuorums does not count the operators whose URL is true in lacking.
func (p *Planner) describeLostQuorums(quorum *inspect.Quorum, lacking map[string]bool) []string {
	ownURL := quorum.Operators[len(quorum.Operators)-1].URL
	var withoutQuorum []*inspect.Cluster
	for index := range quorum.Clusters {
		cluster := &quorum.Clusters[index]
		if cluster.State == inspect.ClusterIdle || !slices.Contains(cluster.Operators, ownURL) {
			continue
		}
		margin := cluster.Margin
		for _, url := range cluster.Operators { // Available is that of one validator, and another can have other holders.
			if lacking[url] {
				margin--
			}
		}
		if margin < 0 {
			withoutQuorum = append(withoutQuorum, cluster)
		}
	}
	if len(withoutQuorum) == 0 {
		return nil
	}
	example := withoutQuorum[0]
	available := slices.DeleteFunc(slices.Clone(example.Available), func(url string) bool { return lacking[url] })
	obstacle := fmt.Sprintf("%d clusters would have no known quorum, such as %q with %d of the %d operators that it needs",
		len(withoutQuorum), example.ID, len(available), quorum.Threshold)
	others := slices.DeleteFunc(slices.Clone(quorum.Operators), func(operator inspect.Operator) bool {
		_, isOwn := p.ownURLs.Load(operator.URL)
		return isOwn
	})
	exclusions := describeExcludedOperators(others, example, lacking)
	if len(exclusions) > maxExcludedOperatorCount {
		obstacle += fmt.Sprintf(" (%s, and %d more)", strings.Join(exclusions[:maxExcludedOperatorCount], ", "),
			len(exclusions)-maxExcludedOperatorCount)
	} else if len(exclusions) > 0 {
		obstacle += " (" + strings.Join(exclusions, ", ") + ")"
	}
	return []string{obstacle}
}

// describeExcludedOperators says why operators do not count for cluster. One that is down cannot say whether it is a
// member.
func describeExcludedOperators(
	operators []inspect.Operator, cluster *inspect.Cluster, lacking map[string]bool,
) (exclusions []string) {
	var hidden []string // They come last, because most of them are no members.
	for _, operator := range operators {
		cause := "is not ready"
		switch {
		case operator.Error != "":
			cause = "is unreadable: " + operator.Error
		case operator.TokenClusterCount > 0 && !slices.Contains(cluster.Operators, operator.URL):
			hidden = append(hidden, operator.URL+" has a token that is limited to other clusters")
			continue
		case lacking[operator.URL] && slices.Contains(cluster.Operators, operator.URL):
			cause = lacksNextEpoch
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
func (p *Planner) checkReplicas(ctx context.Context) quorumObstacles {
	obstacles := quorumObstacles{source: CheckedReplicas}
	status, err := p.Gateway.GetStatus(ctx)
	switch {
	case err != nil:
		obstacles.present = []string{"the gateway is unreadable: " + err.Error()}
	case !slices.ContainsFunc(status.Replicas, func(r duty.ReplicaStatus) bool { return r.ID == p.identity }):
		obstacles.present = []string{fmt.Sprintf("--gateway has %d replicas, and none has this node's replica ID %s",
			len(status.Replicas), p.identity)}
	default:
		obstacles.present = p.describeLostSpares(&status, false)
		obstacles.later = p.describeLostSpares(&status, true)
		if status.Chain != nil {
			obstacles.nextEpochStart = status.Chain.EpochStart(status.Epoch + 1)
		}
	}
	return obstacles
}

func (p *Planner) describeLostSpares(status *duty.NodeStatus, needsNextEpoch bool) []string {
	var exclusions []string
	votingCount := 0
	for _, replica := range status.Replicas {
		switch {
		case replica.ID == p.identity:
		case p.announcements.isStoppingFirst(slices.Concat(status.ListAnnouncements(), replica.Announcements), replica.ID):
			exclusions = append(exclusions, replica.URL+" is about to stop")
		case replica.State != duty.ReplicaVoting:
			exclusions = append(exclusions, fmt.Sprintf("%s is %s", replica.URL, replica.State))
		case needsNextEpoch && replica.LacksNextEpoch:
			exclusions = append(exclusions, replica.URL+" "+lacksNextEpoch)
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
