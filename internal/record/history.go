package record

import (
	"bytes"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// ChainID identifies the chain that a store is bound to. The zero value means unbound.
type ChainID struct {
	GenesisValidatorsRoot duty.Root
	GenesisUnixSeconds    int64
}

// NewChainID returns the identity of the chain that spec describes.
func NewChainID(spec *duty.ChainSpec) ChainID {
	return ChainID{spec.GenesisValidatorsRoot, spec.GenesisTime.Unix()}
}

// Fence bars the duties that an earlier process or another node could have fired.
type Fence struct {
	// DueBefore bars each duty whose slot start plus offset is earlier.
	DueBefore time.Time
	// LastEpoch bars the attestations of that epoch and of earlier ones. Two epochs later the fence bars nothing.
	LastEpoch duty.Epoch
	// Indices and PublicKeys are sorted and name the fenced validators. If both are empty, the fence is global.
	Indices    []duty.ValidatorIndex
	PublicKeys []duty.PublicKey
}

// NewFence returns a fence that names validators. The caller sets its times.
func NewFence(validators []duty.Validator) Fence {
	var fence Fence
	for _, validator := range validators {
		if validator.PublicKey.IsZero() {
			fence.Indices = append(fence.Indices, validator.Index)
		} else {
			fence.PublicKeys = append(fence.PublicKeys, validator.PublicKey)
		}
	}
	slices.Sort(fence.Indices)
	slices.SortFunc(fence.PublicKeys, comparePublicKeys)
	return fence
}

// IsGlobal reports whether the fence covers every validator.
func (f *Fence) IsGlobal() bool { return len(f.Indices) == 0 && len(f.PublicKeys) == 0 }

// CoversValidator reports whether the fence names the validator by index or by public key.
func (f *Fence) CoversValidator(index duty.ValidatorIndex, publicKey duty.PublicKey) bool {
	_, hasIndex := slices.BinarySearch(f.Indices, index)
	_, hasKey := slices.BinarySearchFunc(f.PublicKeys, publicKey, comparePublicKeys)
	return f.IsGlobal() || hasIndex || hasKey
}

// comparePublicKeys is the order of Fence.PublicKeys.
func comparePublicKeys(a, b duty.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// Commit is the content of one write and one sync. An empty commit tests the disk.
type Commit struct {
	Chain   ChainID
	Fences  []Fence
	Records []Record
}

// HistoryRequest selects what recovery loads.
type HistoryRequest struct {
	// FromSlot is the first slot whose records are loaded. There is no upper bound.
	FromSlot duty.Slot
	// FromEpoch is the epoch of FromSlot. Fences with LastEpoch+1 < FromEpoch can be left out.
	FromEpoch duty.Epoch
	// DefinitionsFromSlot is the first slot whose records need their definitions.
	DefinitionsFromSlot duty.Slot
}

// History is what earlier processes stored. Everything in it is durable.
type History struct {
	// Records is sorted by ID and has each ID once, with its outcome if one was stored.
	Records []Record
	Fences  []Fence
}
