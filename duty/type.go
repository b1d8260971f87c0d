package duty

import (
	"fmt"
	"slices"
	"strings"
)

// Type is a kind of validator duty.
type Type uint8

// The duty types. Aggregator and SyncContribution fire for every candidate; the signer decides selection.
const (
	Proposer Type = iota
	Attester
	Aggregator
	SyncMessage
	SyncContribution
	PayloadAttester

	// TypeCount is the number of duty types: `for dutyType := range TypeCount` visits each.
	TypeCount
)

var typeNames = [TypeCount]string{
	"proposer", "attester", "aggregator", "sync_message", "sync_contribution", "payload_attester",
}

// ParseType returns the type with the given API name, such as "sync_message".
func ParseType(name string) (Type, error) {
	index := slices.Index(typeNames[:], name)
	if index < 0 {
		return 0, fmt.Errorf("unknown duty type %.40q, expected one of %s", name, strings.Join(typeNames[:], ", "))
	}
	return Type(index), nil
}

// Check returns an error that wraps ErrRejected unless t is a duty type.
func (t Type) Check() error {
	if t >= TypeCount {
		return fmt.Errorf("%w: %s is not a duty type", ErrRejected, t)
	}
	return nil
}

func (t Type) String() string {
	if t >= TypeCount {
		return fmt.Sprintf("type(%d)", uint8(t))
	}
	return typeNames[t]
}

// MarshalText encodes the type's API name.
func (t Type) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText decodes a type's API name.
func (t *Type) UnmarshalText(text []byte) (err error) {
	*t, err = ParseType(string(text))
	return err
}
