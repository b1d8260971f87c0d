package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	maxValidatorCount = 4_000_000
	maxProcessCount   = 100_000
	maxSlotCount      = 100_000
	maxFirstSlot      = 50_000_000
	maxDuration       = 365 * 24 * time.Hour
)

func checkRange[T cmp.Ordered](key string, value, lower, upper T) error {
	if value >= lower && value <= upper {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, value, lower, upper)
}

func checkChoice[T ~string](key string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected one of %q", key, value, choices)
}

func checkCondition(condition bool, format string, arguments ...any) error {
	if condition {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}

// validate reports every invalid value. Faults are checked only against otherwise valid sections.
func (s *Scenario) validate() error {
	err := errors.Join(s.validateTiming(), s.Topology.validate(), s.validateClocks(), s.Daemon.validate(),
		s.Upstreams.validate(), s.Subscribers.validate(), s.Queries.validate())
	if err != nil {
		return err
	}
	return s.validateFaults()
}

func (s *Scenario) validateTiming() error {
	return errors.Join(
		checkRange("chain.slot_duration", s.Chain.SlotDuration, time.Second, time.Minute),
		checkCondition(s.Chain.SlotDuration%time.Second == 0,
			"chain.slot_duration is %v, expected whole seconds", s.Chain.SlotDuration),
		checkRange("chain.slots_per_epoch", s.Chain.SlotsPerEpoch, 4, 64),
		checkRange("chain.sync_committee_size", s.Chain.SyncCommitteeSize, 1, 512),
		checkRange("chain.empty_slot_probability", s.Chain.EmptySlotProbability, 0, 0.9),
		checkRange("chain.late_block_probability", s.Chain.LateBlockProbability, 0, 1),
		checkRange("first_slot", s.FirstSlot, 2, maxFirstSlot),
		checkRange("request_bound", s.RequestBound, 0, time.Hour),
		checkRange("avoidable_loss_budget", s.AvoidableLossBudget, 0, math.MaxInt),
		checkRange("slot_count", s.SlotCount, 1, maxSlotCount),
		checkRange("warmup", s.Warmup, time.Second, max(time.Second, s.GetStartTime())),
		checkCondition(s.Warmup%time.Second == 0, "warmup is %v, expected whole seconds", s.Warmup),
	)
}

func (t TopologyConfig) validate() error {
	return errors.Join(
		checkChoice("topology.layout", t.Layout, LayoutShared, LayoutPerSeat),
		checkRange("topology.validator_count", t.ValidatorCount, 1, maxValidatorCount),
		checkRange("topology.cluster_count", t.ClusterCount, 1, t.ValidatorCount),
		checkRange("topology.operator_count", t.getProcessCount(), SeatCount, min(maxProcessCount, t.ClusterCount*SeatCount)),
		checkRange("topology.membership_skew", t.MembershipSkew, 0, 3),
		checkRange("topology.cluster_size_skew", t.ClusterSizeSkew, 0, 3),
		checkCondition(t.SiteCount == 1 || t.SiteCount == SeatCount,
			"topology.site_count is %d, expected 1 or %d", t.SiteCount, SeatCount),
		checkRange("topology.machine_count", t.MachineCount, 1, t.getProcessCount()),
		checkCondition(t.MachineCount%max(1, t.SiteCount) == 0,
			"topology.machine_count is %d, expected a multiple of site_count %d", t.MachineCount, t.SiteCount),
	)
}

func (s *Scenario) validateClocks() error {
	clocks := s.Clocks
	errs := []error{
		checkRange("clocks.max_error", clocks.MaxError, 0, time.Minute),
		checkRange("clocks.max_rate_ppm", clocks.MaxRatePPM, 0, 10_000),
		checkRange("clocks.early_wakeup", clocks.EarlyWakeup, 0, time.Second),
		checkRange("clocks.early_wakeup_probability", clocks.EarlyWakeupProbability, 0, 1),
		checkRange("the length of clocks.operator_errors", len(clocks.OperatorErrors), 0, s.Topology.getProcessCount()),
		checkRange("the length of upstreams.nodes", len(s.Upstreams.Nodes), 0, s.Upstreams.Count),
		checkRange("the length of time_servers", len(s.TimeServers), 0, 16),
	}
	for index, clockError := range clocks.OperatorErrors {
		errs = append(errs, checkRange(fmt.Sprintf("clocks.operator_errors[%d]", index), clockError, -clocks.MaxError, clocks.MaxError))
	}
	for index, server := range s.TimeServers {
		key := fmt.Sprintf("time_servers[%d]", index)
		errs = append(errs,
			checkRange(key+".error", server.Error, -maxDuration, maxDuration),
			checkRange(key+".request_delay", server.RequestDelay, 0, time.Minute),
			checkRange(key+".response_delay", server.ResponseDelay, 0, time.Minute),
			checkRange(key+".loss_probability", server.LossProbability, 0, 1))
	}
	return errors.Join(errs...)
}

func (c DaemonConfig) validate() error {
	return errors.Join(
		checkRange("daemon.max_drift", c.MaxDrift, time.Millisecond, time.Minute),
		checkRange("daemon.retention", c.Retention, time.Second, maxDuration),
		checkRange("daemon.commit_lead", c.CommitLead, 0, time.Minute),
		checkRange("daemon.max_procs", c.MaxProcs, 1, 1024),
	)
}

func (c UpstreamConfig) validate() error {
	return errors.Join(
		checkRange("upstreams.count", c.Count, 1, 1000),
		checkRange("upstreams.per_operator", c.PerOperator, 1, c.Count),
		checkCondition(!slices.ContainsFunc(c.Lists, func(list []int) bool {
			return len(list) == 0 || slices.Min(list) < 0 || slices.Max(list) >= c.Count || len(slices.Compact(slices.Sorted(slices.Values(list)))) < len(list)
		}), "upstreams.lists is %v, expected nonempty lists of distinct indices below upstreams.count %d", c.Lists, c.Count),
		checkRange("upstreams.latency_p50", c.LatencyP50, 0, time.Minute),
		checkRange("upstreams.latency_p99", c.LatencyP99, c.LatencyP50, time.Minute),
		checkCondition(c.LatencyP50 > 0 || c.LatencyP99 == 0,
			"upstreams.latency_p50 is 0s, expected a positive value with latency_p99 %v", c.LatencyP99),
		checkRange("upstreams.capacity", c.Capacity, 0, 1_000_000),
	)
}

func (c SubscriberConfig) validate() error {
	var errs []error
	for index, group := range c.Groups {
		key := fmt.Sprintf("subscribers.groups[%d]", index)
		isPeriodic := group.Behavior == BehaviorStalling || group.Behavior == BehaviorReconnecting || group.Behavior == BehaviorPerCluster && group.Period+group.Delay != 0
		errs = append(errs,
			checkChoice(key+".behavior", group.Behavior,
				BehaviorNormal, BehaviorSlow, BehaviorStalling, BehaviorReconnecting, BehaviorPerCluster),
			checkRange(key+".count", group.Count, 1, 100_000),
			checkRange(key+".period", group.Period, 0, maxDuration),
			checkRange(key+".delay", group.Delay, 0, maxDuration),
			checkPresence(key+".period", group.Period != 0, isPeriodic, group.Behavior),
			checkPresence(key+".delay", group.Delay != 0, isPeriodic || group.Behavior == BehaviorSlow, group.Behavior))
	}
	return errors.Join(errs...)
}

func (c QueryConfig) validate() error {
	return errors.Join(
		checkRange("queries.rate", c.Rate, 0, 1_000_000),
		checkRange("queries.key_skew", c.KeySkew, 0, 3),
		checkRange("queries.cluster_fraction", c.ClusterFraction, 0, 1),
		checkRange("queries.slot_fraction", c.SlotFraction, 0, 1),
	)
}

// checkPresence verifies that key is set exactly when variant uses it.
func checkPresence[T ~string](key string, isSet, isRequired bool, variant T) error {
	if isRequired {
		return checkCondition(isSet, "%s is required for %q", key, variant)
	}
	return checkCondition(!isSet, "%s does not apply to %q", key, variant)
}
