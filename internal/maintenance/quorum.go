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

// maxAbsenceCount bounds the operators that an obstacle names.
const maxAbsenceCount = 4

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
	var endangered []*inspect.Cluster
	for index := range quorum.Clusters {
		cluster := &quorum.Clusters[index]
		if cluster.Margin < 0 && cluster.State != inspect.ClusterIdle && slices.Contains(cluster.Operators, own.URL) {
			endangered = append(endangered, cluster)
		}
	}
	if len(endangered) == 0 {
		return nil
	}
	example := endangered[0]
	obstacle := fmt.Sprintf("%d clusters would have no known quorum, such as %q with %d of the %d operators that it needs",
		len(endangered), example.ID, len(example.Available), quorum.Threshold)
	others := slices.DeleteFunc(quorum.Operators, func(operator inspect.Operator) bool {
		_, isOwn := p.ownURLs.Load(operator.URL)
		return isOwn
	})
	if absences := describeAbsences(others, example); len(absences) > maxAbsenceCount {
		obstacle += fmt.Sprintf(" (%s, and %d more)", strings.Join(absences[:maxAbsenceCount], ", "),
			len(absences)-maxAbsenceCount)
	} else if len(absences) > 0 {
		obstacle += " (" + strings.Join(absences, ", ") + ")"
	}
	return []string{obstacle}
}

// describeAbsences says why operators do not count for cluster. One that is down cannot say whether it is a member.
func describeAbsences(operators []inspect.Operator, cluster *inspect.Cluster) (absences []string) {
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
		absences = append(absences, operator.URL+" "+cause)
	}
	return append(absences, hidden...)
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
	var absences []string
	votingCount := 0
	for _, replica := range status.Replicas {
		switch {
		case replica.ID == p.identity:
		case p.announcements.isStoppingFirst(&status, replica.ID):
			absences = append(absences, replica.URL+" is about to stop")
		case replica.State != duty.ReplicaVoting:
			absences = append(absences, fmt.Sprintf("%s is %s", replica.URL, replica.State))
		default:
			votingCount++
		}
	}
	if votingCount >= replicas.QuorumSize {
		return nil
	}
	return []string{fmt.Sprintf("the gateway would have %d of the %d replicas that it needs (%s)",
		votingCount, replicas.QuorumSize, strings.Join(absences, ", "))}
}
