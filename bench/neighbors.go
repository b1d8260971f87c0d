//go:build linux

package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/internal/fatal"
)

const (
	neighborWriteSize = 64 << 20
	// steadyWriteInterval is the mean. A fixed interval would always or never meet due times that are 4 s apart.
	steadyWriteInterval   = 4 * time.Second
	saturatingWriterCount = 4
	pageCacheSize         = 256 << 20
	// A CPU burst runs burstThreadsPerCPU threads per processor, from burstMargin before a due time until as long after
	// it.
	burstThreadsPerCPU = 8
	burstMargin        = 250 * time.Millisecond
)

// neighborLoad selects what another process does to the host.
type neighborLoad struct {
	HasSteadyWriter, HasSaturatingWriters, HasCachePressure, HasCPUBursts bool
}

type neighborConfig struct {
	neighborLoad
	Instance instance
	DueTimes []time.Time
}

// runNeighbor applies its load until its parent exits.
func runNeighbor(config neighborConfig) {
	if cgroup := config.Instance.NeighborCgroup; cgroup != "" {
		fatal.ExitOnError(os.WriteFile(filepath.Join(cgroup, "cgroup.procs"), []byte(strconv.Itoa(os.Getpid())), 0))
	}
	content := make([]byte, neighborWriteSize/config.Instance.Divisor)
	fatal.RequireValue(rand.Read(content))
	if config.HasSteadyWriter {
		go config.writeAndSync(content, steadyWriteInterval)
	}
	if config.HasSaturatingWriters {
		for range saturatingWriterCount {
			go config.writeAndSync(content, 0)
		}
	}
	if config.HasCachePressure {
		go config.evictPageCache()
	}
	if config.HasCPUBursts {
		threadCount := burstThreadsPerCPU * runtime.NumCPU()
		runtime.GOMAXPROCS(threadCount)
		for range threadCount {
			go config.spinAtDueTimes()
		}
	}
	time.Sleep(time.Until(config.DueTimes[len(config.DueTimes)-1]) + waitTimeout)
}

func (c *neighborConfig) createFile() *os.File {
	return fatal.RequireValue(os.CreateTemp(c.Instance.Directory, "neighbor-"))
}

// writeAndSync rewrites one file, with random pauses whose mean is meanInterval.
func (c *neighborConfig) writeAndSync(content []byte, meanInterval time.Duration) {
	file := c.createFile()
	for {
		_, err := file.WriteAt(content, 0)
		fatal.ExitOnError(errors.Join(err, file.Sync()))
		time.Sleep(mathrand.N(2*meanInterval + 1))
	}
}

// evictPageCache takes all memory but pageCacheSize, and reads a larger sparse file through a mapping in a loop. Mapped
// pages, such as a database's, compete with the code of other programs, which pages that read(2) has cached do not.
func (c *neighborConfig) evictPageCache() {
	availableSize := int(*fatal.RequireValue(fatal.RequireValue(procfs.NewDefaultFS()).Meminfo()).MemAvailableBytes)
	fatal.RequireValue(unix.Mmap(-1, 0, (availableSize-pageCacheSize)/c.Instance.Divisor, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE))
	file, size := c.createFile(), 16*pageCacheSize/c.Instance.Divisor
	fatal.ExitOnError(file.Truncate(int64(size)))
	mapping := fatal.RequireValue(unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED))
	for offset := 0; ; offset = (offset + os.Getpagesize()) % size {
		if mapping[offset] != 0 {
			fatal.ExitOnError(fmt.Errorf("byte %d of the sparse file %s is not 0", offset, file.Name()))
		}
	}
}

func (c *neighborConfig) spinAtDueTimes() {
	for _, dueAt := range c.DueTimes {
		for time.Sleep(time.Until(dueAt) - burstMargin); time.Since(dueAt) < burstMargin; {
			continue
		}
	}
}
