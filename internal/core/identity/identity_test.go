package identity_test

import (
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
)

const (
	headSlot  duty.Slot     = 3200
	startedAt clock.Instant = 1
	// sentAt is when the first requests to each upstream are sent.
	sentAt clock.Instant = 10
)

var genesisTime = time.Unix(1_000_000, 0)

// newSpec returns the spec with the one-letter name: a is the reference, and each other differs from it in one field.
func newSpec(name rune) *duty.ChainSpec {
	spec := &duty.ChainSpec{
		GenesisTime: genesisTime, GenesisValidatorsRoot: duty.Root{'a'}, SlotDuration: 12 * time.Second,
		SlotsPerEpoch: 32, EpochsPerSyncCommitteePeriod: 256, GloasForkEpoch: duty.FarFutureEpoch,
	}
	switch name {
	case 'r':
		spec.GenesisValidatorsRoot = duty.Root{'r'}
	case 't':
		spec.GenesisTime = genesisTime.Add(time.Second)
	case 'd':
		spec.SlotDuration = 24 * time.Second
	case 'e':
		spec.SlotsPerEpoch = 16
	case 'g':
		spec.GloasForkEpoch = 200
	}
	return spec
}

// newReading returns a reading at uptime after the start of headSlot under spec a.
func newReading(uptime time.Duration) *clock.Reading {
	now := newSpec('a').SlotStart(headSlot).Add(uptime)
	reading := &clock.Reading{Estimate: now, Earliest: now, Latest: now, Elapsed: startedAt.Add(uptime)}
	reading.Counter = clock.Counter(uptime)
	reading.Accepted.Latest = now
	return reading
}

func applySpec(tracker *identity.Tracker, upstream int, spec *duty.ChainSpec, at clock.Instant) {
	genesis := exchange.Genesis{Time: spec.GenesisTime, ValidatorsRoot: spec.GenesisValidatorsRoot}
	tracker.ApplyGenesis(upstream, genesis, at)
	tracker.ApplyParameters(upstream, (*exchange.Parameters)(spec), at)
}

// startTracker has one upstream for each spec name in upstreams. The name - stands for one that does not answer.
func startTracker(t *testing.T, config identity.Config, upstreams string, uptime time.Duration) *identity.Tracker {
	t.Helper()
	config.UpstreamCount = len(upstreams)
	tracker, now := identity.New(config, startedAt), newReading(uptime)
	for upstream, name := range upstreams {
		if name != '-' {
			applySpec(tracker, upstream, newSpec(name), sentAt)
			tracker.ApplyHead(upstream, headSlot, now)
		}
	}
	tracker.SelectChain(now, false)
	require.NoError(t, tracker.CheckInvariants())
	return tracker
}

// formatStates returns U, M or F for the state of each upstream.
func formatStates(tracker *identity.Tracker, upstreamCount int) string {
	var text strings.Builder
	for upstream := range upstreamCount {
		text.WriteByte("UMF"[tracker.GetState(upstream)])
	}
	return text.String()
}

func TestOnlyUpstreamsOfTheSelectedChainMatch(t *testing.T) {
	required := identity.Config{Required: identity.Chain{GenesisValidatorsRoot: duty.Root{'a'}}}
	stored := identity.Config{StoredSpec: newSpec('a'), IsStoredSpecConfirmed: true, HasStoredProposers: true}
	for name, test := range map[string]struct {
		config         identity.Config
		upstreams      string
		uptime         time.Duration
		expectedStates string
	}{
		"another genesis validators root":        {identity.Config{}, "raa", time.Second, "FMM"},
		"another genesis time":                   {identity.Config{}, "taa", time.Second, "FMM"},
		"another epoch length":                   {identity.Config{}, "eaa", time.Second, "FMM"},
		"another fork epoch":                     {identity.Config{}, "gaa", time.Second, "MMM"},
		"slot duration that no head fits":        {identity.Config{}, "dda", time.Second, "FFM"},
		"tie":                                    {identity.Config{}, "ra", time.Second, "MF"},
		"minority before the timeout":            {identity.Config{}, "r--", time.Second, "UUU"},
		"minority after the timeout":             {identity.Config{}, "r--", 3 * time.Second, "MUU"},
		"majority beside an unreachable one":     {identity.Config{}, "-aa", time.Second, "UMM"},
		"majority against the required chain":    {required, "rra", time.Second, "FFM"},
		"no upstream of the required chain":      {required, "rr", time.Minute, "UU"},
		"majority against the stored genesis":    {stored, "rra", time.Second, "FFM"},
		"majority against the stored parameters": {stored, "eea", time.Second, "FFM"},
	} {
		tracker := startTracker(t, test.config, test.upstreams, test.uptime)
		if actual := formatStates(tracker, len(test.upstreams)); actual != test.expectedStates {
			t.Errorf("%s: the states are %s, expected %s", name, actual, test.expectedStates)
		}
		for upstream, state := range test.expectedStates {
			if actual := tracker.HasShownChain(upstream, sentAt); actual != (state == 'M') {
				t.Errorf("%s: HasShownChain(%d) is %t in state %c", name, upstream, actual, state)
			}
		}
	}
}

func TestProofOfTheChainIsTheLastGenesisRequest(t *testing.T) {
	type response struct {
		specName rune
		sentAt   clock.Instant
	}
	for name, test := range map[string]struct {
		responses []response
		since     clock.Instant
		expected  bool
	}{
		"proof before the input":          {nil, sentAt + 1, false},
		"proof after the input":           {[]response{{'a', 20}}, 20, true},
		"switch to another chain":         {[]response{{'r', 20}}, sentAt, false},
		"return from another chain":       {[]response{{'r', 20}, {'a', 30}}, 30, true},
		"late response before the switch": {[]response{{'r', 30}, {'a', 20}}, sentAt, false},
	} {
		tracker := startTracker(t, identity.Config{}, "a", time.Second)
		for _, r := range test.responses {
			applySpec(tracker, 0, newSpec(r.specName), r.sentAt)
			tracker.SelectChain(newReading(2*time.Second), false)
		}
		if actual := tracker.HasShownChain(0, test.since); actual != test.expected {
			t.Errorf("%s: HasShownChain is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestForkEpochFollowsTheVote(t *testing.T) {
	for upstreams, expectedSpecName := range map[string]rune{"agg": 'g', "gaa": 'a', "ga": 'g', "ag": 'a', "rrg": 'g'} {
		config := identity.Config{StoredSpec: newSpec('a'), IsStoredSpecConfirmed: true}
		tracker := startTracker(t, config, upstreams, time.Second)
		tracker.UpdateParameters(newReading(time.Second), 100, func(int) bool { return true })
		actual, expected := tracker.GetSpec().GloasForkEpoch, newSpec(expectedSpecName).GloasForkEpoch
		if actual != expected {
			t.Errorf("%s: GloasForkEpoch is %d, expected %d", upstreams, actual, expected)
		}
	}
}

func TestGenesisOfANamedNetworkRefusesOtherSlotsUntilANewBlock(t *testing.T) {
	network, err := identity.ParseNetwork("hoodi")
	require.NoError(t, err)
	for slotDuration, expected := range map[time.Duration]bool{12 * time.Second: true, 24 * time.Second: false} {
		spec := newSpec('a')
		spec.GenesisTime, spec.GenesisValidatorsRoot = time.Unix(network.GenesisUnixSeconds, 0), network.GenesisValidatorsRoot
		spec.SlotDuration = slotDuration
		tracker, now := identity.New(identity.Config{UpstreamCount: 1}, startedAt), newReading(0)
		start := spec.SlotStart(headSlot)
		now.Estimate, now.Earliest, now.Latest, now.Accepted.Latest = start, start, start, start
		applySpec(tracker, 0, spec, sentAt)
		tracker.ApplyHead(0, headSlot-1, now)
		if tracker.SelectChain(now, false); tracker.IsBound() != expected {
			t.Errorf("slots of %s: IsBound is %t, expected %t", slotDuration, tracker.IsBound(), expected)
		}
		tracker.ApplyHead(0, headSlot, now)
		if tracker.SelectChain(now, false); !tracker.IsBound() {
			t.Errorf("slots of %s: IsBound is false after a new block, expected true", slotDuration)
		}
	}
}
