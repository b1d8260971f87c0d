package beacontest

import (
	"math"
	"slices"
	"sort"
	"time"
)

const backendCount, streamBackend = 2, 1

// timeline is the pure part of a node: its views as a function of time. It is immutable.
type timeline struct {
	config *NodeConfig
	chain  *Chain
	faults []scheduledFault
	// replaced is closed when the node installs a newer timeline.
	replaced chan struct{}
}

type scheduledFault struct {
	Fault
	effects effect
	// chain is what the node serves during a fork or on another chain.
	chain *Chain
}

func newTimeline(config *NodeConfig, chain *Chain, faults []Fault) *timeline {
	t := &timeline{config: config, chain: chain, replaced: make(chan struct{})}
	for _, fault := range faults {
		fault.applyDefaults(&chain.config)
		scheduled := scheduledFault{Fault: fault, effects: faultEffects[fault.Kind]}
		if scheduled.effects&followsFork != 0 {
			scheduled.chain = chain.createMinorityFork(&fault)
		} else if fault.Kind == FaultOtherChain {
			other := chain.config
			other.Seed, other.Reorgs, other.Periods = ^other.Seed, nil, nil
			scheduled.chain, _ = NewChain(other) // No validated field has changed.
		}
		t.faults = append(t.faults, scheduled)
	}
	return t
}

// view is what one endpoint of one backend shows during [from, until).
type view struct {
	from, until time.Duration
	chain       *Chain
	head        Block
	// canonicalChain is what the network follows. It differs from chain on a fork.
	canonicalChain *Chain
	// chainTime is the time at which head was the head of chain.
	chainTime time.Duration
	// endedForks holds the faults under which any backend has followed a fork before.
	endedForks []*scheduledFault
	faults     []*scheduledFault
	// effects is the union over faults, without the brief flags that are not set at this time.
	effects effect
	// isUniform is true if no active fault is restricted, so that the view is that of every request.
	isUniform bool
}

func (v *view) findFault(kind FaultKind) *scheduledFault {
	for _, fault := range v.faults {
		if fault.Kind == kind {
			return fault
		}
	}
	return nil
}

func (v *view) hasFault(kind FaultKind) bool { return v.findFault(kind) != nil }

func (v *view) hasEffect(effects effect) bool { return v.effects&effects != 0 }

// addChange ends the view at changeTime, if that is in its future.
func (v *view) addChange(changeTime time.Duration) {
	if changeTime > v.from {
		v.until = min(v.until, changeTime)
	}
}

func (t *timeline) computeView(endpoint Endpoint, backend int, at time.Duration) *view {
	v := &view{from: at, until: Never, chain: t.chain, canonicalChain: t.chain, isUniform: true}
	v.addChange(t.config.UpgradeTime)
	for index := range t.faults {
		fault := &t.faults[index]
		v.addChange(fault.Start)
		v.addChange(fault.End)
		if at >= fault.End && fault.effects&followsFork != 0 {
			v.endedForks = append(v.endedForks, fault)
		}
		if at < fault.Start || at >= fault.End {
			continue
		}
		affectsAllRequests := fault.Endpoint == "" && fault.Backend == 0 && fault.Kind != FaultOldBranch
		v.isUniform = v.isUniform && affectsAllRequests
		matchesEndpoint := fault.Endpoint == "" || fault.Endpoint.includes(endpoint)
		matchesBackend := fault.Backend == 0 || fault.Backend == backend
		isOldBranchStream := fault.Kind == FaultOldBranch && endpoint == EndpointEvents
		if matchesEndpoint && matchesBackend && !isOldBranchStream {
			v.faults = append(v.faults, fault)
			if fault.chain != nil && (v.chain == t.chain || fault.Kind == FaultOtherChain) {
				v.chain = fault.chain
			}
		}
	}
	if v.hasFault(FaultOtherChain) {
		v.canonicalChain = v.chain
	}
	v.chainTime = t.getChainTime(v, at)
	v.head = v.chain.GetHead(v.chainTime)
	v.addChange(t.findImportTime(v, v.chain.GetNextHeadTime(v.chainTime)))
	for _, fault := range v.faults {
		if fault.effects&isBrief != 0 {
			// The flag is set if the next import after the start of the last Delay is in the past.
			importTime := t.findImportTime(v, v.chain.GetNextHeadTime(t.getChainTime(v, at-fault.Delay)))
			if importTime > at {
				continue
			}
			v.addChange(importTime + fault.Delay)
		}
		v.effects |= fault.effects
	}
	return v
}

// getChainTime returns the time whose head the node has at time at, under the faults of v. It never decreases with at.
func (t *timeline) getChainTime(v *view, at time.Duration) time.Duration {
	chainTime := at
	for _, fault := range v.faults {
		switch {
		case fault.effects&stopsHead != 0:
			chainTime = min(chainTime, fault.Start)
		case fault.Kind == FaultLagging:
			chainTime = min(chainTime, max(fault.Start, at-fault.Delay))
		case fault.Kind == FaultRestarted:
			remainingShare := float64(fault.End-at) / float64(fault.End-fault.Start)
			chainTime = min(chainTime,
				at-time.Duration(math.Ceil(float64(fault.Depth)*float64(v.chain.config.SlotDuration)*remainingShare)))
		case fault.Kind == FaultOldBranch:
			for _, reorg := range v.chain.config.Reorgs {
				if importTime := reorg.At + t.config.ImportDelay; fault.Start <= importTime && at < importTime+fault.Delay {
					chainTime = min(chainTime, importTime-1)
				}
			}
		}
	}
	return chainTime - t.config.ImportDelay
}

// findImportTime returns the first time at which getChainTime reaches headTime, or v.until if that is earlier.
func (t *timeline) findImportTime(v *view, headTime time.Duration) time.Duration {
	low, high := min(headTime+t.config.ImportDelay, v.until), v.until
	if t.getChainTime(v, low) >= headTime {
		return low
	}
	return low + time.Duration(sort.Search(int(high-low), func(delay int) bool {
		return t.getChainTime(v, low+time.Duration(delay)) >= headTime
	}))
}

// getClockError returns the node's clock minus true time.
func (t *timeline) getClockError(v *view, at time.Duration) time.Duration {
	clockError := t.config.ClockOffset + time.Duration(float64(at-t.config.ClockOrigin)*t.config.ClockRatePPM/1e6)
	if fault := v.findFault(FaultWrongClock); fault != nil {
		clockError += fault.Step
	}
	return clockError
}

// State is the ground truth about a node from the time for which it was requested until Until.
type State struct {
	// Until is the next time at which a field can change, apart from the drift of ClockError.
	Until time.Duration
	// Faults are the active faults, with their defaults applied.
	Faults []*Fault
	// Heads are the distinct heads from which any endpoint of any backend of this chain answers.
	Heads []Block
	// ImportedHead is the head of the backend that serves streams, whether or not it is announced.
	ImportedHead Block
	// AnswersAll is true if every backend gives a valid response to each request, unless it is overloaded.
	AnswersAll bool
	// AnnouncesAll is true if a subscription is accepted and gets each head at once.
	AnnouncesAll bool
	// IsOptimistic and IsOtherChain are true if they hold for any backend. Another chain has another genesis or slot
	// duration.
	IsOptimistic, IsOtherChain bool
	// ExtraLatency is the highest delay that FaultSlow adds to a request.
	ExtraLatency time.Duration
	// ClockError is the clock of the backend that serves streams, minus true time.
	ClockError time.Duration
}

// HasFault reports whether a fault of one of kinds is active.
func (s *State) HasFault(kinds ...FaultKind) bool {
	return slices.ContainsFunc(s.Faults, func(fault *Fault) bool { return slices.Contains(kinds, fault.Kind) })
}

func (t *timeline) computeState(at time.Duration) State {
	stream := t.computeView(EndpointEvents, streamBackend, at)
	state := State{
		Until: stream.until, ImportedHead: stream.head, ClockError: t.getClockError(stream, at),
		AnswersAll:   true,
		AnnouncesAll: !stream.hasEffect(degradesStream) && !slices.Contains(t.config.MissingEndpoints, EndpointEvents),
	}
	for index := range t.faults {
		if fault := &t.faults[index]; fault.Start <= at && at < fault.End {
			state.Faults = append(state.Faults, &fault.Fault)
		}
	}
	if stream.isUniform {
		state.addView(stream)
		return state
	}
	for _, endpoint := range endpoints {
		for backend := 1; backend <= backendCount && endpoint != EndpointEvents &&
			!slices.Contains(t.config.MissingEndpoints, endpoint); backend++ {
			state.addView(t.computeView(endpoint, backend, at))
		}
	}
	return state
}

func (s *State) addView(v *view) {
	s.Until = min(s.Until, v.until)
	s.AnswersAll = s.AnswersAll && !v.hasEffect(failsRequests|failsDuties)
	s.IsOptimistic, s.IsOtherChain = s.IsOptimistic || v.hasEffect(setsOptimistic), s.IsOtherChain ||
		v.hasEffect(changesIdentity)
	if fault := v.findFault(FaultSlow); fault != nil {
		s.ExtraLatency = max(s.ExtraLatency, fault.Delay)
	}
	if !v.hasEffect(failsRequests|changesIdentity) &&
		!slices.ContainsFunc(s.Heads, func(head Block) bool { return head.Root == v.head.Root }) {
		s.Heads = append(s.Heads, v.head)
	}
}
