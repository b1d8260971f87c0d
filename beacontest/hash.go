package beacontest

import "math/bits"

// Hash domains keep the chain's pseudorandom functions independent.
const (
	domainBranch uint64 = iota + 1
	domainMinorityBranch
	domainIdentity
	domainRoot
	domainEmptySlot
	domainLateBlock
	domainBlockDelay
	domainPublicKey
	domainProposer
	domainAttester
	domainSync
	domainPayload
	domainParticipation
)

// mixBits is one step of SplitMix64.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func computeHash(values ...uint64) (hash uint64) {
	for _, value := range values {
		hash = mixBits(hash ^ value)
	}
	return hash
}

// computeFraction hashes values to a uniform number in [0, 1).
func computeFraction(values ...uint64) float64 {
	return float64(computeHash(values...)>>11) / (1 << 53)
}

const feistelRoundCount = 4

// permutation is a keyed bijection on [0, size): a Feistel network with cycle walking. Both directions take
// constant expected time, so neither a validator's slot nor a slot's validators need a stored shuffling.
type permutation struct {
	key, size, mask uint64
	halfBitCount    int
}

func newPermutation(key, size uint64) permutation {
	halfBitCount := (bits.Len64(size-1) + 1) / 2
	return permutation{key: key, size: size, mask: 1<<halfBitCount - 1, halfBitCount: halfBitCount}
}

func (p permutation) getPosition(index uint64) uint64 { return p.applyRounds(index, 0) }

func (p permutation) getIndex(position uint64) uint64 {
	return p.applyRounds(position, feistelRoundCount-1)
}

// applyRounds runs the network with round numbers XORed with roundMask: reversing their order inverts it.
func (p permutation) applyRounds(value, roundMask uint64) uint64 {
	for {
		left, right := value>>p.halfBitCount, value&p.mask
		for round := range uint64(feistelRoundCount) {
			left, right = right, left^mixBits(p.key^(round^roundMask)<<32^right)&p.mask
		}
		if value = right<<p.halfBitCount | left; value < p.size {
			return value
		}
	}
}
