package display

import (
	"cmp"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// FormatValidators returns a row per validator.
func FormatValidators(validators []duty.ValidatorStatus) string {
	rows := [][]string{{"INDEX", "STATE", "CLUSTER", "ACTIVATION EPOCH", "EXIT EPOCH", "PUBLIC KEY"}}
	for _, validator := range validators {
		publicKey := "-"
		if !validator.PublicKey.IsZero() {
			publicKey = validator.PublicKey.String()
		}
		rows = append(rows, []string{
			formatOptional(validator.Index), string(validator.State), cmp.Or(validator.Cluster, "-"),
			formatOptional(validator.ActivationEpoch), formatOptional(validator.ExitEpoch), publicKey,
		})
	}
	if slices.ContainsFunc(validators, func(validator duty.ValidatorStatus) bool { return validator.State == duty.ValidatorUnknown }) {
		return formatTable(rows) + "\nunknown: " + unknownValidatorHint + "\n"
	}
	return formatTable(rows)
}

const unknownValidatorHint = "the deposit is not processed yet, or the list has a wrong name, such as a key share's public key"

func formatOptional[T any](value *T) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprint(*value)
}
