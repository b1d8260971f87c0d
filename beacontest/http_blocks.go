package beacontest

import (
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strconv"

	"bifrost.internal/dutyd/duty"
)

// LostVote keeps a validator's attestation, sync message and payload attestation of one slot out of all blocks. Any
// other vote is in the next block that can have it, except that few sync messages are for a block that was not the
// canonical head when they were due, or are sent in a Period.
type LostVote struct {
	Validator duty.ValidatorIndex `json:"validator"`
	Slot      duty.Slot           `json:"slot"`
	// IsOrphaned keeps the votes in the blocks of the first branch, so that only a reorg loses them.
	IsOrphaned bool `json:"orphaned,omitempty"`
}

// addBlockRoutes adds the routes that show which duties were performed.
func addBlockRoutes(addRoute func(pattern string, endpoint Endpoint, parse parseFunc)) {
	for path, getBody := range map[string]func(nodeState, *http.Request) (object, error){
		"v1/beacon/headers":                     buildHeaderListBody,
		"v1/beacon/blocks/{id}/root":            buildBlockRootBody,
		"v2/beacon/blocks/{id}":                 buildBlockBody,
		"v2/beacon/blocks/{id}/attestations":    buildAttestationsBody,
		"v1/beacon/states/{id}/committees":      buildCommitteesBody,
		"v1/beacon/states/{id}/sync_committees": buildSyncCommitteeBody,
		"v1/beacon/states/{id}/ptc":             buildPayloadCommitteeBody,
	} {
		addRoute("GET /eth/"+path, EndpointBlocks, newObjectParser(getBody))
	}
}

// newObjectParser returns the parser of a route whose parameters getBody reads.
func newObjectParser(getBody func(nodeState, *http.Request) (object, error)) parseFunc {
	return func(r *http.Request) (int, encodeFunc, error) {
		return 0, func(e *encoder, s nodeState) error {
			body, err := getBody(s, r)
			if err != nil {
				return err
			}
			return e.writeMembers(body)
		}, nil
	}
}

// findBlock returns the block that id names by its slot or its root.
func (s nodeState) findBlock(id string) (Block, error) {
	var slot duty.Slot
	var root duty.Root
	switch {
	case slot.UnmarshalText([]byte(id)) == nil:
		return s.findBlockInSlot(slot)
	case root.UnmarshalText([]byte(id)) == nil:
		return s.findImportedBlock(root)
	}
	return Block{}, newStatusError(http.StatusBadRequest, "block ID is %.100q, expected a slot or a root", id)
}

func (s nodeState) findBlockInSlot(slot duty.Slot) (Block, error) {
	if block := s.chain.GetAncestor(s.head, slot); block.Slot == slot {
		return block, nil
	}
	return Block{}, newStatusError(http.StatusNotFound, "slot %d has no block", slot)
}

func buildBlockRootBody(s nodeState, r *http.Request) (object, error) {
	block, err := s.findBlock(r.PathValue("id"))
	return object{
		"data": object{"root": block.Root}, "execution_optimistic": s.hasEffect(setsOptimistic),
		"finalized": s.isFinalized(block),
	}, err
}

func (s nodeState) isFinalized(block Block) bool {
	return block.Slot <= s.chain.GetFirstSlot(s.chain.getFinalizedEpoch(s.head))
}

func parseQueryNumber[T ~uint64](r *http.Request, name string) (T, error) {
	value, err := strconv.ParseUint(r.URL.Query().Get(name), 10, 64)
	if err != nil {
		return 0, newStatusError(http.StatusBadRequest, "parameter %s: %v", name, err)
	}
	return T(value), nil
}

// buildHeaderListBody lists orphans too, as Lodestar does.
func buildHeaderListBody(s nodeState, r *http.Request) (object, error) {
	slot, err := parseQueryNumber[duty.Slot](r, "slot")
	var roots []duty.Root
	headers := []any{}
	for _, head := range append(s.listReplacedHeads(), s.head) {
		block, err := s.findImportedBlock(s.chain.GetAncestor(head, slot).Root)
		if err == nil && block.Slot == slot && !slices.Contains(roots, block.Root) {
			roots = append(roots, block.Root)
			headers = append(headers, buildHeaderBody(s, block)["data"])
		}
	}
	return object{"data": headers}, err
}

// listCommittees returns the committees of dutyType in slot, on the branch of block. A member of a payload or sync
// committee has one seat.
func (c *Chain) listCommittees(dutyType duty.Type, slot duty.Slot, block Block) (committees [][]duty.ValidatorIndex) {
	epoch := c.GetEpoch(slot)
	duties := c.GetDuties(dutyType, epoch, c.GetDependentRoot(dutyType, epoch, block))
	for index := range duties.GetValidators(slot) {
		committeeIndex := int(duties.GetDefinition(slot, index).CommitteeIndex)
		for len(committees) <= committeeIndex {
			committees = append(committees, []duty.ValidatorIndex{})
		}
		committees[committeeIndex] = append(committees[committeeIndex], index)
	}
	return committees
}

// encodeBits returns an SSZ bit vector in hex.
func encodeBits(bits []bool) string { return "0x" + hex.EncodeToString(packBits(bits)) }

func packBits(bits []bool) []byte {
	encoded := make([]byte, (len(bits)+7)/8)
	for index, isSet := range bits {
		if isSet {
			encoded[index/8] |= 1 << (index % 8)
		}
	}
	return encoded
}

// listVotes returns, for each member of committees, whether block has its vote of slot.
func (c *Chain) listVotes(block Block, slot duty.Slot, committees ...[]duty.ValidatorIndex) (votes []bool) {
	for _, member := range slices.Concat(committees...) {
		votes = append(votes, !slices.ContainsFunc(c.config.LostVotes, func(lost LostVote) bool {
			isSameVote := lost.Validator == member && lost.Slot == slot
			return isSameVote && (!lost.IsOrphaned || block.branch != c.canonical[0])
		}))
	}
	return votes
}

// listAttestations has Electra's format from FuluEpoch on, with one aggregate for the even committees and one for the
// odd. Before that, it has one aggregate per committee.
func (c *Chain) listAttestations(block Block) []object {
	attestations := []object{}
	firstSlot := max(c.GetParent(block).Slot, c.GetFirstSlot(max(c.GetEpoch(block.Slot), 1)-1))
	for slot := firstSlot; slot < block.Slot; slot++ {
		committees, groupCount := c.listCommittees(duty.Attester, slot, block), 2
		isElectra := c.GetEpoch(block.Slot) >= c.config.FuluEpoch
		if !isElectra {
			groupCount = len(committees)
		}
		for group := range min(groupCount, len(committees)) {
			var votes []bool
			committeeBits := make([]bool, maxCommitteesPerSlot)
			for index := group; index < len(committees); index += groupCount {
				committeeBits[index] = true
				votes = append(votes, c.listVotes(block, slot, committees[index])...)
			}
			data := object{"slot": slot, "index": strconv.Itoa(group)}
			attestation := object{"aggregation_bits": encodeBits(append(votes, true)), "data": data}
			if isElectra {
				attestation["committee_bits"] = encodeBits(committeeBits)
				data["index"] = "0"
			}
			if c.GetEpoch(slot) >= c.config.GloasEpoch {
				data["index"] = "1" // It is a vote on the payload.
			}
			attestations = append(attestations, attestation)
		}
	}
	return attestations
}

func buildAttestationsBody(s nodeState, r *http.Request) (object, error) {
	block, err := s.findBlock(r.PathValue("id"))
	if err != nil {
		return nil, err
	}
	version := s.chain.getForkName(s.chain.GetEpoch(block.Slot))
	return object{"version": version, "data": s.chain.listAttestations(block)}, nil
}

// buildBlockBody has only the votes of the previous slot's sync and payload committees.
func buildBlockBody(s nodeState, r *http.Request) (object, error) {
	block, err := s.findBlock(r.PathValue("id"))
	if err != nil {
		return nil, err
	}
	c, slot := s.chain, max(block.Slot, 1)-1
	body := object{"sync_aggregate": object{"sync_committee_bits": encodeBits(s.listSyncVotes(block))}}
	if c.GetEpoch(block.Slot) >= c.config.GloasEpoch {
		attestations := []object{}
		if c.GetParent(block).Slot == slot && c.GetEpoch(slot) >= c.config.GloasEpoch {
			votes := c.listVotes(block, slot, c.listCommittees(duty.PayloadAttester, slot, block)...)
			attestations = []object{{"aggregation_bits": encodeBits(votes), "data": object{"slot": slot}}}
		}
		body["payload_attestations"] = attestations
	}
	message := object{"slot": block.Slot, "parent_root": c.GetParent(block).Root, "body": body}
	return object{"version": c.getForkName(c.GetEpoch(block.Slot)), "data": object{"message": message}}, nil
}

// checkState returns an error unless the node has the request's state, and that is at most one period of periodLength
// from epoch. It has no state from before the finalized checkpoint.
func (s nodeState) checkState(r *http.Request, epoch, periodLength duty.Epoch) error {
	finalizedEpoch, stateEpoch := s.chain.getFinalizedEpoch(s.head), s.chain.GetEpoch(s.head.Slot)
	var slot duty.Slot
	switch id := r.PathValue("id"); {
	case id == "head", id == "": // The pattern of parseCommitteesRequest has no variable.
	case id == "finalized":
		stateEpoch = finalizedEpoch
	case slot.UnmarshalText([]byte(id)) != nil, slot > s.head.Slot, s.chain.GetEpoch(slot) < finalizedEpoch:
		return newStatusError(http.StatusNotFound, "state %.100q is unknown or pruned", id)
	default:
		stateEpoch = s.chain.GetEpoch(slot)
	}
	period, statePeriod := epoch/periodLength, stateEpoch/periodLength
	if period+1 < statePeriod || period > statePeriod+1 {
		return newStatusError(http.StatusBadRequest, "epoch %d is too far from the state's epoch %d", epoch, stateEpoch)
	}
	return nil
}

func buildCommitteesBody(s nodeState, r *http.Request) (object, error) {
	slot, err := parseQueryNumber[duty.Slot](r, "slot")
	rows := []object{}
	for index, members := range s.chain.listCommittees(duty.Attester, slot, s.head) {
		rows = append(rows, object{"index": strconv.Itoa(index), "slot": slot, "validators": members})
	}
	return object{"data": rows}, errors.Join(err, s.checkState(r, s.chain.GetEpoch(slot), 1))
}

func buildSyncCommitteeBody(s nodeState, r *http.Request) (object, error) {
	epoch, err := parseQueryNumber[duty.Epoch](r, "epoch")
	members := slices.Concat(s.chain.listCommittees(duty.SyncMessage, s.chain.GetFirstSlot(epoch), s.head)...)
	periodLength := duty.Epoch(s.chain.config.EpochsPerSyncPeriod)
	return object{"data": object{"validators": members}}, errors.Join(err, s.checkState(r, epoch, periodLength))
}

func buildPayloadCommitteeBody(s nodeState, r *http.Request) (object, error) {
	slot, err := parseQueryNumber[duty.Slot](r, "slot")
	members := slices.Concat(s.chain.listCommittees(duty.PayloadAttester, slot, s.head)...)
	body := object{"data": object{"slot": slot, "validators": members}}
	return body, errors.Join(err, s.checkState(r, s.chain.GetEpoch(slot), 1))
}
