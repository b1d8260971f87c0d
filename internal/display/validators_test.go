package display

import (
	"encoding/json"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestValidatorListPrintsWhatItWasGiven(t *testing.T) {
	validators := []duty.ValidatorStatus{
		{Index: new(duty.ValidatorIndex(1234567)), State: duty.ValidatorExited, Cluster: "größenwahn", Fenced: true,
			ActivationEpoch: new(duty.Epoch(0)), ExitEpoch: new(duty.Epoch(9))},
		{PublicKey: duty.PublicKey{0xab}, State: duty.ValidatorUnknown, Cluster: "\x1b[2J"},
		{Index: new(duty.ValidatorIndex(0)), State: duty.ValidatorUnknown},
	}
	var list ValidatorList
	for index := range validators {
		list.AddValidator(&validators[index])
	}
	var table, encoded strings.Builder
	require.NoError(t, list.WriteTable(&table))
	assertText(t, table.String(), formatTable([][]string{
		{"INDEX", "STATE", "CLUSTER", "ACTIVATION EPOCH", "EXIT EPOCH", "PUBLIC KEY"},
		{"1234567", "exited", "größenwahn", "0", "9", "-"},
		{"-", "unknown", "\x1b[2J", "-", "-", validators[1].PublicKey.String()},
		{"0", "unknown", "-", "-", "-", "-"},
	})+"\nunknown: "+unknownValidatorHint+"\n")
	require.NoError(t, list.WriteJSON(&encoded))
	expected, err := json.Marshal(validators)
	require.NoError(t, err)
	assertText(t, encoded.String(), string(expected)+"\n")
}

func TestEmptyValidatorListIsAnEmptyArray(t *testing.T) {
	var encoded strings.Builder
	require.NoError(t, new(ValidatorList).WriteJSON(&encoded))
	assertText(t, encoded.String(), "[]\n")
}
