package operator

import (
	"fmt"
	"os"
	"path/filepath"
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

func (s *Supervisor) getRuntimeDirectory() string {
	return filepath.Join(s.shard.RuntimeDirectory, s.operator.Name)
}

func (s *Supervisor) getFaultFilePath() string { return s.getRuntimeDirectory() + ".faults.json" }

func (s *Supervisor) getBackupPath(faultIndex int) string {
	return s.getStatePath(fmt.Sprintf("backup-%d", faultIndex))
}

// PrepareFiles writes the validator file and, if isFirstStart, runs `dutyd init`. A restarted shard must not
// declare a first start: on an empty disk that would hide the lost history.
func (s *Supervisor) PrepareFiles(isFirstStart bool) error {
	if err := os.MkdirAll(s.getStatePath(""), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(s.getStatePath(validatorFileName), s.formatValidators(), 0o644); err != nil || !isFirstStart {
		return err
	}
	command := s.shard.Processes.NewCommand(s.shard.PreviousDaemonPath, "init",
		"--data-dir", s.getStatePath(dataDirectoryName), "--runtime-dir", s.getRuntimeDirectory())
	command.Env = s.buildEnvironment()
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: dutyd init: %w: %s", s.operator.Name, err, output)
	}
	return nil
}

func (s *Supervisor) formatValidators() []byte {
	var content []byte
	for _, clusterIndex := range s.operator.Clusters {
		cluster := s.shard.Plan.Clusters[clusterIndex]
		for offset := range cluster.ValidatorCount {
			content = fmt.Appendf(content, "%d,%s\n", int(cluster.FirstValidator)+offset, cluster.Name)
		}
	}
	return content
}
