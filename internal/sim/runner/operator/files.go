package operator

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// Names in an operator's state directory.
const (
	dataDirectoryName = "data"
	validatorFileName = "validators.txt"
	logFileName       = "dutyd.log"
)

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

// inputFile is a file that the daemon reads at its start and at a signal.
type inputFile struct {
	path    string
	content []byte
}

// replaceContent replaces the file atomically if its content changes.
func (f *inputFile) replaceContent(content []byte) (isChanged bool, err error) {
	if f.content != nil && bytes.Equal(f.content, content) {
		return false, nil
	}
	if err := os.WriteFile(f.path+".new", content, 0o644); err != nil {
		return false, err
	}
	f.content = content
	return true, os.Rename(f.path+".new", f.path)
}

func (s *Supervisor) getBackupPath(faultIndex int) string {
	return s.getStatePath(fmt.Sprintf("backup-%d", faultIndex))
}

// PrepareFiles writes the validator file and, if isFirstStart, runs `dutyd init`. A restarted shard must not
// declare a first start: on an empty disk that would hide the lost history.
func (s *Supervisor) PrepareFiles(isFirstStart bool) error {
	if err := os.MkdirAll(s.getStatePath(""), 0o755); err != nil {
		return err
	}
	if _, err := s.writeValidatorFile(); err != nil || !isFirstStart {
		return err
	}
	command := s.shard.Processes.NewCommand(s.shard.PreviousDaemonPath, "init",
		"--data-dir", s.getDataDirectory(primaryHost), "--runtime-dir", s.getRuntimeDirectory(primaryHost))
	command.Env = s.buildEnvironment()
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: dutyd init: %w: %s", s.operator.Name, err, output)
	}
	return nil
}

// writeValidatorFile lists the operator's validators, except those that an active fault removes.
func (s *Supervisor) writeValidatorFile() (isChanged bool, err error) {
	var removed []duty.ValidatorIndex
	for _, fault := range s.activeFaults {
		if fault.Kind == plan.FaultRemoveValidators {
			removed = append(removed, fault.Validators...)
		}
	}
	if s.validatorFile.content != nil && slices.Equal(removed, s.removedValidators) {
		return false, nil // Formatting 400,000 lines would delay every other fault.
	}
	s.removedValidators = removed
	content := []byte{}
	for _, clusterIndex := range s.operator.Clusters {
		cluster := s.shard.Plan.Clusters[clusterIndex]
		for index := cluster.FirstValidator; index < cluster.FirstValidator+duty.ValidatorIndex(cluster.ValidatorCount); index++ {
			if !slices.Contains(removed, index) {
				content = fmt.Appendf(content, "%d,%s\n", index, cluster.Name)
			}
		}
	}
	return s.validatorFile.replaceContent(content)
}
