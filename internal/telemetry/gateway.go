package telemetry

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/duty"
)

var replicaStates = []duty.ReplicaState{
	duty.ReplicaVoting, duty.ReplicaConnecting, duty.ReplicaUnreachable, duty.ReplicaNotReady, duty.ReplicaDuplicate,
	duty.ReplicaOtherChain, duty.ReplicaWrongSlot, duty.ReplicaWrongClock, duty.ReplicaConflicting,
}

// NewGateway is New for a gateway. It has gauges of the replicas in place of those of a store, a clock and upstreams,
// so that the alerts of those come only from the replicas.
func NewGateway(logger *slog.Logger, getStatus func() duty.NodeStatus) *Telemetry {
	c := &statusCollector{getStatus: getStatus}
	c.addNodeGauges()
	c.addReplicaGauges()
	t := newTelemetry(logger, c)
	for dutyType := range duty.TypeCount {
		t.metrics.missed.WithLabelValues(dutyType.String(), string(duty.ReasonNoQuorum))
	}
	return t
}

// ObserveGatewayStatus is ObserveStatus for a gateway.
func (t *Telemetry) ObserveGatewayStatus(status duty.NodeStatus) {
	for _, replica := range status.Replicas {
		level := slog.LevelWarn
		if replica.State == duty.ReplicaVoting || replica.State == duty.ReplicaConnecting {
			level = slog.LevelInfo
		}
		t.statusLogger.logChange(replica.URL, string(replica.State), level, "replica state changed",
			"replica", replica.URL, "state", replica.State, "problem", replica.Problem)
	}
	t.statusLogger.logWarnings(&status)
	t.statusLogger.logReadiness(&status)
}

func (c *statusCollector) addReplicaGauges() {
	c.addGauge("dutyd_gateway_voting_replicas", "Replicas in state voting. Duties need two, and a third is the spare.",
		func(s *duty.NodeStatus) float64 { return float64(s.CountVotingReplicas()) })
	c.addGaugeVector("dutyd_gateway_replica_state", "1 for the replica's current state, 0 for the others.",
		func(s *duty.NodeStatus, emit emitFunc) {
			for _, replica := range s.Replicas {
				for _, state := range replicaStates {
					emit(convertBoolToGauge(replica.State == state), replica.URL, string(state))
				}
			}
		}, "replica", "state")
	c.addReplicaMetric("dutyd_gateway_replica_lag_slots", prometheus.GaugeValue,
		"The gateway's slot minus that of the replica's last slot event.",
		func(r *duty.ReplicaStatus) float64 { return float64(r.LagSlots) })
	c.addReplicaMetric("dutyd_gateway_replica_vote_lag_seconds", prometheus.GaugeValue,
		"Time from the first equal vote until the replica's last vote.",
		func(r *duty.ReplicaStatus) float64 { return r.VoteLagSeconds })
	c.addReplicaMetric("dutyd_gateway_replica_votes_total", prometheus.CounterValue,
		"Duties for which the replica has voted.",
		func(r *duty.ReplicaStatus) float64 { return float64(r.VoteCount) })
	c.addReplicaMetric("dutyd_gateway_replica_disagreements_total", prometheus.CounterValue,
		"Votes of the replica that no other had cast by the slot's end.",
		func(r *duty.ReplicaStatus) float64 { return float64(r.DisagreementCount) })
	c.addReplicaMetric("dutyd_gateway_replica_absences_total", prometheus.CounterValue,
		"Duties that fired, and for which the replica had not voted by the slot's end.",
		func(r *duty.ReplicaStatus) float64 { return float64(r.AbsenceCount) })
}

func (c *statusCollector) addReplicaMetric(
	name string, valueType prometheus.ValueType, help string, getValue func(*duty.ReplicaStatus) float64,
) {
	collect := func(status *duty.NodeStatus, emit emitFunc) {
		for index := range status.Replicas {
			emit(getValue(&status.Replicas[index]), status.Replicas[index].URL)
		}
	}
	c.gauges = append(c.gauges, statusGauge{prometheus.NewDesc(name, help, []string{"replica"}, nil), valueType, collect})
}
