package plan

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

const (
	maxRandomFaultCount = 10_000
	// maxSlewDivisor is the inverse of chrony's highest slew rate, 83,333 ppm.
	maxSlewDivisor = 12
)

func (s *Scenario) validateFaults() error {
	var errs []error
	for index, config := range s.Faults {
		errs = append(errs, s.validateTimedFault(fmt.Sprintf("faults[%d]", index), config))
	}
	for index, config := range s.RandomFaults {
		errs = append(errs, s.validateRandomFaults(fmt.Sprintf("random_faults[%d]", index), config))
	}
	return errors.Join(errs...)
}

func (s *Scenario) validateTimedFault(key string, config FaultConfig) error {
	kind, traits := config.Kind, config.Kind.GetTraits()
	if err := checkChoice(key+".kind", kind, ListFaultKinds()...); err != nil {
		return err
	}
	if err := checkRange(key+".slot", config.Slot, 0, uint64(s.GetLastSlot())); err != nil {
		return err
	}
	return errors.Join(
		checkRange(key+".offset", config.Offset, 0, s.Chain.SlotDuration-1),
		checkRange(key+".duration", config.Duration, 0, maxDuration),
		checkCondition(!traits.IsInstant || config.Duration == 0, "%s.duration does not apply to %q", key, kind),
		checkCondition(kind != FaultPartition || config.External, "%s.external is required for %q", key, kind),
		checkCondition(traits.Target == TargetOperator || !config.External, "%s.external does not apply to %q", key, kind),
		validateParameterKeys(key, config),
		s.validateParameters(key, config),
		validateTrigger(key, config.Trigger, kind),
		s.validateTargets(key, config),
	)
}

func validateParameterKeys(key string, config FaultConfig) error {
	traits, values := config.Kind.GetTraits(), maps.Collect(config.listValues)
	var errs []error
	for name := range strings.FieldsSeq(traits.requiredKeys) {
		errs = append(errs, checkPresence(key+"."+name, values[name] != nil, true, config.Kind))
	}
	for name := range config.listValues {
		errs = append(errs, checkPresence(key+"."+name, true, slices.Contains(strings.Fields(traits.requiredKeys+" "+traits.optionalKeys), name), config.Kind))
	}
	return errors.Join(errs...)
}

func (s *Scenario) validateParameters(key string, config FaultConfig) error {
	errs := []error{
		checkRange(key+".step", config.Step, -maxDuration, maxDuration),
		checkRange(key+".latency", config.Latency, 0, time.Hour),
		checkRange(key+".backup_age", config.BackupAge, 0, max(0, s.GetSlotStart(duty.Slot(config.Slot))+config.Offset-s.GetLaunchTime())),
		checkRange(key+".probability", config.Probability, 0, 1),
		checkIndices(key+".validators", config.Validators, s.Topology.ValidatorCount),
	}
	if config.Kind == FaultReorg {
		errs = append(errs, checkRange(key+".depth", config.Depth, 0, max(config.Slot, 1)-1))
	}
	if config.Kind == FaultClockSlew {
		errs = append(errs, checkRange(key+".duration", config.Duration, maxSlewDivisor*config.Step.Abs(), maxDuration))
	}
	if config.Mode != "" {
		nodeFault := (&Fault{Parameters: config.Parameters}).newNodeFault()
		errs = append(errs, checkChoice(key+".mode", nodeFault.Kind, beacontest.ListFaultKinds()...))
	}
	return errors.Join(errs...)
}

func validateTrigger(key string, trigger Trigger, kind FaultKind) error {
	if trigger != "" && kind.GetTargetClass() == TargetOperator {
		return checkChoice(key+".trigger", trigger, TriggerFiring, TriggerEpochBoundary, TriggerRefetch)
	}
	return checkPresence(key+".trigger", trigger != "", false, kind)
}

func (s *Scenario) validateTargets(key string, config FaultConfig) error {
	class := config.Kind.GetTargetClass()
	groupCount := len(config.Machines) + len(config.Sites)
	if err := checkPresence(key+".targets", len(config.Targets)+groupCount > 0, class != TargetChain, config.Kind); err != nil {
		return err
	}
	return errors.Join(
		checkCondition(class == TargetOperator || groupCount == 0, "%s.machines and sites do not apply to %q", key, config.Kind),
		checkIndices(key+".targets", config.Targets, s.getTargetCount(class)),
		checkIndices(key+".machines", config.Machines, s.Topology.MachineCount),
		checkIndices(key+".sites", config.Sites, s.Topology.SiteCount),
	)
}

func checkIndices[T int | duty.ValidatorIndex](key string, indices []T, count int) error {
	for _, index := range indices {
		if index < 0 || index >= T(count) {
			return fmt.Errorf("%s contains %d, expected a non-negative index below %d", key, index, count)
		}
	}
	return nil
}

func (s *Scenario) validateRandomFaults(key string, config RandomFaultConfig) error {
	minInterval := max(100*time.Millisecond, (s.GetEndTime()-s.GetStartTime())/maxRandomFaultCount)
	errs := []error{
		checkCondition(len(config.Kinds) > 0, "%s.kinds is empty", key),
		checkRange(key+".mean_interval", config.MeanInterval, minInterval, maxDuration),
	}
	if slices.Contains(config.Kinds, FaultReorg) {
		errs = append(errs, checkCondition(len(config.Kinds) == 1, "%s.kinds is %q, expected reorg alone", key, config.Kinds))
	} else {
		errs = append(errs,
			checkRange(key+".min_duration", config.MinDuration, time.Millisecond, maxDuration),
			checkRange(key+".max_duration", config.MaxDuration, config.MinDuration, maxDuration))
	}
	for _, kind := range config.Kinds {
		errs = append(errs,
			checkChoice(key+".kinds", kind, ListFaultKinds()...),
			checkCondition(kind.isDrawable(), "%s.kinds contains %q, which needs a fixed time", key, kind),
			checkCondition(s.getTargetCount(kind.GetTargetClass()) > 0, "%s.kinds contains %q, but time_servers is empty", key, kind),
			validateTrigger(key, config.Trigger, kind))
	}
	return errors.Join(errs...)
}

func (s *Scenario) getTargetCount(class TargetClass) int {
	switch class {
	case TargetOperator:
		return s.Topology.getProcessCount()
	case TargetUpstream:
		return s.Upstreams.Count
	case TargetTimeServer:
		return len(s.TimeServers)
	default:
		return 1
	}
}
