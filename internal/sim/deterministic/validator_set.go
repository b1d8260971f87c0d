package deterministic

import (
	"fmt"
	"iter"
	"math/bits"

	"bifrost.internal/dutyd/duty"
)

// validatorSet is a bit set of validator indices.
type validatorSet uint64

// initialValidators includes the first validator, which exits, and the last one, which activates.
const initialValidators validatorSet = 1<<(chainValidatorCount/2) - 1 | 1<<(chainValidatorCount-1)

func collectValidators(indices iter.Seq[duty.ValidatorIndex]) (set validatorSet) {
	for index := range indices {
		set |= 1 << index
	}
	return set
}

func (s validatorSet) containsIndex(index duty.ValidatorIndex) bool { return s&(1<<index) != 0 }

func (s validatorSet) countIndices() int { return bits.OnesCount64(uint64(s)) }

func (s validatorSet) listIndices() (indices []duty.ValidatorIndex) {
	for ; s != 0; s &= s - 1 {
		indices = append(indices, duty.ValidatorIndex(bits.TrailingZeros64(uint64(s))))
	}
	return indices
}

func (s validatorSet) String() string { return fmt.Sprint(s.listIndices()) }
