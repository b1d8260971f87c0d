package dutyset_test

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

func TestOmittedExitedValidatorMayBeAMemberUntilACommitteeIsDrawnWithoutIt(t *testing.T) {
	spec := &duty.ChainSpec{SlotsPerEpoch: 8, EpochsPerSyncCommitteePeriod: 4}
	listed, err := dutyset.NewRegistry([]duty.Validator{{Index: 1, Cluster: "exited"}, {Index: 2, Cluster: "active"}})
	require.NoError(t, err)
	registry := dutysettest.ApplyLookup(listed, []dutyset.LookupRow{
		{Index: 1, PublicKey: duty.PublicKey{1}, ExitEpoch: 9},
		{Index: 2, PublicKey: duty.PublicKey{2}, ExitEpoch: duty.FarFutureEpoch},
	})
	// The committee of epochs 12 to 15 is drawn in epoch 8.
	for epoch, expected := range map[duty.Epoch]bool{9: true, 15: true, 16: false} {
		builder := dutyset.NewBuilder(spec, registry, dutyset.SyncEndpoint, epoch)
		builder.ExcludeValidators([]duty.ValidatorIndex{1})
		set, err := builder.BuildSet(duty.Root{})
		require.NoError(t, err)
		results := [...]bool{
			set.MayLackExitedValidator(spec, registry, 1),
			set.MayLackExitedMember(spec, registry, record.NewClusterKey("exited")), set.MayLackExitedMember(spec, registry, 0),
			set.MayLackExitedValidator(spec, registry, 2),
			set.MayLackExitedMember(spec, registry, record.NewClusterKey("active")),
		}
		if results != [...]bool{expected, expected, expected, false, false} {
			t.Errorf(
				"epoch %d: the results are %v, expected %t for validator 1, its cluster and all validators, and false for the others",
				epoch,
				results,
				expected,
			)
		}
	}
}
