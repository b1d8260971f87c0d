//go:build !linux

package timesource

import (
	"fmt"
	"runtime"
)

func newKernelSource() (Source, error) {
	return Source{}, fmt.Errorf("requires Linux, not %s", runtime.GOOS)
}
