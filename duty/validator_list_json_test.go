package duty_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"testing"
	"testing/iotest"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

var listedValidators = []duty.ValidatorStatus{
	{
		Index: new(duty.ValidatorIndex(1)), Cluster: `},{"index":`, State: duty.ValidatorExited,
		ExitEpoch: new(duty.Epoch(9)),
	},
	{Index: new(duty.ValidatorIndex(2)), Cluster: `},{`, State: duty.ValidatorActive, Fenced: true},
	{Index: new(duty.ValidatorIndex(3)), State: duty.ValidatorActive},
	{PublicKey: duty.PublicKey{1}, Cluster: "a", State: duty.ValidatorUnknown},
}

func decodeValidators(reader io.Reader) (validators []duty.ValidatorStatus, err error) {
	err = duty.DecodeValidators(reader, func(status *duty.ValidatorStatus) {
		validators = append(validators, status.Clone())
	})
	return validators, err
}

func TestValidatorListDecodesInAnyParts(t *testing.T) {
	compact, err := json.Marshal(listedValidators)
	require.NoError(t, err)
	indented, err := json.MarshalIndent(listedValidators, "", " ")
	require.NoError(t, err)
	for _, data := range [][]byte{compact, indented} {
		readers := []io.Reader{iotest.OneByteReader(bytes.NewReader(data)), iotest.DataErrReader(bytes.NewReader(data))}
		for length := range data {
			readers = append(readers, io.MultiReader(bytes.NewReader(data[:length]), bytes.NewReader(data[length:])))
		}
		for _, reader := range readers {
			if actual, err := decodeValidators(reader); err != nil || !reflect.DeepEqual(actual, listedValidators) {
				t.Fatalf("decoded %+v with the error %v, expected %s", actual, err, data)
			}
		}
	}
}

func TestTruncatedValidatorListIsAnError(t *testing.T) {
	data, err := json.Marshal(listedValidators)
	require.NoError(t, err)
	for length := range data {
		if _, err := decodeValidators(iotest.OneByteReader(bytes.NewReader(data[:length]))); err == nil {
			t.Errorf("%s has no error", data[:length])
		}
		failing := io.MultiReader(bytes.NewReader(data[:length]), iotest.ErrReader(io.ErrClosedPipe))
		if _, err := decodeValidators(failing); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("%s has the error %v, expected that of its reader", data[:length], err)
		}
	}
}
