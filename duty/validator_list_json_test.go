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

func FuzzValidatorListDecodesAlikeWithoutItsLayout(f *testing.F) {
	const complete = `{"index":"1","pubkey":"0x` + "ab0102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f" +
		`202122232425262728292a2b2c2d2e2f","cluster":"a","state":"exited","activation_epoch":"2","exit_epoch":"9"}`
	for _, element := range []string{
		complete, `{"index":"2"}`, `{"index":"\u0032"}`, `{"index":"2","cluster":"\"","state":"active"}`,
		`{"index":"2","cluster":"\u003c"}`, `{"index":"2","cluster":"é"}`, `{"index":"2","state":"active","fenced":true}`,
		`{"index":"x"}`, `{"index":"2","pubkey":"0x00"}`, `{"index":"2","exit_epoch":"-1"}`, `{"index":"2"},`,
	} {
		f.Add([]byte("[" + complete + "," + element + "," + complete + "," + complete + "]"))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		// The space leaves every element to the JSON decoder.
		spaced := bytes.ReplaceAll(data, []byte(`{"index":"`), []byte(`{"index": "`))
		expected, expectedErr := decodeValidators(bytes.NewReader(spaced))
		actual, err := decodeValidators(bytes.NewReader(data))
		if (err == nil) != (expectedErr == nil) || (err == nil && !reflect.DeepEqual(actual, expected)) {
			t.Errorf("decoded %+v with the error %v, expected %+v with %v", actual, err, expected, expectedErr)
		}
	})
}
