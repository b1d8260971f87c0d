package chainview

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

// LeaseState says how a view takes part in the vote on one boundary.
type LeaseState uint8

// The lease states. Pending and Expired views are pending: they vote for the root in use.
const (
	// Unreachable means that the view has no lease, and that its probe has failed or timed out while another answered.
	Unreachable LeaseState = iota
	// Pending means that the lease has ended for a reason, such as a start, a pause or a reorg, and an answer is
	// expected.
	Pending
	// Expired means that the lease has expired, and that no upstream has answered since.
	Expired
	// Leased means that evidence of the last lease duration confirms the view's root.
	Leased
)

// Optimism says whether an upstream's execution client has validated its head.
type Optimism uint8

// The states of the optimistic flag.
const (
	// Validated means that the last event or probe had no optimistic flag.
	Validated Optimism = iota
	// Flagged means that it had. Some servers import every block as optimistic.
	Flagged
	// Optimistic means that probes have shown the flag for AnswerTimeout.
	Optimistic
)

// UpstreamRoot is one view's part in the vote on one boundary.
type UpstreamRoot struct {
	LeaseState LeaseState
	// Root is the last root that the view held, or zero.
	Root duty.Root
	// IsFinal is true if a head has passed the boundary on the branch of Root.
	IsFinal bool
	// IsReorged is true if a chain_reorg has taken the view from a final root back to before the boundary.
	IsReorged bool
	// IsReplacement is true if the view has left a final root for Root.
	IsReplacement bool
	// OrphanedHead is the old head of the view's last chain_reorg, or zero.
	OrphanedHead duty.Root
	// DivergentRoot is another view's root that the headers show not to descend from a provisional Root, or zero.
	DivergentRoot duty.Root
	// IsOrphaned is true if a chain_reorg has put Root within its reach, or the upstream has restarted behind a
	// persistent candidate root, and no evidence has confirmed a root since.
	IsOrphaned bool
	// WasNeverLeased is true if Root has never had a lease, because all evidence for it was too old.
	WasNeverLeased bool
	// RootAfterReorg is the root that the upstream has served since a header showed the head of its last chain_reorg,
	// or zero.
	RootAfterReorg duty.Root
	// AdoptedSlot is the slot in which the view moved to Root, or orphaned it.
	AdoptedSlot duty.Slot
	// MovedAt is the instant of that move, and ObservedAt the timestamp of the evidence for the lease.
	MovedAt, ObservedAt clock.Instant
	LeaseEnd            clock.Instant
	Candidate           Candidate
	// IsCandidateRecent is true if a response of the last lease duration has reported Candidate.
	IsCandidateRecent bool
	// IsOfHead is true if Root is leased by evidence that is no older than that for the head.
	IsOfHead bool

	// IsFirstRootPending is true if Root is zero, and the upstream had reported no head when the views began to hold
	// the boundary.
	IsFirstRootPending bool
	// HeadSlot is the slot of the last head that was shown to have Root.
	HeadSlot duty.Slot
	// MayBeReplayed is true if the view had a higher head than HeadSlot before its stream closed, and no chain_reorg
	// has left that head. It is also true if another view had already left Root when this one, which lagged, reached
	// it.
	MayBeReplayed bool
	// HasNeverPassed is true if the view has been followed since before the boundary, and none of its heads has passed
	// it.
	HasNeverPassed bool
	// IsLastBlock is true if Root is provisional, and the block of the last slot before the boundary.
	IsLastBlock bool
	// RewoundRoot is a final root that the upstream has left for a head before the boundary, without an event or a
	// restart. It is zero if there is none.
	RewoundRoot duty.Root
	// ReportsIncorrectRoots is true if another view shows that the upstream names each root one boundary late.
	ReportsIncorrectRoots bool
	// IsInconsistent is true if the upstream has contradicted itself or its own headers, and has not confirmed a
	// root from one lease duration later on.
	IsInconsistent bool
	// WasContradicted is true if a response has reported another root while Root was final.
	WasContradicted bool
	// IsLagging is true if the view has missed a block of its own branch.
	IsLagging bool
	// IsOnLaggingBranch is true if the vote has replaced Root, or another root has opposed it during that lag.
	IsOnLaggingBranch bool
	// IsLagInferred is true if that block is only known to have the same root, because the blocks before it were not
	// seen.
	IsLagInferred bool
	// IsLagAmbiguous is true if a healthy upstream in empty slots beside a fork would show the same lag.
	IsLagAmbiguous bool
	// IsCatchingUp is true if Root is provisional, and the upstream may be about to import further old blocks.
	IsCatchingUp bool
	// IsLagConfirmed is true if the view still had that head at its import deadline, or if the probe for it has timed
	// out.
	IsLagConfirmed bool
	Optimism       Optimism
	// WasValidated is true if a head without the optimistic flag has had Root.
	WasValidated bool
	// MayBeInvalid is true if the upstream is optimistic, and no validated head is known to have led to Root.
	MayBeInvalid bool
	// IsFlagUnchecked is true if the view is Flagged, and no header has arrived for AnswerTimeout while it buffered
	// Root.
	IsFlagUnchecked bool
	// IsFailing is true if the last probe has failed, and InvalidatedAt is when a lease last ended early.
	IsFailing     bool
	InvalidatedAt clock.Instant
	// IsAnswering is true if a header has arrived within AnswerTimeout, no probe has failed since, and the head is no
	// later than HeadSlot. A later head, as after an outage, can have another root.
	IsAnswering bool
	// HasFailedSinceLease is true if the last probe has failed, and no lease has begun since.
	HasFailedSinceLease bool
}

// evidence is what is known about one upstream's root of one boundary.
type evidence struct {
	boundary   duty.Epoch
	root       duty.Root
	isFinal    bool
	isReorged  bool
	isOrphaned bool
	// isReplacement is true if root has replaced a final one.
	isReplacement bool
	// formerRoot is the final root that root has replaced, or zero. returnCount is how often in a row the view has
	// returned to its formerRoot.
	formerRoot  duty.Root
	returnCount int
	// replayEndSlot is the slot from which a head shows that the view has not reached root by replaying a reorg, or
	// zero.
	replayEndSlot duty.Slot
	// wasValidated is true if a head without the optimistic flag has had root.
	wasValidated bool
	// wasServed is true if a duty response has reported root since its adoption.
	wasServed bool
	// wasNeverLeased is true from the adoption of root until its first lease.
	wasNeverLeased bool
	adoptedSlot    duty.Slot
	// movedAt is when the message arrived that has set adoptedSlot. Unlike adoptedAt, it never precedes the move.
	movedAt clock.Instant
	// wasContradicted is true if a response has reported another root while root was final.
	wasContradicted bool
	// probedRoot is another root that one probe has reported, and that the next must confirm. It is zero otherwise.
	probedRoot    duty.Root
	rewind        rewindCheck
	reportedRoots rootSequence
	// inconsistentUntil is the timestamp from which evidence ends the upstream's last contradiction of itself, or zero.
	inconsistentUntil clock.Instant
	// servedRoot is the root that the last duty response has reported, whether or not it was believed, and servedAt is
	// its timestamp.
	servedRoot duty.Root
	servedAt   clock.Instant
	// servedSince is the timestamp of the first response in a row that has reported servedRoot.
	servedSince clock.Instant
	// verifiedAt is when the headers last decided on servedRoot.
	verifiedAt clock.Instant
	// agreeingCount is the number of responses in a row that have reported servedRoot. isUnconfirmed is true if the
	// last probe's was not believed, because it can come from one of several backends.
	agreeingCount int
	isUnconfirmed bool
	// probedRootSince is the timestamp of the first probe in a row that has reported probedRoot.
	probedRootSince clock.Instant
	candidate       Candidate
	// dissentingRoot is the last candidate root that has ended the other views' leases.
	dissentingRoot duty.Root
	// candidateAt is the timestamp of the newest response that has reported candidate root. Older evidence does not
	// confirm root.
	candidateAt clock.Instant
	// candidateReceivedAt is when that response arrived. An event that arrives within BurstDuration can be older than
	// it.
	candidateReceivedAt clock.Instant
	// headSlot is the slot of the last head that was shown to have root. A later header alone can be of another branch.
	headSlot duty.Slot
	// createdAt is when the views began to hold the boundary.
	createdAt clock.Instant
	// adoptedAt is the timestamp of the first evidence for root.
	adoptedAt clock.Instant
	// streamChangedAt is when the stream first closed or opened again since adoptedAt. It precedes adoptedAt if it has
	// not.
	streamChangedAt clock.Instant
	// observedAt is the timestamp of the newest evidence, or when the lease was ended. Older evidence confirms nothing.
	observedAt clock.Instant
	// leaseEnd is zero if the lease was ended, or never began.
	leaseEnd clock.Instant
	// defaultVoteEnd ends the vote without a lease. It is clock.Never until another upstream answers.
	defaultVoteEnd clock.Instant
	// answeredSteps holds the steps that have extended defaultVoteEnd.
	answeredSteps probeStep
	// isRootPending is true from a header that does not determine a root that is needed, until a duty response names
	// it.
	isRootPending bool
}

// adoptRoot replaces the root by one that is provisional and has no lease yet.
func (e *evidence) adoptRoot(root duty.Root, slot duty.Slot, observedAt clock.Instant) {
	if e.returnCount++; root != e.formerRoot {
		e.returnCount = 0
	}
	if e.formerRoot, e.isReplacement = e.root, e.isFinal || e.isReorged; !e.isReplacement {
		e.formerRoot = duty.Root{}
	}
	e.wasValidated = false
	e.wasServed = false
	e.root, e.isFinal, e.wasNeverLeased, e.leaseEnd = root, false, true, 0
	e.adoptedSlot, e.adoptedAt, e.wasContradicted = slot, observedAt, false
}

func (e *evidence) getLeaseState(now clock.Instant, isFailing bool) LeaseState {
	switch {
	case e.leaseEnd > now:
		return Leased
	case e.defaultVoteEnd <= now:
		return Unreachable
	case e.defaultVoteEnd == clock.Never && (e.leaseEnd != 0 || isFailing):
		return Expired
	default:
		return Pending
	}
}
