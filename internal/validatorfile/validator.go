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

var errNoValidator = errors.New("expected a decimal validator index or a public key of 96 hex digits")

// ParseValidator parses a decimal index, or a public key in either letter case with or without 0x. No error quotes
// text: it can be a password, a mnemonic or a private key, in a directory that was given by mistake.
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
	if count := countHexDigits(text); count > maxIndexDigitCount {
		return validator, fmt.Errorf("%w, but the value has %d hex digits", errNoValidator, count)
	}
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		return validator, fmt.Errorf(
			"%w, but the number is too large or has a sign, a fraction or an exponent; format the column as text",
			errNoValidator,
		)
	}
	return validator, errNoValidator
}

// countHexDigits returns the length of text without its 0x prefix, or 0 if text is not hex.
func countHexDigits(text string) int {
	digits := strings.TrimPrefix(strings.TrimPrefix(text, "0x"), "0X")
	if strings.TrimLeft(digits, "0123456789abcdefABCDEF") != "" {
		return 0
	}
	return len(digits)
}
