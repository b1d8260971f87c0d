package duty_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func newReceipt(validatorCount int) duty.HandoverReceipt {
	receipt := duty.HandoverReceipt{
		Ticket: duty.HandoverTicket{
			ID:                    `"<T>`,
			GenesisValidatorsRoot: duty.Root{1},
			GenesisUnixSeconds:    2,
		},
		EndSlot:       3,
		FirstSlot:     4,
		DependentRoot: duty.Root{5},
	}
	for index := range duty.ValidatorIndex(validatorCount) {
		status := duty.ValidatorStatus{
			Index:     &index,
			PublicKey: duty.PublicKey{1},
			Cluster:   fmt.Sprint("cluster-", index/4),
			State:     duty.ValidatorActive,
		}
		receipt.Validators, receipt.Unfenced = append(receipt.Validators, status), append(receipt.Unfenced, index)
	}
	return receipt
}

func TestReceiptCodecMatchesTheFieldTags(t *testing.T) {
	type taggedReceipt duty.HandoverReceipt
	receipt := newReceipt(3)
	encoded, err := json.Marshal(receipt)
	require.NoError(t, err)
	var tagged taggedReceipt
	var decoded duty.HandoverReceipt
	require.NoError(t, json.Unmarshal(encoded, &tagged))
	require.NoError(t, decoded.UnmarshalJSON(encoded))
	if !reflect.DeepEqual(decoded, receipt) || !reflect.DeepEqual(duty.HandoverReceipt(tagged), receipt) {
		t.Fatalf("%s decodes as %+v and %+v, expected %+v", encoded, decoded, tagged, receipt)
	}
	for _, invalid := range []string{
		`{"later_field":1}`, `{"first_slot":4}`, `{"unfenced":[null]}`, `{} {}`, `{"validators":[`, ``,
	} {
		if decoded.UnmarshalJSON([]byte(invalid)) == nil {
			t.Errorf("%q is accepted, expected an error", invalid)
		}
	}
}

func BenchmarkReceiptRoundTrip(b *testing.B) {
	receipt := newReceipt(40_000)
	for b.Loop() {
		encoded, _ := receipt.MarshalJSON()
		require.NoError(b, new(duty.HandoverReceipt).UnmarshalJSON(encoded))
	}
}
