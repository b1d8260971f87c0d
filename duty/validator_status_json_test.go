package duty_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestValidatorStatusCodecMatchesTheFieldTags(t *testing.T) {
	for _, status := range []duty.ValidatorStatus{
		{PublicKey: duty.PublicKey{1}, State: duty.ValidatorUnknown},
		{Index: new(duty.ValidatorIndex(0)), State: duty.ValidatorUnknown},
		{
			Index: new(duty.ValidatorIndex(7)), PublicKey: duty.PublicKey{2}, Cluster: "<a&\"é\\\u2028>",
			State:           duty.ValidatorExited,
			ActivationEpoch: new(duty.Epoch(0)), ExitEpoch: new(duty.Epoch(9)), Fenced: true,
		},
	} {
		expected, err := json.Marshal(status)
		require.NoError(t, err)
		var decoded duty.ValidatorStatus
		require.NoError(t, decoded.UnmarshalJSON(expected))
		if actual := status.AppendJSON(nil); string(actual) != string(expected) || !reflect.DeepEqual(decoded, status) {
			t.Errorf("encoded %s and decoded %+v, expected %s", actual, decoded, expected)
		}
	}
}
