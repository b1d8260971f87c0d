package checker

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/report"
)

func (r *syntheticRun) hasViolation(ruleName string) bool {
	return slices.ContainsFunc(r.checkInMemory().Violations, func(v report.Violation) bool { return v.Rule == ruleName })
}

// The second removal names a validator whose attestation fires 667 ms later.
func TestReloadIsDelayedOnlyBehindARecentRemovalOnABlockedDisk(t *testing.T) {
	const stalledDisk = "{kind: stalled_disk, targets: [0], slot: %d, duration: 1400ms}, "
	validator := generateRun(t, "faults=[]").findDutyEvent(0, duty.Attester, 131).Validators[0]
	for _, test := range []struct {
		diskFault   string
		removalSlot int
		isReported  bool
	}{{fmt.Sprintf(stalledDisk, 131), 131, false}, {"", 131, true}, {fmt.Sprintf(stalledDisk, 130), 130, true}} {
		r := generateRun(
			t,
			fmt.Sprintf(
				`faults=[%s{kind: remove_validators, targets: [0], slot: %d, validators: ["%d"]}, {kind: remove_validators, targets: [0], slot: 131, offset: 500ms, validators: ["%d"]}]`,
				test.diskFault,
				test.removalSlot,
				validator+1,
				validator,
			),
		)
		isReported := slices.ContainsFunc(r.checkInMemory().Violations, func(v report.Violation) bool {
			return v.Rule == "unlisted_validator" && strings.HasPrefix(v.Message, "attester") &&
				strings.Contains(v.Message, fmt.Sprintf("validator %d ", validator))
		})
		if isReported != test.isReported {
			t.Errorf("%+v: unlisted_validator is reported: %t", test, isReported)
		}
	}
}

func TestRefusedStartAfterAStandbyIsExemptOnlyIfThePrimaryHasNeverRun(t *testing.T) {
	for standby, isReported := range map[string]bool{"slot: 100, duration: 60s": false, "slot: 116, duration: 28s": true} {
		r := generateRun(t, "daemon.knows_network=true", "upstreams.count=1", "upstreams.per_operator=1",
			"faults=[{kind: standby, targets: [0], "+standby+"}, {kind: upstream, targets: [0], slot: 128, mode: other_chain}]")
		r.records = append(r.records, &history.Process{At: r.getTime(130, 10), Action: history.ProcessExited, ExitCode: 1})
		if actual := r.hasViolation("unexpected_exit"); actual != isReported {
			t.Errorf("with a standby from %s, unexpected_exit is reported: %t", standby, actual)
		}
	}
}
