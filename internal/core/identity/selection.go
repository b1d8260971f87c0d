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

// selectionTimeout is how long a first start waits for a majority of the upstreams to name one chain.
const selectionTimeout = 3 * time.Second

// Chain holds the parameters that no upgrade changes.
type Chain struct {
	GenesisValidatorsRoot duty.Root
	GenesisUnixSeconds    int64
	SlotDuration          time.Duration
	SlotsPerEpoch         uint64
}

// NewChain returns the chain that spec describes.
func NewChain(spec *duty.ChainSpec) Chain {
	return Chain{spec.GenesisValidatorsRoot, spec.GenesisTime.Unix(), spec.SlotDuration, spec.SlotsPerEpoch}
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

// findLeadingChain returns the spec of the earliest upstream of the permitted chain that most upstreams serve, or nil.
func (t *Tracker) findLeadingChain() (leader *duty.ChainSpec, hasMajority bool) {
	var votes []*duty.ChainSpec
	for _, n := range t.nodes {
		if n.spec != nil && t.config.Required.matches(n.spec) {
			votes = append(votes, n.spec)
		}
	}
	leader, leaderCount := findPlurality(votes, NewChain)
	return leader, 2*leaderCount > len(t.nodes) || (leader != nil && NewChain(leader) == t.config.Required)
}

// SelectChain adopts a chain once a majority has named it, or else that of the earliest upstream. It returns the spec of
// a majority that has since named another chain, or nil. The caller then starts again with that.
//
// A majority confirms the chain only if isChainUsable. Under a wrong slot duration no head agrees with the clock,
// so nothing fires, and the chain must stay replaceable until the upstreams are corrected.
func (t *Tracker) SelectChain(now clock.Instant, isChainUsable func() bool) (replacement *duty.ChainSpec) {
	if t.isConfirmed {
		return nil
	}
	leader, hasMajority := t.findLeadingChain()
	if leader == nil {
		return nil
	}
	if t.spec != nil {
		if hasMajority && NewChain(leader) != NewChain(t.spec) {
			return leader
		}
		t.isConfirmed = hasMajority && isChainUsable()
		return nil
	}
	// A refused connection ends the wait only if the genesis is given. Otherwise the majority may be about to listen.
	isGenesisGiven := !t.config.Required.GenesisValidatorsRoot.IsZero()
	isWaitOver := now >= t.selectionDeadline || !slices.ContainsFunc(t.nodes, func(n node) bool { return n.spec == nil && (!n.hasFailed || !isGenesisGiven) })
	if hasMajority || isWaitOver {
		// The upstreams that have yet to answer can outvote an offset that leaves no window.
		err := t.adoptSpec(t.voteOnParameters(leader, func(n int) *duty.ChainSpec { return t.nodes[n].spec }))
		if isWaitOver {
			t.err = err
		}
	}
	return nil
}

// adoptSpec uses reported, unless it leaves a required duty type no window.
func (t *Tracker) adoptSpec(reported *duty.ChainSpec) error {
	if t.reported != nil && *reported == *t.reported {
		return nil
	}
	spec := *reported
	for dutyType, offset := range t.config.DutyOffsets {
		spec.Offsets[dutyType], spec.GloasOffsets[dutyType] = offset, offset
	}
	err := dutytable.CheckWindows(&spec, t.config.MaxDrift)
	if err == nil {
		t.reported, t.spec = reported, &spec
	}
	return err
}

// GetError returns why the configuration cannot work on the chain, or nil.
func (t *Tracker) GetError() error { return t.err }

// FindConflict returns the required chain and that of the first upstream, if no spec is in use and every upstream serves
// another chain. With a stored spec the process has duties to fire, and reports such upstreams as in any outage.
func (t *Tracker) FindConflict() (required, served Chain, hasConflict bool) {
	if t.spec != nil || slices.ContainsFunc(t.nodes, func(n node) bool { return n.spec == nil || t.config.Required.matches(n.spec) }) {
		return Chain{}, Chain{}, false
	}
	return t.config.Required, NewChain(t.nodes[0].spec), true
}
