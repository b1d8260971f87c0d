package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/bounds"
)

const (
	maxProcessCount     = 100_000
	maxRandomFaultCount = 10_000
	maxDuration         = 365 * 24 * time.Hour
	// maxSlewDivisor is the inverse of chrony's highest slew rate, 83,333 ppm.
	maxSlewDivisor = 12
)

// validate reports every invalid value of the first stage that has one. Each stage relies on the previous ones.
func (s *Scenario) validate() error {
	if err := bounds.CheckFields(*s); err != nil {
		return err
	}
	if err := s.validateSections(); err != nil {
		return err
	}
	var errs []error
	for index, config := range s.Faults {
		errs = append(errs, s.validateTimedFault(fmt.Sprintf("faults[%d].", index), config))
	}
	for index, config := range s.RandomFaults {
		errs = append(errs, s.validateRandomFaults(fmt.Sprintf("random_faults[%d].", index), config))
	}
	return errors.Join(errs...)
}

// validateSections checks the limits that no tag states: those between fields, and those that beacontest lacks.
func (s *Scenario) validateSections() error {
	chain, topology, upstreams := s.Chain, s.Topology, s.Upstreams
	errs := []error{
		bounds.CheckCondition(chain.SlotDuration%time.Second == 0 && chain.SlotDuration <= time.Minute,
			"chain.slot_duration is %v, expected whole seconds up to 1m", chain.SlotDuration),
		bounds.CheckRange("chain.slots_per_epoch", chain.SlotsPerEpoch, 4, 64),
		bounds.CheckRange("chain.sync_committee_size", chain.SyncCommitteeSize, 1, 512),
		bounds.CheckRange("chain.empty_slot_probability", chain.EmptySlotProbability, 0, 0.9),
		bounds.CheckRange("warmup", s.Warmup, time.Second, max(time.Second, s.GetStartTime())),
		bounds.CheckCondition(s.Warmup%time.Second == 0, "warmup is %v, expected whole seconds", s.Warmup),
		bounds.CheckRange("topology.cluster_count", topology.ClusterCount, 1, topology.ValidatorCount),
		bounds.CheckRange("topology.operator_count", topology.getProcessCount(), SeatCount,
			min(maxProcessCount, topology.ClusterCount*SeatCount)),
		bounds.CheckRange("topology.machine_count", topology.MachineCount, 1, topology.getProcessCount()),
		bounds.CheckCondition(topology.MachineCount%topology.SiteCount == 0,
			"topology.machine_count is %d, expected a multiple of site_count %d", topology.MachineCount, topology.SiteCount),
		bounds.CheckRange("the length of clocks.operator_errors", len(s.Clocks.OperatorErrors), 0, s.getNodeCount()),
		bounds.CheckRange("the length of time_servers", len(s.TimeServers), 0, 16),
		bounds.CheckRange("the length of upstreams.nodes", len(upstreams.Nodes), 0, upstreams.Count),
		bounds.CheckRange("upstreams.per_operator", upstreams.PerOperator, 1, upstreams.Count),
		bounds.CheckRange("upstreams.latency_p99", upstreams.LatencyP99, upstreams.LatencyP50, time.Minute),
		bounds.CheckCondition(upstreams.LatencyP50 > 0 || upstreams.LatencyP99 == 0,
			"upstreams.latency_p50 is 0s, expected a positive value with latency_p99 %v", upstreams.LatencyP99),
	}
	for _, list := range upstreams.Lists {
		errs = append(errs, checkIndices("upstreams.lists", list, upstreams.Count),
			bounds.CheckCondition(len(slices.Compact(slices.Sorted(slices.Values(list)))) == max(len(list), 1),
				"upstreams.lists contains %v, expected one or more distinct indices", list))
	}
	for index, clockError := range s.Clocks.OperatorErrors {
		errs = append(errs,
			bounds.CheckRange(fmt.Sprintf("clocks.operator_errors[%d]", index), clockError, -s.Clocks.MaxError,
				s.Clocks.MaxError))
	}
	errs = append(errs, validateSubscriberGroups("subscribers.groups", s.Subscribers.Groups), s.validateReplicas())
	return errors.Join(errs...)
}

func validateSubscriberGroups(listKey string, groups []SubscriberGroup) error {
	var errs []error
	for index, group := range groups {
		key := fmt.Sprintf("%s[%d].", listKey, index)
		isPeriodicPerCluster := group.Behavior == BehaviorPerCluster && group.Period+group.Delay != 0
		isPeriodic := group.Behavior == BehaviorStalling || group.Behavior == BehaviorReconnecting || isPeriodicPerCluster
		errs = append(errs, checkPresence(key+"period", group.Period != 0, isPeriodic, group.Behavior),
			checkPresence(key+"delay", group.Delay != 0, isPeriodic || group.Behavior == BehaviorSlow, group.Behavior))
	}
	return errors.Join(errs...)
}

func (s *Scenario) validateTimedFault(key string, config FaultConfig) error {
	kind, traits := config.Kind, config.Kind.GetTraits()
	err := cmp.Or(bounds.CheckChoice(key+"kind", kind, ListFaultKinds()...),
		bounds.CheckRange(key+"slot", config.Slot, 0, uint64(s.GetLastSlot())))
	if err != nil {
		return err
	}
	errs := []error{
		bounds.CheckRange(key+"offset", config.Offset, 0, s.Chain.SlotDuration-1),
		bounds.CheckRange(key+"backup_age", config.BackupAge, 0,
			max(0, s.GetSlotStart(duty.Slot(config.Slot))+config.Offset-s.GetLaunchTime())),
		bounds.CheckCondition(!traits.IsInstant || config.Duration == 0, "%sduration does not apply to %q", key, kind),
		bounds.CheckCondition(kind != FaultPartition || config.External, "%sexternal is required for %q", key, kind),
		bounds.CheckCondition(traits.Target == TargetOperator ||
			!config.External && len(config.Machines)+len(config.Sites) == 0,
			"%sexternal, machines and sites do not apply to %q", key, kind),
		s.validateKind(key, kind, config.Trigger),
		checkPresence(key+"targets", len(config.Targets)+len(config.Machines)+len(config.Sites) > 0,
			traits.Target != TargetChain, kind),
		checkIndices(key+"targets", config.Targets, s.getTargetCount(traits.Target)),
		checkIndices(key+"machines", config.Machines, s.Topology.MachineCount),
		checkIndices(key+"sites", config.Sites, s.Topology.SiteCount),
		checkIndices(key+"validators", config.Validators, s.Topology.ValidatorCount),
	}
	values := maps.Collect(config.listValues)
	for _, name := range slices.AppendSeq(strings.Fields(traits.requiredKeys), maps.Keys(values)) {
		if !slices.Contains(strings.Fields(traits.optionalKeys), name) {
			errs = append(errs,
				checkPresence(key+name, values[name] != nil, slices.Contains(strings.Fields(traits.requiredKeys), name), kind))
		}
	}
	switch kind {
	case FaultReorg:
		errs = append(errs, bounds.CheckRange(key+"depth", config.Depth, 0, max(config.Slot, 1)-1))
	case FaultClockSlew:
		errs = append(errs, bounds.CheckRange(key+"duration", config.Duration, maxSlewDivisor*config.Step.Abs(), maxDuration))
	case FaultUpstream:
		errs = append(errs,
			bounds.CheckChoice(key+"mode", (&Fault{Parameters: config.Parameters}).newNodeFault().Kind,
				beacontest.ListFaultKinds()...))
	}
	return errors.Join(errs...)
}

func (s *Scenario) validateRandomFaults(key string, config RandomFaultConfig) error {
	minInterval := max(100*time.Millisecond, (s.GetEndTime()-s.GetStartTime())/maxRandomFaultCount)
	errs := []error{
		bounds.CheckCondition(len(config.Kinds) > 0, "%skinds is empty", key),
		bounds.CheckRange(key+"mean_interval", config.MeanInterval, minInterval, maxDuration),
	}
	if slices.Contains(config.Kinds, FaultReorg) {
		errs = append(errs,
			bounds.CheckCondition(len(config.Kinds) == 1, "%skinds is %q, expected reorg alone", key, config.Kinds))
	} else {
		errs = append(errs, bounds.CheckRange(key+"min_duration", config.MinDuration, time.Millisecond, maxDuration),
			bounds.CheckRange(key+"max_duration", config.MaxDuration, config.MinDuration, maxDuration))
	}
	for _, kind := range config.Kinds {
		errs = append(errs, bounds.CheckChoice(key+"kinds", kind, ListFaultKinds()...),
			bounds.CheckCondition(kind.isDrawable(), "%skinds contains %q, which needs a fixed time", key, kind),
			bounds.CheckCondition(kind.GetTargetClass() != TargetTimeServer || len(s.TimeServers) > 0,
				"%skinds contains %q, but time_servers is empty", key, kind),
			s.validateKind(key, kind, config.Trigger))
	}
	return errors.Join(errs...)
}

// validateKind checks what a timed and a random fault have in common.
func (s *Scenario) validateKind(key string, kind FaultKind, trigger Trigger) error {
	return errors.Join(
		bounds.CheckCondition(kind.GetTargetClass().hasClock() || trigger == "",
			"%strigger does not apply to %q", key, kind),
		bounds.CheckCondition(s.Replicas.Enabled || !kind.NeedsReplicas(),
			"%skind %q requires replicas.enabled", key, kind))
}

// checkPresence verifies that key is set exactly when variant uses it.
func checkPresence[T ~string](key string, isSet, isRequired bool, variant T) error {
	if isRequired {
		return bounds.CheckCondition(isSet, "%s is required for %q", key, variant)
	}
	return bounds.CheckCondition(!isSet, "%s does not apply to %q", key, variant)
}

func checkIndices[T int | duty.ValidatorIndex](key string, indices []T, count int) error {
	for _, index := range indices {
		if index < 0 || index >= T(count) {
			return fmt.Errorf("%s contains %d, expected a non-negative index below %d", key, index, count)
		}
	}
	return nil
}

func (s *Scenario) getTargetCount(class TargetClass) int {
	return map[TargetClass]int{
		TargetOperator: s.getNodeCount(), TargetUpstream: s.Upstreams.Count, TargetTimeServer: len(s.TimeServers),
		TargetChain: 1, TargetLink: ReplicaCount, TargetGateway: 1,
	}[class]
}
