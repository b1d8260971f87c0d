package inclusion

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
)

// bitfield is an SSZ bit list or bit vector.
type bitfield []byte

func (b *bitfield) UnmarshalText(text []byte) (err error) {
	*b, err = hex.DecodeString(strings.TrimPrefix(string(text), "0x"))
	return err
}

func (b bitfield) hasBit(index int) bool { return b[index/8]>>(index%8)&1 == 1 }

// appendVoters appends the members whose bit is set. A list has one more bit than members, which marks its end.
func (b bitfield) appendVoters(voters, members []duty.ValidatorIndex, isList bool) ([]duty.ValidatorIndex, error) {
	isValid := len(b) == (len(members)+7)/8
	if isList {
		isValid = len(b) == len(members)/8+1 && b[len(b)-1]>>(len(members)%8) == 1
	}
	if !isValid {
		return nil, fmt.Errorf("a bitfield of %d bytes does not fit a committee of %d", len(b), len(members))
	}
	for index, member := range members {
		if b.hasBit(index) {
			voters = append(voters, member)
		}
	}
	return voters, nil
}

// readState calls read with each of stateIDs, and then with the first slot of epoch, until an upstream serves one.
// A beacon node has the first ones in memory, and may have to rebuild the last.
func (c *chain) readState(epoch duty.Epoch, stateIDs []string, read func(statePath string) error) error {
	for _, stateID := range append(stateIDs, fmt.Sprint(c.spec.FirstSlot(epoch))) {
		if err := read("/eth/v1/beacon/states/" + stateID); !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrRefused) {
			return err
		}
	}
	return errStateUnavailable
}

// listShufflingStates returns the named states that can have the committees of c.slot. A state has those of three
// epochs, and the finalized one is usually two epochs before the head.
func (c *chain) listShufflingStates() []string {
	if c.spec.EpochOf(c.head.Slot) > c.spec.EpochOf(c.slot)+1 {
		return []string{"head", "finalized"}
	}
	return []string{"head"}
}

type beaconCommittee struct {
	Index      int `json:",string"`
	Slot       duty.Slot
	Validators []duty.ValidatorIndex
}

type attestation struct {
	AggregationBits bitfield `json:"aggregation_bits"`
	// CommitteeBits exists from Electra on. Before that, Data.Index is the only committee.
	CommitteeBits bitfield `json:"committee_bits"`
	Data          struct {
		Slot  duty.Slot
		Index int `json:",string"`
	}
}

// listMembers returns the validators to which the aggregation bits refer. committees is sorted by index.
func (a *attestation) listMembers(committees []beaconCommittee) (members []duty.ValidatorIndex) {
	for _, candidate := range committees {
		isSelected := a.CommitteeBits == nil && candidate.Index == a.Data.Index
		if isSelected || (candidate.Index < 8*len(a.CommitteeBits) && a.CommitteeBits.hasBit(candidate.Index)) {
			members = append(members, candidate.Validators...)
		}
	}
	return members
}

func (c *chain) fetchAttestationCommittees() (result committee, err error) {
	var committees []beaconCommittee
	epoch := c.spec.EpochOf(c.slot)
	if err := c.readState(epoch, c.listShufflingStates(), func(statePath string) (err error) {
		target := fmt.Sprintf("%s/committees?epoch=%d&slot=%d", statePath, epoch, c.slot)
		committees, err = fetchArray[beaconCommittee](c, target, "data")
		return err
	}); err != nil {
		return result, err
	}
	// A server can ignore the parameter slot.
	committees = slices.DeleteFunc(committees, func(candidate beaconCommittee) bool { return candidate.Slot != c.slot })
	slices.SortFunc(committees, func(a, b beaconCommittee) int { return a.Index - b.Index })
	for index, candidate := range committees {
		if candidate.Index != index {
			return result, fmt.Errorf("committee %d of slot %d is missing", index, c.slot)
		}
		result.members = append(result.members, candidate.Validators...)
	}
	result.fetchVoters = func(root duty.Root) (voters []duty.ValidatorIndex, err error) {
		attestations, err := fetchArray[attestation](c, fmt.Sprintf("/eth/v2/beacon/blocks/%s/attestations", root), "data")
		for _, a := range attestations {
			if err == nil && a.Data.Slot == c.slot {
				c.runTask(func() { voters, err = a.AggregationBits.appendVoters(voters, a.listMembers(committees), true) })
			}
		}
		return voters, err
	}
	return result, result.checkMembers()
}

// checkMembers refuses an empty committee, which would make every duty look reassigned.
func (c *committee) checkMembers() error {
	if len(c.members) == 0 {
		return errStateUnavailable
	}
	return nil
}

func getBlockTarget(root duty.Root) string { return fmt.Sprint("/eth/v2/beacon/blocks/", root) }

// fetchSyncCommittee returns the committee of the next slot, whose block has the messages.
func (c *chain) fetchSyncCommittee() (result committee, err error) {
	epoch, periodLength := c.spec.EpochOf(c.slot+1), duty.Epoch(c.spec.EpochsPerSyncCommitteePeriod)
	var stateIDs []string
	if c.spec.EpochOf(c.head.Slot)/periodLength == epoch/periodLength {
		stateIDs = []string{"head"}
	}
	if err := c.readState(epoch, stateIDs, func(statePath string) (err error) {
		target := fmt.Sprintf("%s/sync_committees?epoch=%d", statePath, epoch)
		result.members, err = fetchValue[[]duty.ValidatorIndex](c, target, "data", "validators")
		return err
	}); err != nil {
		return result, err
	}
	result.fetchVoters = func(root duty.Root) ([]duty.ValidatorIndex, error) {
		bits, err := fetchValue[bitfield](c, getBlockTarget(root),
			"data", "message", "body", "sync_aggregate", "sync_committee_bits")
		if err != nil {
			return nil, err
		}
		return bits.appendVoters(nil, result.members, false)
	}
	return result, result.checkMembers()
}

type payloadCommittee struct {
	Slot       duty.Slot
	Validators []duty.ValidatorIndex
}

func (c *chain) fetchPayloadCommittee() (result committee, err error) {
	if err := c.readState(c.spec.EpochOf(c.slot), c.listShufflingStates(), func(statePath string) error {
		found, err := fetchValue[payloadCommittee](c, fmt.Sprintf("%s/ptc?slot=%d", statePath, c.slot), "data")
		if found.Slot == c.slot {
			result.members = found.Validators
		}
		return err
	}); err != nil {
		return result, err
	}
	result.fetchVoters = func(root duty.Root) (voters []duty.ValidatorIndex, err error) {
		attestations, err := fetchArray[attestation](c, getBlockTarget(root),
			"data", "message", "body", "payload_attestations")
		for _, a := range attestations {
			if err == nil && a.Data.Slot == c.slot {
				voters, err = a.AggregationBits.appendVoters(voters, result.members, false)
			}
		}
		return voters, err
	}
	return result, result.checkMembers()
}
