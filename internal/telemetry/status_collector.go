package telemetry

import (
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/duty"
)

// statusCollector derives gauges from one duty.NodeStatus per scrape.
type statusCollector struct {
	getStatus func() duty.NodeStatus
	gauges    []statusGauge
}

type statusGauge struct {
	descriptor *prometheus.Desc
	valueType  prometheus.ValueType
	collect    func(*duty.NodeStatus, emitFunc)
}

// emitFunc reports one sample of a gauge.
type emitFunc func(value float64, labelValues ...string)

func newStatusCollector(getStatus func() duty.NodeStatus) *statusCollector {
	c := &statusCollector{getStatus: getStatus}
	c.addNodeGauges()
	c.addStoreGauges()
	c.addDutyGauges()
	c.addClockGauges()
	c.addTimeSourceGauges()
	c.addUpstreamGauges()
	return c
}

func (c *statusCollector) addNodeGauges() {
	c.addGauge("dutyd_ready", "1 if the node can fire all of its duties.",
		func(s *duty.NodeStatus) float64 { return convertBoolToGauge(s.Ready) })
	c.addGaugeVector("dutyd_warning", "1 while the status has a warning of this kind.",
		func(s *duty.NodeStatus, emit emitFunc) {
			for _, kind := range warningKinds {
				emit(convertBoolToGauge(len(listWarningMessages(s, kind)) > 0), string(kind))
			}
		}, "kind")
	c.addGauge("dutyd_slot", "Slot in progress.",
		func(s *duty.NodeStatus) float64 { return float64(s.Slot) })
	c.addGauge("dutyd_epoch_progress_ratio", "Fraction of the current epoch's slots that have ended.", getEpochProgress)
	c.addGauge("dutyd_fault_injection", "1 while a fault file is in use.",
		func(s *duty.NodeStatus) float64 { return convertBoolToGauge(s.FaultInjection) })
	c.addGauge("dutyd_subscribers",
		"Open subscriptions of signers and gateways. Monitors and commands, whose names start with `dutyd `, do not count.",
		countDutySubscribers)
	c.addGauge("dutyd_subscriber_max_lag_slots",
		"Lag of the slowest subscriber. One that requests only past slots has none.", getMaxSubscriberLag)
}

func (c *statusCollector) addStoreGauges() {
	c.addGauge("dutyd_store_size_bytes", "Size of the durable records.",
		func(s *duty.NodeStatus) float64 { return float64(s.Store.SizeBytes) })
	c.addGauge("dutyd_store_free_bytes", "Free space of the data directory's file system.",
		func(s *duty.NodeStatus) float64 { return float64(s.Store.FreeBytes) })
	c.addGauge("dutyd_store_marker_on_disk", "1 if the runtime directory is not on tmpfs.",
		func(s *duty.NodeStatus) float64 { return convertBoolToGauge(s.Store.IsMarkerOnDisk) })
	c.addGauge("dutyd_store_failing", "1 while writes fail or a sync is stalled.",
		func(s *duty.NodeStatus) float64 { return convertBoolToGauge(s.Store.Error != "") })
	c.addGauge("dutyd_store_fenced", "1 while duties that an earlier process could have fired are fenced.",
		func(s *duty.NodeStatus) float64 { return convertBoolToGauge(!s.Store.FencedUntil.IsZero()) })
}

func (c *statusCollector) addDutyGauges() {
	c.addGaugeVector("dutyd_validators", "Listed validators, by state on the chain.",
		func(s *duty.NodeStatus, emit emitFunc) {
			emit(float64(s.Validators.Active), "active")
			emit(float64(s.Validators.Pending), "pending")
			emit(float64(s.Validators.Exited), "exited")
			emit(float64(s.Validators.Unknown), "unknown")
		}, "state")
	c.addGaugeVector("dutyd_epoch_resolved",
		"1 if queries for the type and epoch are answered. Absent while the chain has not determined the duties.",
		collectResolvedEpochs, "type", "epoch")
	c.addRootGauge("dutyd_dependent_root_info",
		"Always 1. The labels hold the root under which the current epoch's attestations fire.", duty.Attester)
	c.addRootGauge("dutyd_proposer_root_info",
		"Always 1. The labels hold the root of the current epoch's proposals, which is an epoch newer before Fulu.",
		duty.Proposer)
	c.addGaugeVector("dutyd_duty_type_ready",
		"1 if the node can fire the type's duties, apart from those of fenced additions.",
		func(s *duty.NodeStatus, emit emitFunc) {
			for dutyType := range duty.TypeCount {
				emit(convertBoolToGauge(slices.Contains(s.ReadyTypes, dutyType)), dutyType.String())
			}
		}, "type")
	c.addGaugeVector("dutyd_duty_type_disabled", "1 if the type's offset and max-drift leave it no firing window.",
		func(s *duty.NodeStatus, emit emitFunc) {
			for dutyType := range duty.TypeCount {
				emit(convertBoolToGauge(slices.Contains(s.DisabledTypes, dutyType)), dutyType.String())
			}
		}, "type")
}

func (c *statusCollector) addRootGauge(name, help string, dutyType duty.Type) {
	c.addGaugeVector(name, help, func(s *duty.NodeStatus, emit emitFunc) {
		for _, set := range s.Epochs {
			if set.Type == dutyType && set.Epoch == s.Epoch && !set.DependentRoot.IsZero() {
				emit(1, fmt.Sprint(set.Epoch), set.DependentRoot.String())
			}
		}
	}, "epoch_number", "root")
}

func (c *statusCollector) addClockGauges() {
	c.addGauge("dutyd_clock_offset_seconds", "Estimate of true time minus the wall clock.",
		func(s *duty.NodeStatus) float64 { return s.Clock.OffsetSeconds })
	c.addGauge("dutyd_clock_uncertainty_seconds", "Largest possible error of the estimate of true time.",
		func(s *duty.NodeStatus) float64 { return s.Clock.UncertaintySeconds })
	c.addGauge("dutyd_clock_margin_seconds", "Time that a proposal waits after the start of its slot.",
		func(s *duty.NodeStatus) float64 { return s.Clock.MarginSeconds })
	c.addGauge("dutyd_clock_confirmed", "1 while a clock is in use. Nothing fires otherwise.",
		func(s *duty.NodeStatus) float64 { return convertBoolToGauge(s.Clock.Confirmed) })
	c.addGauge("dutyd_clock_problem", "1 while the status reports a clock fault.",
		func(s *duty.NodeStatus) float64 { return convertBoolToGauge(s.Clock.Problem != "") })
	c.addGauge("dutyd_clock_synchronized", "1 if a majority of the time sources narrows the clock interval.",
		func(s *duty.NodeStatus) float64 { return convertBoolToGauge(s.Clock.Synchronized) })
}

func (c *statusCollector) addTimeSourceGauges() {
	states := []duty.TimeSourceState{
		duty.TimeSourcePending, duty.TimeSourceSelected, duty.TimeSourceRejected, duty.TimeSourceUnavailable,
	}
	c.addGaugeVector("dutyd_time_source_state", "1 for the time source's current state, 0 for the others.",
		func(s *duty.NodeStatus, emit emitFunc) {
			for _, source := range s.Clock.Sources {
				for _, state := range states {
					emit(convertBoolToGauge(source.State == state), source.Name, string(state))
				}
			}
		}, "source", "state")
	c.addGaugeVector("dutyd_time_source_offset_seconds",
		"The source's time minus the wall clock. Absent without a measurement.", func(s *duty.NodeStatus, emit emitFunc) {
			for _, source := range s.Clock.Sources {
				if source.State == duty.TimeSourceSelected || source.State == duty.TimeSourceRejected {
					emit(source.OffsetSeconds, source.Name)
				}
			}
		}, "source")
}

func (c *statusCollector) addUpstreamGauges() {
	states := []duty.UpstreamState{
		duty.UpstreamVoting, duty.UpstreamConnecting, duty.UpstreamUnreachable, duty.UpstreamSlow, duty.UpstreamSyncing,
		duty.UpstreamOtherChain, duty.UpstreamFrozen,
	}
	c.addGaugeVector("dutyd_upstream_state", "1 for the upstream's current state, 0 for the others.",
		func(s *duty.NodeStatus, emit emitFunc) {
			for _, upstream := range s.Upstreams {
				for _, state := range states {
					emit(convertBoolToGauge(upstream.State == state), upstream.Name, string(state))
				}
			}
		}, "upstream", "state")
	c.addGaugeVector("dutyd_upstream_stream_open", "1 while the upstream's event stream is open.",
		func(s *duty.NodeStatus, emit emitFunc) {
			for _, upstream := range s.Upstreams {
				emit(convertBoolToGauge(upstream.StreamOpen), upstream.Name)
			}
		}, "upstream")
	c.addGaugeVector("dutyd_upstream_head_slot", "Slot of the upstream's head block.",
		func(s *duty.NodeStatus, emit emitFunc) {
			for _, upstream := range s.Upstreams {
				emit(float64(upstream.HeadSlot), upstream.Name)
			}
		}, "upstream")
}

func (c *statusCollector) addGauge(name, help string, getValue func(*duty.NodeStatus) float64) {
	c.addGaugeVector(name, help, func(status *duty.NodeStatus, emit emitFunc) { emit(getValue(status)) })
}

func (c *statusCollector) addGaugeVector(
	name, help string, collect func(*duty.NodeStatus, emitFunc), labels ...string,
) {
	c.gauges = append(c.gauges, statusGauge{prometheus.NewDesc(name, help, labels, nil), prometheus.GaugeValue, collect})
}

// Describe implements prometheus.Collector.
func (c *statusCollector) Describe(descriptors chan<- *prometheus.Desc) {
	for _, gauge := range c.gauges {
		descriptors <- gauge.descriptor
	}
}

// Collect implements prometheus.Collector.
func (c *statusCollector) Collect(samples chan<- prometheus.Metric) {
	status := c.getStatus()
	for _, gauge := range c.gauges {
		gauge.collect(&status, func(value float64, labelValues ...string) {
			sample, err := prometheus.NewConstMetric(gauge.descriptor, gauge.valueType, value, labelValues...)
			if err != nil {
				sample = prometheus.NewInvalidMetric(gauge.descriptor, err)
			}
			samples <- sample
		})
	}
}

func collectResolvedEpochs(status *duty.NodeStatus, emit emitFunc) {
	for _, epoch := range status.Epochs {
		if epoch.Reason == duty.ReasonBeyondLookahead {
			continue
		}
		switch epoch.Epoch {
		case status.Epoch:
			emit(convertBoolToGauge(epoch.Resolved), epoch.Type.String(), "current")
		case status.Epoch + 1:
			emit(convertBoolToGauge(epoch.Resolved), epoch.Type.String(), "next")
		}
	}
}

func getEpochProgress(status *duty.NodeStatus) float64 {
	if status.Chain == nil {
		return 0
	}
	return float64(uint64(status.Slot)%status.Chain.SlotsPerEpoch) / float64(status.Chain.SlotsPerEpoch)
}

func getMaxSubscriberLag(status *duty.NodeStatus) float64 {
	var lag uint64
	for _, subscriber := range status.Subscribers {
		lag = max(lag, subscriber.LagSlots)
	}
	return float64(lag)
}

func convertBoolToGauge(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func countDutySubscribers(status *duty.NodeStatus) (count float64) {
	for _, subscriber := range status.Subscribers {
		if !duty.IsObserver(subscriber.Name) {
			count++
		}
	}
	return count
}
