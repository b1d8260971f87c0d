package identity

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// selectionTimeout is how long a first start waits for a majority of the upstreams to report one chain.
const selectionTimeout = 3 * time.Second

// defaultSyncPeriodEpochs is EPOCHS_PER_SYNC_COMMITTEE_PERIOD of the mainnet preset.
const defaultSyncPeriodEpochs = 256

// Chain holds the parameters that no upgrade changes.
type Chain struct {
	GenesisValidatorsRoot duty.Root
	GenesisUnixSeconds    int64
	SlotDuration          time.Duration
	SlotsPerEpoch         uint64
}

// NewChain returns the chain that spec describes.
func NewChain(spec *duty.ChainSpec) Chain {
	return Chain{spec.GenesisValidatorsRoot, spec.GenesisTime.Unix(), spec.GetSlotDuration(0), spec.SlotsPerEpoch}
}

func (c Chain) String() string {
	text := fmt.Sprintf("the chain with genesis validators root %s", c.GenesisValidatorsRoot)
	if c.GenesisUnixSeconds != 0 {
		text += fmt.Sprintf(" and genesis time %d", c.GenesisUnixSeconds)
	}
	if c.SlotDuration != 0 {
		text += fmt.Sprintf(" (%d slots of %s per epoch)", c.SlotsPerEpoch, c.SlotDuration)
	}
	return text
}

// matches reports whether spec has each non-zero field of c.
func (c Chain) matches(spec *duty.ChainSpec) bool {
	other := NewChain(spec)
	return other == Chain{
		cmp.Or(c.GenesisValidatorsRoot, other.GenesisValidatorsRoot), cmp.Or(c.GenesisUnixSeconds, other.GenesisUnixSeconds),
		cmp.Or(c.SlotDuration, other.SlotDuration), cmp.Or(c.SlotsPerEpoch, other.SlotsPerEpoch),
	}
}

// getGenesis returns c without its slot parameters.
func (c Chain) getGenesis() Chain {
	return Chain{GenesisValidatorsRoot: c.GenesisValidatorsRoot, GenesisUnixSeconds: c.GenesisUnixSeconds}
}

// election is the outcome of the upstreams' vote on the chain.
type election struct {
	// leader is nil if no upstream serves a permitted chain.
	leader *duty.ChainSpec
	// genesisCount is the number of upstreams with the leader's genesis, and chainCount of those with its slot
	// parameters too.
	genesisCount, chainCount int
	// fit is the best one of the leader's heads.
	fit headFit
}

// electChain selects the genesis of most upstreams, and then the slot parameters of most of those whose heads fit
// their own best. A tie goes to the earliest upstream.
func (t *Tracker) electChain(now *clock.Reading) (e election) {
	getGenesis := func(spec *duty.ChainSpec) Chain { return NewChain(spec).getGenesis() }
	votes := t.listSpecs(func(n *node) bool { return t.config.permitsSpec(n.spec) })
	e.leader, e.genesisCount = findPlurality(votes, getGenesis)
	if e.leader == nil {
		return e
	}
	genesis := getGenesis(e.leader)
	votes = slices.DeleteFunc(votes, func(spec *duty.ChainSpec) bool { return !genesis.matches(spec) })
	for _, spec := range votes {
		e.fit = max(e.fit, t.findBestFit(spec, now))
	}
	votes = slices.DeleteFunc(votes, func(spec *duty.ChainSpec) bool { return t.findBestFit(spec, now) < e.fit })
	e.leader, e.chainCount = findPlurality(votes, NewChain)
	return e
}

// listSpecs returns the specs of the upstreams that have given one and pass filter.
func (t *Tracker) listSpecs(filter func(*node) bool) (specs []*duty.ChainSpec) {
	for upstream := range t.nodes {
		if n := &t.nodes[upstream]; n.spec != nil && filter(n) {
			specs = append(specs, n.spec)
		}
	}
	return specs
}

func (t *Tracker) isMajority(upstreamCount int) bool { return 2*upstreamCount > len(t.nodes) }

// SelectChain adopts a chain, binds it, and reports whether it has replaced another. hasProposers says that an upstream
// has served the proposers of the current slot under the spec in use.
func (t *Tracker) SelectChain(now *clock.Reading, hasProposers bool) (isReplaced bool) {
	t.hasHadProposers = t.hasHadProposers || hasProposers
	t.deadline = clock.Never
	hasConflict := slices.ContainsFunc(t.nodes, func(n node) bool {
		return n.spec != nil && t.reported != nil && NewChain(n.spec) != NewChain(t.spec)
	})
	if !t.isConfirmed || hasConflict {
		isReplaced = t.followElection(t.electChain(now), now)
	}
	if t.spec != nil && !t.isSlotDurationProven {
		// While the interval covers two clocks, any old head is past on the later one and recent on the earlier one.
		hasRecentHead := !now.Ambiguous && t.findBestFit(t.spec, now) >= recentFit
		t.isSlotDurationProven = NewChain(t.spec) == t.config.Required || hasRecentHead
	}
	return isReplaced
}

func (t *Tracker) followElection(e election, now *clock.Reading) (isReplaced bool) {
	switch {
	case e.leader == nil:
		t.useNamedNetwork(now)
		return false
	case t.isBound && t.reported != nil:
		isReplaced = t.canReplaceBoundChain(e, now) && t.adoptChain(t.voteOnChainParameters(e, now)) == nil
	default:
		isReplaced = t.selectUnboundChain(e, now)
	}
	isGenesisInUse := t.isBound && t.reported != nil && NewChain(e.leader).getGenesis().matches(t.spec)
	confirmsGenesis := isGenesisInUse && (t.isMajority(e.genesisCount) || t.isGenesisGiven())
	t.isConfirmed = t.isConfirmed || confirmsGenesis
	return isReplaced
}

func (t *Tracker) isGenesisGiven() bool { return !t.config.Required.GenesisValidatorsRoot.IsZero() }

// hasReached reports whether now is at or after instant, and otherwise schedules a step for it.
func (t *Tracker) hasReached(now *clock.Reading, instant clock.Instant) bool {
	t.deadline = t.deadline.GetNext(now.Elapsed, instant)
	return now.Elapsed >= instant
}

// useNamedNetwork binds a named network whose spec no upstream has provided in time. Slots need only the parameters
// that its name determines. No duty is fetched under the others, because the first upstream's spec replaces them.
func (t *Tracker) useNamedNetwork(now *clock.Reading) {
	required := t.config.Required
	if t.spec != nil || required.SlotDuration == 0 || !t.hasReached(now, t.selectionDeadline) {
		return
	}
	t.isBound = true
	t.spec = &duty.ChainSpec{
		GenesisTime: time.Unix(required.GenesisUnixSeconds, 0), GenesisValidatorsRoot: required.GenesisValidatorsRoot,
		SlotDuration: required.SlotDuration, SlotsPerEpoch: required.SlotsPerEpoch,
		EpochsPerSyncCommitteePeriod: defaultSyncPeriodEpochs, GloasForkEpoch: duty.FarFutureEpoch,
	}
}

// selectUnboundChain follows the leader once a majority has reported it or the wait for one is over. Nothing has been
// published under another chain, so a change costs nothing.
func (t *Tracker) selectUnboundChain(e election, now *clock.Reading) (isReplaced bool) {
	voted, hadSpec := t.voteOnChainParameters(e, now), t.reported != nil
	isNamed, hasMajority := NewChain(e.leader) == t.config.Required, t.isMajority(len(t.listSpecs(func(n *node) bool {
		return NewChain(n.spec) == NewChain(voted) && n.spec.HasSameSlots(voted, now.Latest)
	})))
	isWaitOver := t.hasReached(now, t.selectionDeadline) || !slices.ContainsFunc(t.nodes, func(n node) bool {
		return t.isPending(&n, e, now)
	})
	isDecided := hasMajority
	if isNamed {
		isDecided = !hasChangedSlotDuration(voted, now) || hasMajority && e.fit == exactFit
	}
	if !isDecided && !isWaitOver {
		return false
	}
	hasUnprovenChange := isNamed && hasChangedSlotDuration(voted, now) && t.findBestFit(voted, now) < exactFit
	if hasUnprovenChange {
		voted.SlotSchedule = duty.SlotSchedule{} // The name proves neither the change nor its absence. A head decides.
	}
	hasOtherSlots := t.spec != nil && (NewChain(voted) != NewChain(t.spec) || !t.spec.HasSameSlots(voted, now.Latest))
	if !hadSpec || hasOtherSlots {
		if err := t.adoptChain(voted); err != nil {
			// The upstreams that have yet to answer can outvote an offset that leaves no window.
			if isWaitOver && !hadSpec {
				t.err = err
			}
			return false
		}
		isReplaced = hasOtherSlots
	}
	if hasUnprovenChange {
		t.isBound = t.hasProofOfSlotTimes(t.spec, nil, now)
	} else {
		t.isBound = isNamed || t.canBindChain(hasMajority, now)
	}
	return isReplaced
}

// canBindChain reports whether the slot times in use are proven well enough to start the slot cursor, which never moves
// back. Slots that are too long would lead to those that have fired, and slots that are too short past the present. A
// head that is not current first waits one slot for a better one.
func (t *Tracker) canBindChain(hasMajority bool, now *clock.Reading) bool {
	known := t.findKnownSlotTime()
	if known.Slot != 0 && !continuesSlotTime(t.spec, known, now) {
		return t.hasProofOfSlotTimes(t.spec, nil, now)
	}
	minFit := exactFit
	if known.Slot == 0 && hasChangedSlotDuration(t.spec, now) {
		return t.findBestFit(t.spec, now) >= minFit
	}
	if t.hasReached(now, t.selectionDeadline.Add(t.spec.SlotDuration)) {
		minFit = oldFit
	} else if t.hasHadProposers && hasMajority {
		minFit = recentFit
	}
	return t.findBestFit(t.spec, now) >= minFit
}

// isPending reports whether the upstream's next answer can change the election. A refused connection ends the wait only
// if the genesis is given. Otherwise the majority may be about to listen.
func (t *Tracker) isPending(n *node, e election, now *clock.Reading) bool {
	if n.spec == nil {
		return !n.hasFailed || !t.isGenesisGiven()
	}
	isContender := n.hasGenesisOf(e.leader) && !n.spec.HasSameSlots(e.leader, now.Latest)
	return !n.head.isKnown && (isContender || hasChangedSlotDuration(n.spec, now))
}

// canReplaceBoundChain reports whether the leader corrects the chain in use. A minority can correct only what is
// unproven. The genesis time never changes, because the store and the subscribers' cursors count slots from it.
func (t *Tracker) canReplaceBoundChain(e election, now *clock.Reading) bool {
	own, other := NewChain(t.spec), NewChain(e.leader)
	switch {
	case own == other || own.GenesisUnixSeconds != other.GenesisUnixSeconds:
		return false
	case own.GenesisValidatorsRoot != other.GenesisValidatorsRoot:
		return t.isOutvoted(e) && (own.SlotDuration == other.SlotDuration || e.fit == exactFit)
	case own.SlotDuration != other.SlotDuration:
		return (t.isMajority(e.chainCount) || !t.isSlotDurationProven) && slices.ContainsFunc(t.nodes, func(n node) bool {
			return n.spec != nil && NewChain(n.spec) == other && t.refutesSlotDuration(n.head, e.leader, now)
		})
	default:
		// No response is a valid set of proposers under a wrong number of slots per epoch.
		isFirst := t.nodes[0].spec != nil && NewChain(t.nodes[0].spec) == other
		winsTie := isFirst && t.hasReached(now, t.selectionDeadline.Add(t.spec.SlotDuration))
		return (t.isMajority(e.chainCount) || winsTie) && !t.hasHadProposers
	}
}

// isOutvoted reports whether a majority has another genesis than the unconfirmed one in use. A sole upstream is no such
// majority, because one wrong URL must change nothing.
func (t *Tracker) isOutvoted(e election) bool {
	isReplaceable := t.isBound && !t.isConfirmed
	hasMajority := e.genesisCount > 1 && t.isMajority(e.genesisCount)
	return isReplaceable && hasMajority && !NewChain(e.leader).getGenesis().matches(t.spec)
}

// FindOverrulingChain returns the chain of a majority that cannot replace the chain in use, while a minority still
// serves that one and would have its duties fired.
func (t *Tracker) FindOverrulingChain(now *clock.Reading) (served Chain, isFound bool) {
	if !t.isBound || t.isConfirmed || t.reported == nil {
		return Chain{}, false
	}
	e := t.electChain(now)
	if !t.isOutvoted(e) || e.leader.GenesisTime.Equal(t.spec.GenesisTime) {
		return Chain{}, false
	}
	return NewChain(e.leader), len(t.listSpecs(func(n *node) bool { return NewChain(n.spec) == NewChain(t.spec) })) > 0
}

// voteOnChainParameters returns the leader's chain, with the parameters of most of its upstreams whose slot schedule
// has the best fit.
func (t *Tracker) voteOnChainParameters(e election, now *clock.Reading) *duty.ChainSpec {
	return t.voteOnParameters(e.leader, func(upstream int) *duty.ChainSpec {
		if spec := t.nodes[upstream].spec; spec != nil && t.findBestFit(spec, now) >= e.fit {
			return spec
		}
		return nil
	})
}

// adoptChain uses spec, and discards the evidence for the previous one.
func (t *Tracker) adoptChain(spec *duty.ChainSpec) error {
	err := t.adoptSpec(spec)
	if err == nil {
		t.hasHadProposers, t.isSlotDurationProven = false, false
		t.newestCurrentSlot, t.newestForkSlot = 0, 0
	}
	return err
}

// adoptSpec uses reported, unless it leaves a required duty type no window.
func (t *Tracker) adoptSpec(reported *duty.ChainSpec) error {
	if t.reported != nil && *reported == *t.reported {
		return nil
	}
	spec, err := dutytable.ApplyOffsets(*reported, t.config.DutyOffsets, t.config.MaxDrift)
	if err != nil {
		return err
	}
	if t.reported != nil && findFirstDifference(reported, t.reported) <= t.provenChangeEpoch {
		t.provenChangeEpoch = 0
	}
	t.reported, t.spec = reported, &spec
	return nil
}

// GetError returns why the configuration cannot work on the chain, or nil.
func (t *Tracker) GetError() error { return t.err }

// CheckSlotTimes returns an error if an upstream's spec is refused because it postpones a slot that has fired.
func (t *Tracker) CheckSlotTimes() error {
	specs := t.listSpecs(func(n *node) bool { return t.config.postponesLastFiring(n.spec) })
	if len(specs) == 0 {
		return nil
	}
	fired := &t.config.LastFiring
	return fmt.Errorf(
		"the stored spec is lost, and a beacon node serves %s, in which slot %d starts at %s, but the store has fired it at %s",
		NewChain(specs[0]),
		fired.Slot,
		specs[0].SlotStart(fired.Slot).UTC().Format(time.RFC3339),
		fired.SlotStart.UTC().Format(time.RFC3339),
	)
}

// FindConflict returns the required chain and that of the first upstream, if no spec is in use and every upstream
// serves another chain. With a stored spec the process has duties to fire, and reports such upstreams as in any outage.
func (t *Tracker) FindConflict() (required, served Chain, hasConflict bool) {
	mayMatch := func(n node) bool { return n.spec == nil || t.config.Required.matches(n.spec) }
	if t.reported != nil || slices.ContainsFunc(t.nodes, mayMatch) {
		return Chain{}, Chain{}, false
	}
	return t.config.Required, NewChain(t.nodes[0].spec), true
}
