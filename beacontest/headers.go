package beacontest

import (
	"net/http"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

func (s nodeState) getHeader(block Block) upstream.Header {
	return upstream.Header{
		Root: block.Root, Slot: block.Slot, ParentRoot: s.chain.GetParent(block).Root, StateRoot: block.Root,
		IsOptimistic: s.hasEffect(setsOptimistic), Date: s.getDate(),
	}
}

// findImportedBlock returns the block with root if it is the head or its ancestor, or if it is on an earlier branch of
// the node and after the finalized checkpoint. A node on a fork does not import the canonical blocks.
func (s nodeState) findImportedBlock(root duty.Root) (Block, error) {
	slot := GetRootSlot(root)
	if block := s.chain.GetAncestor(s.head, slot); block.Root == root {
		return block, nil
	}
	if slot > s.chain.GetFirstSlot(s.chain.getFinalizedEpoch(s.head)) {
		for _, head := range s.listReplacedHeads() {
			if block := s.chain.GetAncestor(head, slot); block.Root == root {
				return block, nil
			}
		}
	}
	return Block{}, newStatusError(http.StatusNotFound, "block %s is unknown", root)
}

// listReplacedHeads returns the last head of each branch that the node has left.
func (s nodeState) listReplacedHeads() (heads []Block) {
	for _, reorg := range s.chain.config.Reorgs[:s.chain.countReorgs(s.chainTime)] {
		heads = append(heads, s.chain.GetHead(reorg.At-1))
	}
	for _, fork := range s.endedForks {
		heads = append(heads, fork.chain.GetHead(fork.End-s.config.ImportDelay-1))
	}
	return heads
}
