package daemon

import (
	"errors"
	"iter"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// newValidatorList returns a list whose last validator exits in exitEpoch.
func newValidatorList(exitEpoch duty.Epoch) []duty.ValidatorStatus {
	validators := make([]duty.ValidatorStatus, minSharedListLength)
	validators[len(validators)-1].ExitEpoch = &exitEpoch
	return validators
}

func TestStalledReadersHoldABoundedNumberOfLists(t *testing.T) {
	var lists sharedLists
	var readers []iter.Seq[duty.ValidatorStatus]
	for index := range 4 * maxSharedListCount {
		reader, err := lists.openReader(newValidatorList(duty.Epoch(index % maxSharedListCount)))
		require.NoError(t, err)
		readers = append(readers, reader)
	}
	if _, err := lists.openReader(newValidatorList(maxSharedListCount)); !errors.Is(err, duty.ErrUnavailable) {
		t.Errorf("a further list has error %v, expected a refusal", err)
	}
	for index, reader := range readers {
		validators := slices.Collect(reader)
		if actual := *validators[minSharedListLength-1].ExitEpoch; actual != duty.Epoch(index%maxSharedListCount) {
			t.Errorf("reader %d has list %d", index, actual)
		}
	}
	disconnecting, err := lists.openReader(newValidatorList(maxSharedListCount))
	require.NoError(t, err)
	disconnecting(func(duty.ValidatorStatus) bool { return false })
	if len(lists.lists) != 0 {
		t.Errorf("%d lists remain without a reader", len(lists.lists))
	}
}
