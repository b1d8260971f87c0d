package quorum

import (
	"slices"

	"bifrost.internal/dutyd/duty"
)

// HeadVoter is one upstream's part in the vote on the head.
type HeadVoter struct {
	// Branch holds its last heads in the order of slots. It is not empty, and a root is zero if it is unknown.
	Branch []duty.Block
	// IsLagging is true if it has missed a block that another upstream has imported on top of its head.
	IsLagging bool
	// IsPolled is true if it has no working event stream, so that its head can be a lease duration old.
	IsPolled bool
}

func (v *HeadVoter) getHead() duty.Block { return v.Branch[len(v.Branch)-1] }

// isDistantDescendant reports whether v has had ancestor and another head before block. An upstream that catches up after a
// restart is at such an ancestor, but IsLagging is false for it, because its head advances.
func (v *HeadVoter) isDistantDescendant(block, ancestor duty.Block) bool {
	index := slices.Index(v.Branch, ancestor)
	return index >= 0 && slices.Index(v.Branch, block) > index+1
}

// ChooseHead returns the newest block that most voters have had as their head. A tie goes to the first voter that has
// not lagging. If no block wins, the result is the first voter's head. It is zero without voters.
func ChooseHead(voters []HeadVoter) (winner duty.Block) {
	for index := range voters {
		for _, block := range voters[index].Branch {
			isNewer := block.Slot > winner.Slot || winner.Root.IsZero()
			if isNewer && !block.Root.IsZero() && winsHeadVote(voters, &voters[index], block) {
				winner = block
			}
		}
	}
	if winner.Root.IsZero() && len(voters) > 0 {
		return voters[0].getHead()
	}
	return winner
}

// winsHeadVote counts the votes on a block of holder. A voter abstains if it names no block, is OutOfSyncSlots slots
// behind, or is polled and was last seen on the branch of holder.
func winsHeadVote(voters []HeadVoter, proposedBy *HeadVoter, block duty.Block) bool {
	balance, tieVote := 0, 0
	for index := range voters {
		v, vote := &voters[index], -1
		switch head := v.getHead(); {
		case slices.Contains(v.Branch, block):
			vote = 1
		case head.Root.IsZero(), head.Slot+OutOfSyncSlots <= block.Slot:
			vote = 0
		case v.IsPolled && slices.Contains(proposedBy.Branch, head):
			vote = 0
		}
		balance += vote
		isLagging := v.IsLagging || proposedBy.isDistantDescendant(block, v.getHead())
		if tieVote == 0 && (!isLagging || vote > 0) {
			tieVote = vote
		}
	}
	return balance > 0 || (balance == 0 && tieVote > 0)
}
