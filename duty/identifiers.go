// Package duty holds the value types that the scheduler library, the HTTP API and the client share.
// Their JSON follows the Beacon API: integers are decimal strings and byte strings are 0x-prefixed hex.
package duty

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
)

// Slot is a slot number, counted from genesis.
type Slot uint64

// Epoch is an epoch number, counted from genesis.
type Epoch uint64

// FarFutureEpoch is the epoch of a fork, activation or exit that is not scheduled.
const FarFutureEpoch Epoch = math.MaxUint64

// ValidatorIndex is a validator's index in the beacon state.
type ValidatorIndex uint64

// ClusterKey is a stable 64-bit digest of a cluster ID. A validator without a cluster has key 0.
type ClusterKey uint64

// Root is a 32-byte hash tree root. The zero value means unknown or not applicable.
type Root [32]byte

// PublicKey is a validator's BLS public key.
type PublicKey [48]byte

// MarshalText encodes the slot in decimal.
func (s Slot) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(s), 10), nil }

// UnmarshalText decodes a decimal slot.
func (s *Slot) UnmarshalText(text []byte) error { return decodeDecimal(s, "slot", text) }

// MarshalText encodes the epoch in decimal.
func (e Epoch) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(e), 10), nil }

// UnmarshalText decodes a decimal epoch.
func (e *Epoch) UnmarshalText(text []byte) error { return decodeDecimal(e, "epoch", text) }

// MarshalText encodes the index in decimal.
func (v ValidatorIndex) MarshalText() ([]byte, error) {
	return strconv.AppendUint(nil, uint64(v), 10), nil
}

// UnmarshalText decodes a decimal validator index.
func (v *ValidatorIndex) UnmarshalText(text []byte) error {
	return decodeDecimal(v, "validator index", text)
}

// UnmarshalText decodes a decimal cluster key.
func (k *ClusterKey) UnmarshalText(text []byte) error { return decodeDecimal(k, "cluster key", text) }

// IsZero reports whether the root is all zeros.
func (r Root) IsZero() bool { return r == Root{} }

func (r Root) String() string { return string(appendHex(nil, r[:])) }

// MarshalText encodes the root as 0x-prefixed hex.
func (r Root) MarshalText() ([]byte, error) { return appendHex(nil, r[:]), nil }

// UnmarshalText decodes hex in either letter case, with or without 0x.
func (r *Root) UnmarshalText(text []byte) error { return decodeHex(r[:], "root", text) }

// IsZero reports whether the key is all zeros.
func (k PublicKey) IsZero() bool { return k == PublicKey{} }

func (k PublicKey) String() string { return string(appendHex(nil, k[:])) }

// MarshalText encodes the key as 0x-prefixed hex.
func (k PublicKey) MarshalText() ([]byte, error) { return appendHex(nil, k[:]), nil }

// UnmarshalText decodes hex in either letter case, with or without 0x.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], "public key", text) }

func decodeDecimal[T ~uint64](target *T, name string, text []byte) error {
	value, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("%s %.40q is not an unsigned 64-bit decimal integer", name, string(text))
	}
	*target = T(value)
	return nil
}

func decodeHex(target []byte, name string, text []byte) error {
	digits := text
	if bytes.HasPrefix(text, []byte("0x")) || bytes.HasPrefix(text, []byte("0X")) {
		digits = text[2:]
	}
	if len(digits) != 2*len(target) {
		return fmt.Errorf("%s %.100q has %d hex digits, expected %d", name, string(text), len(digits), 2*len(target))
	}
	if _, err := hex.Decode(target, digits); err != nil {
		return fmt.Errorf("%s %q: %w", name, string(text), err)
	}
	return nil
}
