package beaconnode

import (
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/chain"
)

const withdrawabilityDelayEpochs = 256

func encodeValidators(e *encoder, q *query) error {
	e.appendText(`{"execution_optimistic":false,"finalized":false,"data":[`)
	if q.selectsAll {
		for index := range duty.ValidatorIndex(q.Chain.GetConfig().ValidatorCount) {
			encodeValidator(e, q, index)
		}
	}
	slices.Sort(q.indices)
	for _, index := range slices.Compact(q.indices) {
		encodeValidator(e, q, index)
	}
	e.appendText(`]}`)
	return nil
}

// encodeValidator appends the row of the validator at index, if the head state has it and its status is selected.
func encodeValidator(e *encoder, q *query, index duty.ValidatorIndex) {
	lifecycle, epoch := q.Chain.GetLifecycle(index), q.Chain.GetEpoch(q.Head.Slot)
	status := getValidatorStatus(lifecycle, epoch)
	if epoch < lifecycle.DepositEpoch || !isStatusSelected(status, q.statuses) {
		return
	}
	e.beginRow()
	e.appendUint(`{"index":`, uint64(index))
	e.appendString(`,"balance":"32000000000","status":`, status)
	e.appendPublicKey(`,"validator":{"pubkey":`, index)
	e.appendText(`,"withdrawal_credentials":"0x0100000000000000000000000000000000000000000000000000000000000001"`)
	e.appendUint(`,"effective_balance":"32000000000","slashed":false,"activation_eligibility_epoch":`, uint64(lifecycle.DepositEpoch))
	e.appendUint(`,"activation_epoch":`, uint64(lifecycle.ActivationEpoch))
	e.appendUint(`,"exit_epoch":`, uint64(lifecycle.ExitEpoch))
	e.appendUint(`,"withdrawable_epoch":`, uint64(getWithdrawableEpoch(lifecycle)))
	e.appendText(`}}`)
}

// isStatusSelected reports whether statuses is empty, or has status or its group, such as "active".
func isStatusSelected(status string, statuses []string) bool {
	if len(statuses) == 0 {
		return true
	}
	group, _, _ := strings.Cut(status, "_")
	return slices.Contains(statuses, status) || slices.Contains(statuses, group)
}

func getWithdrawableEpoch(lifecycle chain.Lifecycle) duty.Epoch {
	return min(lifecycle.ExitEpoch, duty.FarFutureEpoch-withdrawabilityDelayEpochs) + withdrawabilityDelayEpochs
}

func getValidatorStatus(lifecycle chain.Lifecycle, epoch duty.Epoch) string {
	switch {
	case epoch < lifecycle.ActivationEpoch:
		return "pending_queued"
	case lifecycle.ExitEpoch == duty.FarFutureEpoch:
		return "active_ongoing"
	case epoch < lifecycle.ExitEpoch:
		return "active_exiting"
	case epoch < getWithdrawableEpoch(lifecycle):
		return "exited_unslashed"
	}
	return "withdrawal_possible"
}
