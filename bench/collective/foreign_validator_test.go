//go:build linux

package main

import (
	"slices"
	"testing"
)

func TestOutcomesCountADutyOfAnotherOperatorAsWrong(t *testing.T) {
	run := newRunWithoutFaults(t)
	event := run.signerEvents[0][0]
	run.signerEvents[0] = run.signerEvents[0][:1]
	cluster := &run.servers.Clusters[run.servers.GetClusterIndex(event.Validators[0])]
	cluster.Operators[slices.Index(cluster.Operators[:], 0)] = 1
	if result := computeOutcomes(run); result.wrongDefinitionCount != 1 || result.getError() == nil {
		t.Errorf("%d duties are wrong and the error is %v, expected 1 and an error",
			result.wrongDefinitionCount, result.getError())
	}
}
