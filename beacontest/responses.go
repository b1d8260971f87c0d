package beacontest

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// scheduleLeadEpochs is how long before an activation or an exit a lookup shows its epoch.
const scheduleLeadEpochs = 5

// nodeState is a node's state at the instant at which it evaluates a request. Its methods compute the responses, for
// both the Go and the HTTP adapter.
type nodeState struct {
	*view
	config *NodeConfig
	// localTime is the reading of the node's clock.
	localTime time.Duration
}

// getCurrentSlot returns the slot on the node's own clock, and at least the head's.
func (s nodeState) getCurrentSlot() duty.Slot { return max(s.chain.GetSlot(s.localTime), s.head.Slot) }

func (s nodeState) getDate() time.Time {
	if s.config.OmitsDate {
		return time.Time{}
	}
	return s.chain.GetTime(s.localTime).Truncate(time.Second).UTC()
}

func (s nodeState) getGenesis() upstream.Genesis {
	return upstream.Genesis{Time: s.chain.config.GenesisTime, ValidatorsRoot: s.chain.GetGenesisValidatorsRoot()}
}

func (s nodeState) getSpec() map[string]string {
	config := s.chain.config
	if s.hasFault(FaultWrongSpec) {
		config.SlotDuration *= 2
	}
	if s.from < s.config.UpgradeTime {
		config.GloasEpoch = cmp.Or(s.config.OutdatedGloasEpoch, duty.FarFutureEpoch)
		config.ShortSlotEpoch, config.ShortSlotDuration = s.config.OutdatedShortSlotEpoch, 0
		if config.ShortSlotEpoch != 0 {
			config.ShortSlotDuration = config.SlotDuration / 2
		}
	}
	spec := map[string]string{"CONFIG_NAME": "dutysim"}
	if config.ShortSlotDuration != 0 {
		spec["EIP8198_FORK_EPOCH"] = strconv.FormatUint(uint64(config.ShortSlotEpoch), 10)
		spec["SLOT_DURATION_MS_EIP8198"] = strconv.FormatInt(config.ShortSlotDuration.Milliseconds(), 10)
	}
	for key, value := range map[string]uint64{
		"SLOT_DURATION_MS": uint64(config.SlotDuration.Milliseconds()), "SLOTS_PER_EPOCH": config.SlotsPerEpoch,
		"EPOCHS_PER_SYNC_COMMITTEE_PERIOD": config.EpochsPerSyncPeriod, "SYNC_COMMITTEE_SIZE": config.SyncCommitteeSize,
		"PTC_SIZE":          config.PayloadCommitteeSize,
		"ALTAIR_FORK_EPOCH": uint64(config.AltairEpoch), "FULU_FORK_EPOCH": uint64(config.FuluEpoch),
		"GLOAS_FORK_EPOCH": uint64(config.GloasEpoch),
	} {
		spec[key] = strconv.FormatUint(value, 10)
	}
	if config.SlotDuration%time.Second == 0 {
		spec["SECONDS_PER_SLOT"] = strconv.FormatInt(int64(config.SlotDuration/time.Second), 10)
	}
	for _, due := range dueBasisPoints {
		if due.keyPrefix != "" {
			spec[due.keyPrefix+"_DUE_BPS"] = strconv.FormatInt(due.beforeGloas, 10)
		}
		if due.gloas != due.beforeGloas {
			spec[due.keyPrefix+"_DUE_BPS_GLOAS"] = strconv.FormatInt(due.gloas, 10)
		}
	}
	return spec
}

func (s nodeState) getSyncStatus() upstream.SyncStatus {
	status := upstream.SyncStatus{
		HeadSlot: s.head.Slot, IsSyncing: s.hasEffect(setsSyncing), IsOptimistic: s.hasEffect(setsOptimistic),
		Date: s.getDate(),
	}
	if status.IsSyncing || s.config.ZeroSyncDistance == s.hasFault(FaultSyncDistanceChange) {
		status.SyncDistance = uint64(s.getCurrentSlot() - s.head.Slot)
	}
	return status
}

func (s nodeState) getCheckpoints() upstream.FinalityCheckpoints {
	getCheckpoint := func(epoch duty.Epoch) upstream.Checkpoint {
		if epoch == 0 {
			return upstream.Checkpoint{} // The genesis state holds a zero root.
		}
		return upstream.Checkpoint{Epoch: epoch, Root: s.chain.GetAncestor(s.head, s.chain.GetFirstSlot(epoch)).Root}
	}
	return upstream.FinalityCheckpoints{
		PreviousJustified: getCheckpoint(s.chain.findJustifiedEpoch(s.head, max(s.chain.GetEpoch(s.head.Slot), 1)-1)),
		CurrentJustified:  getCheckpoint(s.chain.GetJustifiedEpoch(s.head)),
		Finalized:         getCheckpoint(s.chain.getFinalizedEpoch(s.head)),
		IsOptimistic:      s.hasEffect(setsOptimistic),
	}
}

func validateQueryIDCount(idCount int) error {
	if idCount > upstream.MaxQueryIDCount {
		return newStatusError(http.StatusBadRequest, "query has %d ids, expected at most %d",
			idCount, upstream.MaxQueryIDCount)
	}
	return nil
}

// selectState returns s with the block of stateRoot as its head. A block's root stands for that of its state.
func (s nodeState) selectState(stateRoot duty.Root) (nodeState, error) {
	block, err := s.findImportedBlock(stateRoot)
	s.view = new(*s.view)
	s.head = block
	return s, err
}

// convertKey maps a key of GetPublicKey to that of the same index on the node's network, and back. Another network has
// other validators.
func (s nodeState) convertKey(key duty.PublicKey) duty.PublicKey {
	if s.hasFault(FaultOtherChain) {
		key[1] ^= 0xff
	}
	return key
}

// lookUpValidators calls addRow, in increasing index, for each of ids that the head's state has.
func (s nodeState) lookUpValidators(ids []upstream.ValidatorID, addRow func(*upstream.Validator) error) error {
	indices := make([]duty.ValidatorIndex, 0, len(ids))
	for _, id := range ids {
		if id.PublicKey.IsZero() {
			indices = append(indices, id.Index)
		} else if index, ok := GetValidatorIndex(s.convertKey(id.PublicKey)); ok {
			indices = append(indices, index)
		}
	}
	slices.Sort(indices)
	headEpoch := s.chain.GetEpoch(s.head.Slot)
	hideUnscheduled := func(epoch duty.Epoch) duty.Epoch {
		if epoch > headEpoch+scheduleLeadEpochs {
			return duty.FarFutureEpoch
		}
		return epoch
	}
	var row upstream.Validator
	for _, index := range slices.Compact(indices) {
		if lifecycle := s.chain.GetLifecycle(index); lifecycle.DepositEpoch <= headEpoch {
			row = upstream.Validator{
				Index: index, PublicKey: s.convertKey(GetPublicKey(index)),
				ActivationEpoch: hideUnscheduled(lifecycle.ActivationEpoch), ExitEpoch: hideUnscheduled(lifecycle.ExitEpoch),
			}
			if err := addRow(&row); err != nil {
				return err
			}
		}
	}
	return nil
}

type dutyRequest struct {
	endpoint Endpoint
	epoch    duty.Epoch
	indices  []duty.ValidatorIndex
	isV2     bool
}

var endpointDutyTypes = map[Endpoint]duty.Type{
	EndpointAttester: duty.Attester, EndpointProposer: duty.Proposer, EndpointSync: duty.SyncMessage,
	EndpointPTC: duty.PayloadAttester,
}

func (r *dutyRequest) countRows(node *Node) int {
	if r.endpoint == EndpointProposer {
		return int(node.GetChain().config.SlotsPerEpoch)
	}
	return len(r.indices)
}

// isUnanswered reports whether FaultEarlyRequestHangs applies to request.
func (s nodeState) isUnanswered(request *dutyRequest) bool {
	return s.hasFault(FaultEarlyRequestHangs) && request.epoch > s.chain.GetEpoch(s.getCurrentSlot())
}

// getDependentRoot returns the root that the response names, or the error with which a node rejects the request.
func (s nodeState) getDependentRoot(request *dutyRequest) (duty.Root, error) {
	dutyType, currentEpoch := endpointDutyTypes[request.endpoint], s.chain.GetEpoch(s.getCurrentSlot())
	if s.isUnanswered(request) {
		return duty.Root{}, errNoResponse
	}
	if err := s.validateDutyRequest(request, currentEpoch); err != nil || dutyType == duty.SyncMessage {
		return duty.Root{}, err
	}
	rootEpoch := s.chain.GetDependentEpoch(dutyType, request.epoch)
	if dutyType == duty.Proposer && !request.isV2 {
		rootEpoch = min(request.epoch, currentEpoch) // For the next epoch, Prysm and Lodestar report R(current epoch).
	}
	isForkCommittee := dutyType == duty.PayloadAttester && request.epoch == s.chain.config.GloasEpoch
	if s.hasFault(FaultWrongDependentRoot) || isForkCommittee && s.config.NamesEarlierForkRoot {
		rootEpoch = max(rootEpoch, 1) - 1
	}
	return s.chain.GetBoundaryRoot(s.head, rootEpoch), nil
}

func (s nodeState) validateDutyRequest(request *dutyRequest, currentEpoch duty.Epoch) error {
	maxEpoch, forkTestEpoch := currentEpoch+1, min(request.epoch, currentEpoch)
	if request.endpoint == EndpointSync {
		periodLength := duty.Epoch(s.chain.config.EpochsPerSyncPeriod)
		maxEpoch, forkTestEpoch = (currentEpoch/periodLength+2)*periodLength-1, request.epoch
	}
	switch {
	case request.isV2 && s.config.V1Only:
		return newStatusError(http.StatusNotFound, "the v2 proposer endpoint is missing")
	case s.hasFault(FaultSyncing):
		return newStatusError(http.StatusServiceUnavailable, "node is syncing: head slot %d, current slot %d",
			s.head.Slot, s.getCurrentSlot())
	case request.epoch > maxEpoch:
		return newStatusError(http.StatusBadRequest, "epoch %d is above the highest available epoch %d",
			request.epoch, maxEpoch)
	case !s.chain.IsEnabled(endpointDutyTypes[request.endpoint], forkTestEpoch):
		return newStatusError(http.StatusBadRequest, "epoch %d is before the fork that adds %s duties",
			forkTestEpoch, request.endpoint)
	case request.endpoint != EndpointProposer && len(request.indices) == 0:
		return newStatusError(http.StatusBadRequest, "array of validator indices is empty")
	}
	rejection := s.findFault(FaultRejectsExited)
	rejectsExited := rejection != nil && request.endpoint == cmp.Or(rejection.Endpoint, EndpointAttester)
	for _, index := range request.indices {
		if lifecycle := s.chain.GetLifecycle(index); lifecycle.DepositEpoch > currentEpoch {
			return newStatusError(http.StatusBadRequest, "unknown validator index %d", index)
		} else if rejectsExited && lifecycle.ExitEpoch <= request.epoch {
			return newStatusError(cmp.Or(rejection.StatusCode, http.StatusInternalServerError), "validator %d has exited", index)
		}
	}
	return nil
}

// listDuties calls addRow for each row of the response to a valid request, until it returns an error.
func (s nodeState) listDuties(request *dutyRequest, addRow upstream.AddDutyFunc) (err error) {
	isBeforeEpoch := s.chain.GetEpoch(s.head.Slot) < request.epoch
	if request.endpoint == EndpointPTC && isBeforeEpoch && s.hasFault(FaultEmptyPayloadCommittee) {
		return nil
	}
	dutyType, isInconsistent := endpointDutyTypes[request.endpoint], s.hasFault(FaultInconsistentBody)
	duties := s.chain.GetDuties(dutyType, request.epoch, s.chain.GetDependentRoot(dutyType, request.epoch, s.head))
	var row duty.Definition
	sendRow := func(definition duty.Definition) {
		if row = definition; isInconsistent && dutyType != duty.SyncMessage {
			row.Slot += s.chain.GetFirstSlot(1)
		}
		row.PublicKey = s.convertKey(row.PublicKey)
		if s.hasFault(FaultEmptySyncIndices) {
			row.SyncCommitteeIndices = nil
		}
		if err == nil {
			err = addRow(&row)
		}
	}
	firstSlot := s.chain.GetFirstSlot(request.epoch)
	for slot := firstSlot; dutyType == duty.Proposer && slot < s.chain.GetFirstSlot(request.epoch+1); slot++ {
		if index, ok := duties.findProposer(slot); ok { // Lodestar lists a proposer for slot 0 too.
			sendRow(duties.GetDefinition(slot, index))
		}
	}
	for _, index := range request.indices {
		if definition, ok := duties.GetCommittee(index); ok {
			sendRow(definition)
		}
	}
	if isInconsistent && dutyType == duty.SyncMessage {
		index := duty.ValidatorIndex(s.chain.config.ValidatorCount)
		sendRow(duty.Definition{
			PublicKey: GetPublicKey(index), ValidatorIndex: index, SyncCommitteeIndices: []duty.SyncCommitteeIndex{0},
		})
	}
	return err
}
