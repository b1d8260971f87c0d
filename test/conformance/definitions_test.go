package conformance_test

import (
	"encoding/json"
	"reflect"
	"testing"

	eth2 "github.com/attestantio/go-eth2-client/api/v1"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func convertThroughJSON[T any](t *testing.T, value any) (converted T) {
	t.Helper()
	data, err := json.Marshal(value)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &converted))
	return converted
}

func expectBeaconAPIType[T any](t *testing.T, expected duty.Definition) {
	t.Helper()
	received := convertThroughJSON[struct{ Definitions []*T }](t, duty.Event{Definitions: []duty.Definition{expected}})
	if actual := convertThroughJSON[duty.Definition](t, received.Definitions[0]); !reflect.DeepEqual(actual, expected) {
		t.Errorf("%T holds %+v, expected %+v", received.Definitions[0], actual, expected)
	}
}

func TestDefinitionsDecodeWithGoEth2Client(t *testing.T) {
	publicKey := duty.PublicKey{0xab}
	expectBeaconAPIType[eth2.AttesterDuty](t, duty.Definition{
		PublicKey: publicKey, ValidatorIndex: 1_234_567, Slot: 16_000_000, CommitteeIndex: 12, CommitteeLength: 480,
		CommitteesAtSlot: 64, ValidatorCommitteeIndex: 345,
	})
	expectBeaconAPIType[eth2.ProposerDuty](t, duty.Definition{PublicKey: publicKey, ValidatorIndex: 7, Slot: 100})
	expectBeaconAPIType[eth2.PTCDuty](t, duty.Definition{PublicKey: publicKey, ValidatorIndex: 7, Slot: 100})
	expectBeaconAPIType[eth2.SyncCommitteeDuty](t,
		duty.Definition{PublicKey: publicKey, ValidatorIndex: 7, SyncCommitteeIndices: []duty.SyncCommitteeIndex{0, 511}})
}
