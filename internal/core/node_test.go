package core_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

const (
	// branchNames determines the duties: validator i+1 has the proposals, the PTC seats and the sync committee seat of
	// branch i. Rows that are served under another branch's root are therefore detected.
	branchNames = "abcdex"
	// pendingValidator is listed, but only a node with knowsPending finds it.
	pendingValidator = 9
)

// block is named by its branch and slot, as in a340.
type block struct {
	branch byte
	slot   duty.Slot
	parent *block
}

func (b *block) getRoot() (root duty.Root) {
	if b != nil {
		root[0] = b.branch
		binary.BigEndian.PutUint64(root[1:], uint64(b.slot))
	}
	return root
}

// findLastBefore returns the last block of b's chain before slot, or the genesis block.
func (b *block) findLastBefore(slot duty.Slot) *block {
	for b.slot >= slot && b.parent != nil {
		b = b.parent
	}
	return b
}

func formatRoot(root duty.Root) string {
	return fmt.Sprintf("%c%d", root[0], binary.BigEndian.Uint64(root[1:]))
}

func getBranchValidator(branch byte) duty.ValidatorIndex {
	return duty.ValidatorIndex(slices.Index([]byte(branchNames), branch) + 1)
}

// blockTree holds each branch's blocks, after the block that it forks from.
type blockTree map[byte][]*block

// addBranch adds a branch with a block in every slot after base, up to lastSlot. A nil base starts another chain.
func (t blockTree) addBranch(branch byte, base *block, lastSlot duty.Slot) {
	if base == nil {
		base = &block{branch: branch}
	}
	t[branch] = []*block{base}
	for slot := base.slot + 1; slot <= lastSlot; slot++ {
		base = &block{branch, slot, base}
		t[branch] = append(t[branch], base)
	}
}

// getBlock returns the named block. A new one is a child of its branch's last block before it.
func (t blockTree) getBlock(name string) *block {
	branch, slot := name[0], duty.Slot(mustGetValue(strconv.ParseUint(name[1:], 10, 64)))
	parent := t[branch][0]
	for _, b := range t[branch] {
		if b.slot <= slot && b.slot >= parent.slot {
			parent = b
		}
	}
	if parent.slot == slot {
		return parent
	}
	t[branch] = append(t[branch], &block{branch, slot, parent})
	return t[branch][len(t[branch])-1]
}

// node is a beacon node that answers as the Beacon API specifies. It shares no rule with the machine.
type node struct {
	spec duty.ChainSpec
	head *block
	// dutyHead is the head from which the duty endpoints answer, or nil for head.
	dutyHead *block
	// routedHead, unless nil, answers the one-index and attester requests for routedEpoch, as a load balancer's other
	// backend does.
	routedHead  *block
	routedEpoch duty.Epoch
	// clockError is added to true time.
	clockError time.Duration
	// streamMode is the reaction to a subscription: open, hang, refuse, or drop to close it after its headers.
	// With delay-close, a stream that the machine closes stays open until the command close-stream.
	streamMode   string
	isStreamOpen bool
	// justifiedLag is the distance from the head's epoch to the justified one.
	justifiedLag duty.Epoch

	isOptimistic, knowsPending, lacksProposerV2, lacksHeader, reportsAttesterRootInPTC, reportsEarlierRoots bool
	// flagsEvents sets the optimistic flag in every event. reportsEarlierProbeRoots is reportsEarlierRoots for
	// one-index requests.
	flagsEvents, reportsEarlierProbeRoots bool
	// omitsAttester leaves the last active validator out of the attester duties.
	omitsAttester bool
	// hasOtherAttesters lets every validator attest in slot 22 of the epoch, under any root.
	hasOtherAttesters bool
	// swapsKeys gives validators 5 and 6 each other's public key, and swapsLookupKeys does so only in lookups.
	swapsKeys, swapsLookupKeys bool
	// hasOtherCommittee serves the sync committee of branch b under any head, and hasOtherProposers its proposers and
	// payload committees under any root.
	hasOtherCommittee, hasOtherProposers bool
	// rejectedSyncIndex, unless zero, is left out of sync requests. Lookups show exitedIndex, unless zero, as exited.
	rejectedSyncIndex, exitedIndex duty.ValidatorIndex
	// reportsHeadInV1 names the head as the root of the next epoch's v1 proposers.
	reportsHeadInV1 bool
	// reportsOwnRootInV1 names the root on which v1 proposers depend.
	reportsOwnRootInV1 bool
	// hasEmptyCommittees serves payload and sync committees without rows.
	hasEmptyCommittees bool
	// exchangesEventRoots exchanges the two dependent roots of each head event.
	exchangesEventRoots bool
	// lacksStateLookup refuses lookups in a named state, and lacksHeadState only those in the state of its head.
	lacksStateLookup, lacksHeadState bool
	// replacedHeads holds the earlier heads, whose blocks the node still serves by root, unless lacksHeaderByRoot.
	replacedHeads     []*block
	lacksHeaderByRoot bool
	// retainsBlocks makes a move to a lower slot a reorg instead of a restart behind.
	retainsBlocks      bool
	isExecutionOffline bool
	// signedBranches says which branch the sync committee signs from which slot on. Without it, blocks are refused.
	signedBranches []signedBranch
}

type signedBranch struct {
	firstSlot duty.Slot
	branch    byte
	share     float64
}

// parseSignedBranches reads a list such as a0,b342@0.4. The share is 0.95 by default.
func parseSignedBranches(text string) (branches []signedBranch) {
	for entry := range strings.SplitSeq(text, ",") {
		name, share, _ := strings.Cut(entry, "@")
		branches = append(branches, signedBranch{
			duty.Slot(parseInt(name[1:])), name[0], mustGetValue(strconv.ParseFloat(cmp.Or(share, "0.95"), 64)),
		})
	}
	return branches
}

// buildParticipationResponse gives a tenth of the seats to a block whose parent's branch the committee has not signed.
func (n *node) buildParticipationResponse(root duty.Root) exchange.Response {
	b := n.findBlock(root)
	if b == nil || n.signedBranches == nil {
		return newFailure(exchange.StatusNotFound)
	}
	for _, signed := range slices.Backward(n.signedBranches) {
		if signed.firstSlot < b.slot && signed.branch == b.parent.branch {
			return exchange.Response{Participation: signed.share}
		} else if signed.firstSlot < b.slot {
			break
		}
	}
	return exchange.Response{Participation: 0.1}
}

func (n *node) setOption(key, value string, blocks blockTree) {
	parseEpoch := func() duty.Epoch {
		if value == "never" {
			return duty.FarFutureEpoch
		}
		return duty.Epoch(parseInt(value))
	}
	flags := map[string]*bool{
		"optimistic": &n.isOptimistic, "knows-pending": &n.knowsPending, "no-proposer-v2": &n.lacksProposerV2,
		"no-header":            &n.lacksHeader,
		"attester-root-in-ptc": &n.reportsAttesterRootInPTC, "earlier-roots": &n.reportsEarlierRoots,
		"optimistic-events": &n.flagsEvents, "earlier-probe-roots": &n.reportsEarlierProbeRoots,
		"omits-attester":   &n.omitsAttester,
		"names-head-in-v1": &n.reportsHeadInV1, "no-header-by-root": &n.lacksHeaderByRoot,
		"retains-blocks": &n.retainsBlocks, "names-own-root-in-v1": &n.reportsOwnRootInV1,
		"empty-committees": &n.hasEmptyCommittees, "exchanges-event-roots": &n.exchangesEventRoots,
		"no-state-lookup": &n.lacksStateLookup, "no-head-state": &n.lacksHeadState,
		"swaps-keys": &n.swapsKeys, "swaps-lookup-keys": &n.swapsLookupKeys, "other-committee": &n.hasOtherCommittee,
		"execution-offline": &n.isExecutionOffline,
		"other-proposers":   &n.hasOtherProposers, "other-attesters": &n.hasOtherAttesters,
	}
	switch key {
	case "head":
		n.setHead(blocks.getBlock(value))
	case "duty-head":
		n.dutyHead = blocks.getBlock(value)
	case "routed-head":
		n.routedHead = blocks.getBlock(value)
	case "routed-epoch":
		n.routedEpoch = parseEpoch()
	case "signed":
		n.signedBranches = parseSignedBranches(value)
	case "rejects-in-sync":
		n.rejectedSyncIndex = duty.ValidatorIndex(parseInt(value))
	case "exited":
		n.exitedIndex = duty.ValidatorIndex(parseInt(value))
	case "clock-error":
		n.clockError = parseDuration(value)
	case "stream":
		n.streamMode = value
	case "justified-lag":
		n.justifiedLag = parseEpoch()
	case "genesis":
		n.spec.GenesisValidatorsRoot = duty.Root{byte(parseInt(value))}
	case "genesis-delay":
		n.spec.GenesisTime = n.spec.GenesisTime.Add(parseDuration(value))
	case "slot-duration":
		n.spec.SlotDuration = parseDuration(value)
	case "slot-change":
		epoch, duration, _ := strings.Cut(value, ":")
		n.spec.SlotSchedule = duty.SlotSchedule{
			{SlotDuration: n.spec.SlotDuration}, {Epoch: duty.Epoch(parseInt(epoch)), SlotDuration: parseDuration(duration)},
		}
	case "slots-per-epoch":
		n.spec.SlotsPerEpoch = uint64(parseInt(value))
	case "sync-period":
		n.spec.EpochsPerSyncCommitteePeriod = uint64(parseInt(value))
	case "altair":
		n.spec.AltairForkEpoch = parseEpoch()
	case "fulu":
		n.spec.FuluForkEpoch = parseEpoch()
	case "gloas":
		n.spec.GloasForkEpoch = parseEpoch()
	case "attester-offset", "aggregator-offset":
		dutyType := mustGetValue(duty.ParseType(key[:len(key)-len("-offset")]))
		n.spec.Offsets[dutyType], n.spec.GloasOffsets[dutyType] = parseDuration(value), parseDuration(value)
	default:
		if flags[key] == nil {
			panic("unknown node option " + key)
		}
		*flags[key] = value != "false"
	}
}

// setHead treats a move to a lower slot as a restart behind, which loses the later blocks.
func (n *node) setHead(head *block) {
	n.replacedHeads = append(slices.Clip(n.replacedHeads), n.head)
	if !n.retainsBlocks && head.slot < n.head.slot {
		n.replacedHeads = nil
	}
	n.head, n.dutyHead = head, nil
}

// findBlock returns any block that is or was an ancestor of one of the node's heads, or nil.
func (n *node) findBlock(root duty.Root) *block {
	for _, b := range append([]*block{n.head, n.dutyHead, n.routedHead}, n.replacedHeads...) {
		for ; b != nil; b = b.parent {
			if b.getRoot() == root {
				return b
			}
		}
	}
	return nil
}

func (n *node) buildHeaderResponse(root duty.Root) exchange.Response {
	b := n.findBlock(root)
	if b == nil || n.lacksHeader || n.lacksHeaderByRoot {
		return newFailure(exchange.StatusNotFound)
	}
	return exchange.Response{Header: exchange.BlockHeader{
		Slot: b.slot, Block: root, Parent: b.parent.getRoot(), State: root, IsOptimistic: n.isOptimistic,
	}}
}

// hasState reports whether the node serves the state of an ancestor of its head. A block's root stands for that of its
// state.
func (n *node) hasState(root duty.Root) bool {
	for b := n.head; b != nil; b = b.parent {
		if b.getRoot() == root {
			return b != n.head || !n.lacksHeadState
		}
	}
	return false
}

// getBoundaryRoot returns R(epoch-distance) on the chain of head.
func (n *node) getBoundaryRoot(head *block, epoch, distance duty.Epoch) duty.Root {
	return head.findLastBefore(n.spec.FirstSlot(epoch - min(distance, epoch))).getRoot()
}

func (n *node) newHeadEvent(head *block) exchange.Event {
	epoch := n.spec.EpochOf(head.slot)
	event := exchange.Event{
		Kind: exchange.Head, Slot: head.slot, Block: head.getRoot(), IsOptimistic: n.isOptimistic || n.flagsEvents,
		PreviousRoot: n.getBoundaryRoot(head, epoch, 1), CurrentRoot: n.getBoundaryRoot(head, epoch, 0),
	}
	if n.exchangesEventRoots {
		event.PreviousRoot, event.CurrentRoot = event.CurrentRoot, event.PreviousRoot
	}
	return event
}

// newReorgEvent measures the depth from the old head to the common ancestor.
func (n *node) newReorgEvent(head *block) exchange.Event {
	ancestor := n.head
	for ancestor.parent != nil && head.findLastBefore(ancestor.slot+1) != ancestor {
		ancestor = ancestor.parent
	}
	return exchange.Event{
		Kind: exchange.ChainReorg, Slot: head.slot, Block: head.getRoot(), IsOptimistic: n.isOptimistic,
		OldHead: n.head.getRoot(), Depth: uint64(n.head.slot - ancestor.slot),
	}
}

func newFailure(statusCode int) exchange.Response {
	if statusCode == 0 {
		return exchange.Response{Err: errors.New("connection refused")}
	}
	return exchange.Response{Err: fmt.Errorf("status %d", statusCode), StatusCode: statusCode}
}

// buildResponse answers request at the true time now.
func (n *node) buildResponse(request *exchange.Request, now time.Time) exchange.Response {
	now = now.Add(n.clockError)
	dutyHead, clockEpoch := n.head, n.spec.EpochOf(n.spec.SlotAt(now))
	if n.dutyHead != nil {
		dutyHead = n.dutyHead
	}
	isAttesterRoute := request.Kind == exchange.ProbeRoot || request.Endpoint == dutyset.AttesterEndpoint
	if n.routedHead != nil && isAttesterRoute && request.Epoch == n.routedEpoch {
		dutyHead = n.routedHead
	}
	switch kind := request.Kind; {
	case kind == exchange.FetchGenesis:
		return exchange.Response{
			Genesis: exchange.Genesis{Time: n.spec.GenesisTime, ValidatorsRoot: n.spec.GenesisValidatorsRoot},
		}
	case kind == exchange.FetchSpec:
		parameters := exchange.Parameters(n.spec)
		parameters.GenesisTime, parameters.GenesisValidatorsRoot = time.Time{}, duty.Root{}
		return exchange.Response{Parameters: &parameters}
	case now.Before(n.spec.GenesisTime):
		return newFailure(exchange.StatusServiceUnavailable)
	case kind == exchange.FetchHead && request.IsFallback:
		return exchange.Response{Head: exchange.HeadHeader{Slot: n.head.slot, IsOptimistic: n.isOptimistic}}
	case kind == exchange.FetchHead && n.lacksHeader:
		return newFailure(exchange.StatusNotFound)
	case kind == exchange.FetchHead:
		return exchange.Response{Head: exchange.HeadHeader{
			Slot: n.head.slot, Block: n.head.getRoot(), Parent: n.head.parent.getRoot(), State: n.head.getRoot(),
			IsOptimistic: n.isOptimistic, Date: now.Truncate(time.Second),
		}}
	case kind == exchange.FetchHeaderByRoot:
		return n.buildHeaderResponse(request.BlockRoot)
	case kind == exchange.FetchExecutionStatus:
		return exchange.Response{Head: exchange.HeadHeader{Slot: n.head.slot}, IsExecutionOffline: n.isExecutionOffline}
	case kind == exchange.FetchParticipation:
		return n.buildParticipationResponse(request.BlockRoot)
	case kind == exchange.FetchBoundaryRoot:
		if b := n.head.findLastBefore(n.spec.FirstSlot(request.Epoch)); n.spec.EpochOf(b.slot)+1 == request.Epoch {
			return exchange.Response{Root: b.getRoot()}
		}
		return exchange.Response{}
	case kind == exchange.FetchFinality:
		epoch := n.spec.EpochOf(n.head.slot)
		epoch -= min(n.justifiedLag, epoch)
		checkpoint := n.head.findLastBefore(n.spec.FirstSlot(epoch) + 1)
		return exchange.Response{
			Root: checkpoint.getRoot(), Finality: exchange.Finality{JustifiedEpoch: epoch, IsOptimistic: n.isOptimistic},
		}
	case kind == exchange.LookUpInState && n.lacksStateLookup:
		return newFailure(exchange.StatusBadRequest)
	case kind == exchange.LookUpInState && !n.hasState(request.StateRoot):
		return newFailure(exchange.StatusNotFound)
	case kind == exchange.LookUpValidators, kind == exchange.LookUpInState:
		return n.buildLookupResponse(request)
	case request.Epoch > clockEpoch+1:
		return newFailure(exchange.StatusBadRequest)
	case kind == exchange.ProbeRoot && n.reportsEarlierProbeRoots:
		return exchange.Response{Root: n.getBoundaryRoot(dutyHead, request.Epoch, 2)}
	case kind == exchange.ProbeRoot:
		return exchange.Response{Root: n.getBoundaryRoot(dutyHead, request.Epoch, 1)}
	case request.Endpoint == dutyset.ProposerEndpoint && n.lacksProposerV2 && !request.IsProposerV1():
		return newFailure(exchange.StatusNotFound)
	default:
		set, err := n.buildSet(request, dutyHead, clockEpoch)
		if err != nil {
			return exchange.Response{Err: err, StatusCode: exchange.StatusInvalidResponse}
		}
		return exchange.Response{Set: set, ProposerV1: request.IsProposerV1()}
	}
}

func getPublicKey(index duty.ValidatorIndex, isSwapped bool) duty.PublicKey {
	if isSwapped && (index == 5 || index == 6) {
		index = 5 + 6 - index
	}
	return duty.PublicKey{byte(index)}
}

func (n *node) buildLookupResponse(request *exchange.Request) exchange.Response {
	base := request.Registry.GetLookupBase()
	builder := dutyset.NewLookupBuilder(base)
	for validator := range base.GetLookupIDs(request.Recheck) {
		row := dutyset.LookupRow{
			Index: validator.Index, PublicKey: getPublicKey(validator.Index, n.swapsKeys || n.swapsLookupKeys),
			ExitEpoch: duty.FarFutureEpoch,
		}
		if row.Index == n.exitedIndex {
			row.ExitEpoch = 1
		}
		if row.Index == pendingValidator && !n.knowsPending {
			continue
		}
		if err := builder.AddRow(row); err != nil {
			return exchange.Response{Err: err, StatusCode: exchange.StatusInvalidResponse}
		}
	}
	return exchange.Response{Registry: mustGetValue(builder.BuildRegistry(context.Background()))}
}

// getDutyRoots returns the root that determines the requested duties, and the one that the response names.
func (n *node) getDutyRoots(
	request *exchange.Request, head *block, clockEpoch duty.Epoch,
) (actual, reportedRoot duty.Root) {
	epoch, isForkPTC := request.Epoch, request.Endpoint == dutyset.PTCEndpoint && request.Epoch == n.spec.GloasForkEpoch
	actual = n.getBoundaryRoot(head, epoch, 1)
	if isForkPTC || (request.Endpoint == dutyset.ProposerEndpoint && epoch <= n.spec.FuluForkEpoch) {
		actual = n.getBoundaryRoot(head, epoch, 0)
	}
	switch {
	case request.Endpoint == dutyset.SyncEndpoint && n.hasOtherCommittee:
		return duty.Root{'b'}, duty.Root{}
	case request.Endpoint != dutyset.SyncEndpoint && n.hasOtherProposers:
		return duty.Root{'b'}, actual
	case request.Endpoint == dutyset.SyncEndpoint:
		return head.getRoot(), duty.Root{}
	case request.IsProposerV1() && n.reportsHeadInV1:
		return actual, n.getBoundaryRoot(head, epoch, 0)
	case request.IsProposerV1() && !n.reportsOwnRootInV1:
		return actual, n.getBoundaryRoot(head, min(epoch, clockEpoch), 0)
	case n.reportsEarlierRoots:
		return actual, n.getBoundaryRoot(head, epoch, 2)
	case isForkPTC && n.reportsAttesterRootInPTC:
		return actual, n.getBoundaryRoot(head, epoch, 1)
	default:
		return actual, actual
	}
}

// buildSet lets every validator attest in the epoch's first slot, and the branch's validator have all other duties.
func (n *node) buildSet(request *exchange.Request, head *block, clockEpoch duty.Epoch) (*dutyset.Set, error) {
	registry, firstSlot := request.Registry, n.spec.FirstSlot(request.Epoch)
	if request.Indices != nil {
		registry = registry.SelectValidators(request.Indices)
	}
	actual, reportedRoot := n.getDutyRoots(request, head, clockEpoch)
	validators, slotCount := []duty.ValidatorIndex{getBranchValidator(actual[0])}, duty.Slot(1)
	switch request.Endpoint {
	case dutyset.AttesterEndpoint:
		if validators = registry.GetIndices(); n.omitsAttester {
			validators = validators[:len(validators)-1]
		}
		if n.hasOtherAttesters {
			firstSlot += 22
		}
	case dutyset.ProposerEndpoint:
		slotCount = duty.Slot(n.spec.SlotsPerEpoch)
	default:
		if n.hasEmptyCommittees {
			validators = nil
		}
	}
	builder := dutyset.NewBuilder(&n.spec, registry, request.Endpoint, request.Epoch)
	if request.Endpoint == dutyset.SyncEndpoint && n.rejectedSyncIndex != 0 {
		builder.ExcludeValidators([]duty.ValidatorIndex{n.rejectedSyncIndex})
		validators = slices.DeleteFunc(validators, func(index duty.ValidatorIndex) bool {
			return index == n.rejectedSyncIndex
		})
	}
	for offset := range slotCount {
		for _, index := range validators {
			if err := builder.AddDuty(&duty.Definition{
				PublicKey: getPublicKey(index, n.swapsKeys), ValidatorIndex: index, Slot: firstSlot + offset,
				CommitteeLength: 1, CommitteesAtSlot: 1, SyncCommitteeIndices: []duty.SyncCommitteeIndex{0},
			}); err != nil {
				return nil, err
			}
		}
	}
	set := mustGetValue(builder.BuildSet(reportedRoot))
	if request.Base != nil && request.Base.DependentRoot == set.DependentRoot {
		return request.Base.Merge(context.Background(), set, request.Registry)
	}
	return set, nil
}
