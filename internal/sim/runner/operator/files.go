package operator

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"bifrost.internal/dutyd/internal/sim/plan"
)

// dataDirectoryName is the prefix of the data directories in an operator's state directory.
const dataDirectoryName = "data"

func (s *Supervisor) getStatePath(name string) string {
	return filepath.Join(s.shard.StateDirectory, s.operator.Name, name)
}

// host selects the data directory and the runtime directory of a daemon. It is the suffix of their names.
type host string

const primaryHost host = ""

func (s *Supervisor) getDataDirectory(h host) string {
	return s.getStatePath(dataDirectoryName + string(h))
}

func (s *Supervisor) getRuntimeDirectory(h host) string {
	return filepath.Join(s.shard.RuntimeDirectory, s.operator.Name+string(h))
}

func (s *Supervisor) getBackupPath(faultIndex int) string {
	return s.getStatePath(fmt.Sprintf("backup-%d", faultIndex))
}

// PrepareFiles writes the validator file. If isFirstStart, Run begins with `dutyd init`. A restarted shard must not
// declare a first start: on an empty disk that would hide the lost history.
func (s *Supervisor) PrepareFiles(isFirstStart bool) error {
	if err := os.MkdirAll(s.getStatePath(""), 0o755); err != nil {
		return err
	}
	s.isFirstStart = isFirstStart && !s.shard.IsGateway() // A gateway has no store.
	_, err := s.writeValidatorFile()
	return err
}

// initStore runs at the launch time, because the daemon counts the time from `dutyd init` to its start as a downtime.
func (s *Supervisor) initStore() error {
	if !s.isFirstStart {
		return nil
	}
	command := s.shard.Processes.NewCommand(s.shard.PreviousDaemonPath, "init", "--data-dir",
		s.getDataDirectory(primaryHost), "--runtime-dir", s.getRuntimeDirectory(primaryHost))
	command.Env = s.buildEnvironment()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: dutyd init: %w: %s", s.operator.Name, err, output)
	}
	return nil
}

// inputFile is a file that the daemon reads at its start and at a signal.
type inputFile struct {
	path string
	// version identifies the content. It is empty before the first write.
	version string
}

// replaceContent replaces the file atomically, unless it has that version. Only then does it call buildContent.
func (f *inputFile) replaceContent(version string, buildContent func() []byte) (isChanged bool, err error) {
	if f.version == version {
		return false, nil
	}
	if err := os.WriteFile(f.path+".new", buildContent(), 0o644); err != nil {
		return false, err
	}
	f.version = version
	return true, os.Rename(f.path+".new", f.path)
}

// writeValidatorFile formats the list only if it has changed, because 400,000 lines would delay every other fault.
func (s *Supervisor) writeValidatorFile() (isChanged bool, err error) {
	removed := s.activeFaults.ListRemovedValidators()
	return s.validatorFile.replaceContent(fmt.Sprint(removed), func() (content []byte) {
		for _, validator := range s.shard.Plan.ListValidators(s.index, removed) {
			content = fmt.Appendf(content, "%d,%s\n", validator.Index, validator.Cluster)
		}
		return content
	})
}

// faultFileFlags holds the key of dutyd's fault file that is true during each kind.
var faultFileFlags = map[plan.FaultKind]string{
	plan.FaultStalledDisk: "sync_stalled", plan.FaultFullDisk: "disk_full", plan.FaultReadError: "read_error",
	plan.FaultFailingSync: "sync_error",
}

// writeFaultFile folds the drift and the slew before the daemon's start into the offset, because the daemon applies
// the rates from its own start, and subtracts the host's own offset from true time. Release 0.1.0 refuses some keys, so
// each is written only during its fault.
func (s *Supervisor) writeFaultFile() (isChanged bool, err error) {
	clocks, atStart := s.shard.Plan.Scenario.Clocks, s.shard.Plan.GetClockErrorParts(s.index, s.startedAt)
	settings := map[string]any{
		"clock_rate_ppm": s.operator.Clock.RatePPM, "sync_latency_ms": s.activeFaults.SumSyncLatency().Seconds() * 1000,
		"early_wakeup_ms": clocks.EarlyWakeup.Seconds() * 1000, "early_wakeup_probability": clocks.EarlyWakeupProbability,
	}
	offset, slewPPM := atStart.Drift+atStart.Slew-s.shard.Clock.GetHostOffset(), 0.0
	for _, fault := range s.activeFaults {
		switch key, isFlag := faultFileFlags[fault.Kind]; {
		case isFlag:
			settings[key] = true
		case fault.Kind == plan.FaultClockStep:
			offset += fault.Step
		case fault.Kind == plan.FaultClockSlew:
			slewPPM += float64(fault.Step) / float64(fault.End-fault.Start) * 1e6
			settings["clock_slew_ppm"] = slewPPM
		}
	}
	settings["clock_offset_ms"] = offset.Seconds() * 1000
	content, err := json.Marshal(settings)
	if err != nil {
		return false, err
	}
	return s.faultFile.replaceContent(string(content), func() []byte { return content })
}
