package beacontest

import (
	"encoding/binary"

	"bifrost.internal/dutyd/duty"
)

// Lifecycle holds the epochs at which a validator's status changes. An unscheduled one is duty.FarFutureEpoch.
type Lifecycle struct {
	// DepositEpoch is the first epoch in which the chain knows the validator.
	DepositEpoch    duty.Epoch `json:"deposit_epoch" yaml:"deposit_epoch"`
	ActivationEpoch duty.Epoch `json:"activation_epoch" yaml:"activation_epoch"`
	ExitEpoch       duty.Epoch `json:"exit_epoch" yaml:"exit_epoch"`
}

// GetLifecycle returns the lifecycle of the validator at index. An index outside the registry is never deposited.
func (c *Chain) GetLifecycle(index duty.ValidatorIndex) Lifecycle {
	if uint64(index) >= c.config.ValidatorCount {
		return Lifecycle{duty.FarFutureEpoch, duty.FarFutureEpoch, duty.FarFutureEpoch}
	}
	if lifecycle, ok := c.config.Lifecycles[index]; ok {
		return lifecycle
	}
	return Lifecycle{ExitEpoch: duty.FarFutureEpoch}
}

// IsActive reports whether the validator at index is active in epoch.
func (c *Chain) IsActive(index duty.ValidatorIndex, epoch duty.Epoch) bool {
	lifecycle := c.GetLifecycle(index)
	return lifecycle.ActivationEpoch <= epoch && epoch < lifecycle.ExitEpoch
}

// GetPublicKey returns the public key of the validator at index: 40 pseudorandom bytes followed by the index. It is
// not a point on the BLS curve. Only a node with FaultOtherChain serves other keys.
func GetPublicKey(index duty.ValidatorIndex) (key duty.PublicKey) {
	hash := computeHash(domainPublicKey, uint64(index))
	for word := range uint64(5) {
		binary.BigEndian.PutUint64(key[8*word:], mixBits(hash+word))
	}
	key[0] = key[0]&0x3f | 0x80 // The flag bits of a compressed point.
	binary.BigEndian.PutUint64(key[40:], uint64(index))
	return key
}

// GetValidatorIndex inverts GetPublicKey. It reports false for a key that GetPublicKey never returns.
func GetValidatorIndex(key duty.PublicKey) (duty.ValidatorIndex, bool) {
	index := duty.ValidatorIndex(binary.BigEndian.Uint64(key[40:]))
	return index, GetPublicKey(index) == key
}
