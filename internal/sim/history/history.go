package history

import (
	"fmt"
	"sync"
	"time"
)

// Recorder is where a driver appends its observations: a Memory or a Writer.
type Recorder interface {
	// Append is safe for concurrent use. The caller must not modify record or its slices afterwards.
	Append(record Record)
}

// Source is the records of one Recorder.
type Source interface {
	// ReadRecords calls visit with each record in order, and stops at its first error. It can be called repeatedly.
	ReadRecords(visit func(Record) error) error
}

// History is all observations of one run.
type History struct {
	GenesisTime time.Time
	// IsVirtualTime says that every fault was applied at its planned time, and that signals, process starts and
	// deliveries took no time.
	IsVirtualTime bool
	// IsUpgrade says that each operator ran release 0.1.0 until its first terminate fault.
	IsUpgrade bool
	// Sources is ordered by the time at which each started to record.
	Sources []Source
	// GatewaySources hold the observations of the plan's Gateways, in the same order.
	GatewaySources []Source
}

// Memory keeps records without encoding them. The zero value is empty.
type Memory struct {
	mutex   sync.Mutex
	records []Record
}

// Append keeps record.
func (m *Memory) Append(record Record) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.records = append(m.records, record)
}

// ReadRecords visits the records that were appended before the call.
func (m *Memory) ReadRecords(visit func(Record) error) error {
	m.mutex.Lock()
	records := m.records
	m.mutex.Unlock()
	for _, record := range records {
		if err := visit(record); err != nil {
			return err
		}
	}
	return nil
}

// Load returns the history in the files under directories, and the manifest of the first. All must be of one run.
func Load(directories ...string) (*History, Manifest, error) {
	files, err := FindFiles(directories...)
	if err != nil {
		return nil, Manifest{}, err
	}
	first := files[0]
	loaded := &History{GenesisTime: first.Manifest.GenesisTime, IsUpgrade: first.Manifest.IsUpgrade}
	for index, file := range files {
		manifest := file.Manifest
		if manifest.Scenario != first.Manifest.Scenario || manifest.Seed != first.Manifest.Seed ||
			!manifest.GenesisTime.Equal(loaded.GenesisTime) {
			return nil, Manifest{}, fmt.Errorf("%s and %s belong to different runs: the scenario, seed or genesis time differs",
				first.Path, file.Path)
		}
		for _, earlier := range files[:index] {
			if earlier.Manifest.Shard == manifest.Shard && earlier.Manifest.StartedAt == manifest.StartedAt {
				return nil, Manifest{}, fmt.Errorf("%s and %s are copies of one history of shard %q",
					earlier.Path, file.Path, manifest.Shard)
			}
		}
		if manifest.IsGateway {
			loaded.GatewaySources = append(loaded.GatewaySources, file)
		} else {
			loaded.Sources = append(loaded.Sources, file)
		}
	}
	return loaded, first.Manifest, nil
}
