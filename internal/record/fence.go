package record

import (
	"bytes"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// Fence blocks the duties that an earlier process or another node could have fired.
type Fence struct {
	// DueBefore blocks each duty whose slot starts earlier. With IsDueOnly, that holds for attestations, and another
	// duty of such a slot is blocked only if it is due less than 4 s after DueBefore.
	DueBefore time.Time
	// LastEpoch blocks the attestations of that epoch and of earlier ones. Two epochs later the fence blocks nothing.
	LastEpoch duty.Epoch
	// Indices and PublicKeys are sorted and name the fenced validators. If both are empty, the fence is global.
	Indices    []duty.ValidatorIndex
	PublicKeys []duty.PublicKey
	// IsDueOnly marks the fence of a downtime. The rule of LastEpoch then applies only if FirstSlot is in an earlier
	// epoch.
	IsDueOnly bool
	// FirstSlot is, with IsDueOnly, the first slot in which a standby can have fired instead of this node. Otherwise it
	// is zero, or the slot in which PublicKeys have attested.
	FirstSlot duty.Slot
	// Exemption is the lock whose attestations the rule of LastEpoch does not block. It is zero if there is none.
	Exemption LockID
	// PermittedRoot is, with IsDueOnly, the root of the attester set of LastEpoch that was in use before the downtime,
	// or zero. The rule of LastEpoch does not apply to that set once an upstream has confirmed the root to the process.
	PermittedRoot duty.Root
	// PermitsAnyRoot replaces PermittedRoot at a first start, which has no stored set.
	PermitsAnyRoot bool
	// IsHandover marks a fence of validators whose duties before DueBefore, a slot's start, were another node's. It has
	// no Clock. Its PermittedRoot, unless zero, is the only root under which they attest in LastEpoch.
	IsHandover bool
	// IgnoresDates is true once the upstreams' Date headers can no longer extend the fence.
	IgnoresDates bool
	// Clock is the clock that timestamped the fence. It is zero in a fence of format 1.
	Clock FenceClock
}

// FenceClock lets a later process of the same boot date a fence again on another clock.
type FenceClock struct {
	// BootID identifies the host's boot.
	BootID uint64
	// ClockID identifies the accepted clock within that boot. It is zero once the timestamp is final.
	ClockID int64
	// Counter is the unadjusted counter when the fence was requested.
	Counter time.Duration
}

// SetDigest is the SHA-256 of a stored duty set: its endpoint, epoch, root, covered validators and duties.
type SetDigest [32]byte

// LockID names one slot in Epoch for each validator of an attester set. Offset is the attester offset at the time of
// the lock, which binds only earlier releases.
type LockID struct {
	Epoch  duty.Epoch
	Set    SetDigest
	Offset time.Duration
}

// Lock is a store's promise to attest in an epoch only in the slots that LockID names.
type Lock struct {
	LockID
	// IsConfirmed is true in the entry that is written after the first entry's sync has returned.
	IsConfirmed bool
	// Root is the dependent root of the set. It is zero in a lock of format 2.
	Root duty.Root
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

// UniteFences returns a fence without times that covers the validators of both. first can be nil.
func UniteFences(first *Fence, second Fence) *Fence {
	if first == nil {
		return &second
	} else if first.IsGlobal() || second.IsGlobal() {
		return &Fence{}
	}
	indices, publicKeys := slices.Concat(first.Indices, second.Indices), slices.Concat(first.PublicKeys, second.PublicKeys)
	slices.Sort(indices)
	slices.SortFunc(publicKeys, comparePublicKeys)
	return &Fence{Indices: slices.Compact(indices), PublicKeys: slices.Compact(publicKeys)}
}

// IsGlobal reports whether the fence covers every validator.
func (f *Fence) IsGlobal() bool { return len(f.Indices) == 0 && len(f.PublicKeys) == 0 }

// IsOfHistoryLoss reports whether the fence blocks whole slots for every validator.
func (f *Fence) IsOfHistoryLoss() bool { return f.IsGlobal() && !f.IsDueOnly }

// IsOfAttestation reports whether the fence blocks only validators that have already attested in LastEpoch.
func (f *Fence) IsOfAttestation() bool { return !f.IsDueOnly && f.FirstSlot != 0 }

// CoversValidator reports whether the fence names the validator by index or by public key.
func (f *Fence) CoversValidator(index duty.ValidatorIndex, publicKey duty.PublicKey) bool {
	_, hasIndex := slices.BinarySearch(f.Indices, index)
	_, hasKey := slices.BinarySearchFunc(f.PublicKeys, publicKey, comparePublicKeys)
	return f.IsGlobal() || hasIndex || hasKey
}

// comparePublicKeys is the order of Fence.PublicKeys.
func comparePublicKeys(a, b duty.PublicKey) int { return bytes.Compare(a[:], b[:]) }
