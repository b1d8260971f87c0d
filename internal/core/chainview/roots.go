package chainview

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

// LeaseState says how a view takes part in the vote on one boundary.
type LeaseState uint8

// The lease states. Awaited and Lapsed views are pending: they vote for the root in use.
const (
	// Absent means that the view has no lease, and that its probe has failed or timed out while another answered.
	Absent LeaseState = iota
	// Awaited means that the lease has ended for a reason, such as a start, a pause or a reorg, and an answer is expected.
	Awaited
	// Lapsed means that the lease has expired, and that no upstream has answered since.
	Lapsed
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
	// IsWithdrawn is true if a chain_reorg has put Root within its reach, or the upstream has restarted behind a lasting
	// rival, and no evidence has confirmed a root since.
	IsWithdrawn bool
	// IsUnconfirmed is true if Root has never had a lease, because all evidence for it was too old.
	IsUnconfirmed bool
	// RootAfterReorg is the root that the upstream has served since a header showed the head of its last chain_reorg, or
	// zero.
	RootAfterReorg duty.Root
	// AdoptedSlot is the slot in which the view moved to Root, or withdrew it.
	AdoptedSlot duty.Slot
	LeaseEnd    clock.Instant
	Rival       Rival
	// IsRivalRecent is true if a response of the last lease duration has named Rival.
	IsRivalRecent bool
	// IsOfHead is true if Root is leased by evidence that is no older than that for the head.
	IsOfHead bool

	// IsFirstRootAwaited is true if Root is zero, and the upstream had reported no head when the views began to hold the
	// boundary.
	IsFirstRootAwaited bool
	// HeadSlot is the slot of the last head that was shown to have Root.
	HeadSlot duty.Slot
	// EarlyEventSlot is the slot in which an event of a future slot last named Root. It is zero once such events have
	// stopped.
	EarlyEventSlot duty.Slot
	// MayBeReplayed is true if the view had a higher head than HeadSlot before its stream closed, and no chain_reorg has
	// left that head. It is also true if another view had already left Root when this one, which lagged, reached it.
	MayBeReplayed bool
	// HasNeverPassed is true if the view has been followed since before the boundary, and none of its heads has passed it.
	HasNeverPassed bool
	// IsLastBlock is true if Root is provisional, and the block of the last slot before the boundary.
	IsLastBlock bool
	// AbandonedRoot is a final root that the upstream has left for a head before the boundary, without an event or a
	// restart. It is zero if there is none.
	AbandonedRoot duty.Root
	// IsMisnamed is true if another view shows that the upstream names each root one boundary late.
	IsMisnamed bool
	// IsInconsistent is true if the upstream has contradicted itself or its own headers, and has not confirmed a
	// root from one lease duration later on.
	IsInconsistent bool
	// IsStalled is true if the view has missed a block of its own branch.
	IsStalled bool
	// IsOnStalledBranch is true if the vote has replaced Root, or another root has opposed it during that stall.
	IsOnStalledBranch bool
	// IsStallPresumed is true if that block is only known to have the same root, because the blocks before it were not
	// seen.
	IsStallPresumed bool
	// IsStallAmbiguous is true if a healthy upstream in empty slots beside a fork would show the same stall.
	IsStallAmbiguous bool
	// IsCatchingUp is true if Root is provisional, and the upstream may be about to import further old blocks.
	IsCatchingUp bool
	// IsStallConfirmed is true if the view still had that head at its import deadline, or if the probe for it has timed
	// out.
	IsStallConfirmed bool
	Optimism         Optimism
	// WasValidated is true if a head without the optimistic flag has had Root.
	WasValidated bool
	// MayBeInvalid is true if the upstream is optimistic, and no validated head is known to have led to Root.
	MayBeInvalid bool
	// IsFlagUnchecked is true if the view is Flagged, and no header has arrived for AnswerTimeout while it held Root.
	IsFlagUnchecked bool
	// IsFailing is true if the last probe has failed, and InvalidatedAt is when a lease last ended early.
	IsFailing     bool
	InvalidatedAt clock.Instant
	// IsAnswering is true if a header has arrived within AnswerTimeout, no probe has failed since, and the head is no
	// later than HeadSlot. A later head, as after an outage, can have another root.
	IsAnswering bool
	// IsUnreachable is true if the last probe has failed, and no lease has begun since.
	IsUnreachable bool
}

// evidence is what is known about one upstream's root of one boundary.
type evidence struct {
	boundary    duty.Epoch
	root        duty.Root
	isFinal     bool
	isReorged   bool
	isWithdrawn bool
	// isReplacement is true if root has replaced a final one.
	isReplacement bool
	// formerRoot is the final root that root has replaced, or zero. returnCount is how often in a row the view has
	// returned to its formerRoot.
	formerRoot  duty.Root
	returnCount int
	// replayEndSlot is the slot from which a head shows that the view has not reached root by replaying a reorg, or zero.
	replayEndSlot duty.Slot
	// wasValidated is true if a head without the optimistic flag has had root.
	wasValidated bool
	// wasServed is true if a duty response has named root since its adoption.
	wasServed bool
	// isUnconfirmed is true from the adoption of root until its first lease.
	isUnconfirmed bool
	adoptedSlot   duty.Slot
	// wasContradicted is true if a response has named another root while root was final.
	wasContradicted bool
	// candidateRoot is another root that one probe has named, and that the next must confirm. It is zero otherwise.
	candidateRoot duty.Root
	departure     departureCheck
	namedRoots    rootSequence
	// inconsistentUntil is the date from which evidence ends the upstream's last contradiction of itself, or zero.
	inconsistentUntil clock.Instant
	// servedRoot is the root that the last duty response has named, whether or not it was believed, and servedAt is its
	// date.
	servedRoot duty.Root
	servedAt   clock.Instant
	// servedSince is the date of the first response in a row that has named servedRoot.
	servedSince clock.Instant
	// reviewedAt is when the headers last decided on servedRoot.
	reviewedAt clock.Instant
	// agreeingCount is the number of responses in a row that have named servedRoot. isDoubted is true if the last probe's
	// was not believed, because it can come from one of several backends.
	agreeingCount int
	isDoubted     bool
	// candidateSince is the date of the first probe in a row that has named candidateRoot.
	candidateSince clock.Instant
	rival          Rival
	// rivalAt is the date of the newest response that has named rival. Older evidence does not confirm root.
	rivalAt clock.Instant
	// rivalReceivedAt is when that response arrived. An event that arrives within BurstDuration can be older than it.
	rivalReceivedAt clock.Instant
	// headSlot is the slot of the last head that was shown to have root. A later header alone can be of another branch.
	headSlot duty.Slot
	// earlyEventSlot is the slot in which an event of a future slot last named root, or zero.
	earlyEventSlot duty.Slot
	// createdAt is when the views began to hold the boundary.
	createdAt clock.Instant
	// adoptedAt is the date of the first evidence for root.
	adoptedAt clock.Instant
	// streamChangedAt is when the stream first closed or opened again since adoptedAt. It precedes adoptedAt if it has
	// not.
	streamChangedAt clock.Instant
	// observedAt is the date of the newest evidence, or when the lease was ended. Older evidence confirms nothing.
	observedAt clock.Instant
	// leaseEnd is zero if the lease was ended, or never began.
	leaseEnd clock.Instant
	// awaitedUntil ends the vote without a lease. It is clock.Never until another upstream answers.
	awaitedUntil clock.Instant
	// answeredSteps holds the steps that have extended awaitedUntil.
	answeredSteps probeStep
	// isRootAwaited is true from a header that does not determine a root that is needed, until a duty response names it.
	isRootAwaited bool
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
	e.root, e.isFinal, e.isUnconfirmed, e.leaseEnd = root, false, true, 0
	e.adoptedSlot, e.adoptedAt, e.wasContradicted, e.earlyEventSlot = slot, observedAt, false, 0
}

func (e *evidence) getLeaseState(now clock.Instant, isFailing bool) LeaseState {
	switch {
	case e.leaseEnd > now:
		return Leased
	case e.awaitedUntil <= now:
		return Absent
	case e.awaitedUntil == clock.Never && (e.leaseEnd != 0 || isFailing):
		return Lapsed
	default:
		return Awaited
	}
}
