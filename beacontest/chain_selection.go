package beacontest

import "bifrost.internal/dutyd/duty"

// selection is a set of committee members: the validators in the first positionCount positions of a shuffling that
// are active in activeEpoch. The zero value is empty.
type selection struct {
	chain         *Chain
	shuffling     permutation
	positionCount uint64
	activeEpoch   duty.Epoch
}

// getSelection returns the members of all attestation or payload committees of the epoch.
func (d Duties) getSelection() selection {
	config := &d.chain.config
	switch {
	case d.domain == domainAttester:
		return selection{d.chain, d.shuffling, config.ValidatorCount, d.epoch}
	case d.domain == domainPayload && d.isEnabled:
		return selection{d.chain, d.shuffling, config.PayloadCommitteeSize * config.SlotsPerEpoch, d.epoch}
	}
	return selection{}
}

// getSyncSelection returns the sync committee of epoch. It is drawn one period ahead, so it can hold exited validators.
func (c *Chain) getSyncSelection(epoch duty.Epoch) selection {
	if epoch < c.config.AltairEpoch {
		return selection{}
	}
	period := uint64(epoch) / c.config.EpochsPerSyncPeriod
	shuffling := newPermutation(computeHash(domainSync, c.config.Seed, period), c.config.ValidatorCount)
	return selection{c, shuffling, c.config.SyncCommitteeSize, duty.Epoch((max(period, 1) - 1) * c.config.EpochsPerSyncPeriod)}
}

func (s selection) findPosition(index duty.ValidatorIndex) (uint64, bool) {
	if uint64(index) >= s.shuffling.size {
		return 0, false
	}
	position := s.shuffling.getPosition(uint64(index))
	return position, position < s.positionCount && s.chain.IsActive(index, s.activeEpoch)
}

func (s selection) yieldMembers(firstPosition, stride uint64, yield func(duty.ValidatorIndex) bool) {
	for position := firstPosition; position < min(s.positionCount, s.shuffling.size); position += stride {
		index := duty.ValidatorIndex(s.shuffling.getIndex(position))
		if s.chain.IsActive(index, s.activeEpoch) && !yield(index) {
			return
		}
	}
}
