package validatorfile

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"bifrost.internal/dutyd/duty"
)

const (
	publicKeyDigitCount = 2 * len(duty.PublicKey{})
	maxIndexDigitCount  = 20
)

// ParseValidator parses a decimal index, or a public key in either letter case with or without 0x.
func ParseValidator(text string) (duty.Validator, error) {
	var validator duty.Validator
	if len(text) >= publicKeyDigitCount && validator.PublicKey.UnmarshalText([]byte(text)) == nil {
		if validator.PublicKey.IsZero() {
			return validator, errors.New("public key is all zeros")
		}
		return validator, nil
	}
	if index, err := strconv.ParseUint(text, 10, 64); err == nil && len(text) <= maxIndexDigitCount {
		return duty.Validator{Index: duty.ValidatorIndex(index)}, nil
	}
	// Long hex is not quoted: it can be a private key in a directory that was given by mistake.
	if count := countHexDigits(text); count > maxIndexDigitCount {
		return validator, fmt.Errorf("value has %d hex digits, expected a public key of %d or a decimal index", count, publicKeyDigitCount)
	}
	return validator, fmt.Errorf("%.100q is neither a decimal validator index nor a public key of %d hex digits", text, publicKeyDigitCount)
}

// countHexDigits returns the length of text without its 0x prefix, or 0 if text is not hex.
func countHexDigits(text string) int {
	digits := strings.TrimPrefix(strings.TrimPrefix(text, "0x"), "0X")
	if strings.TrimLeft(digits, "0123456789abcdefABCDEF") != "" {
		return 0
	}
	return len(digits)
}
