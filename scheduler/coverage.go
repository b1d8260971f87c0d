package scheduler

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
)

// coverage says which listed validators the node fires. It is immutable.
type coverage struct {
	registry *dutyset.Registry
	fences   []firing.FenceStatus
	earlier  *firing.EarlierAttestations
	slot     duty.Slot

	listDigest string
	// moved holds, sorted, the validators that have attested in this epoch, but now have another slot.
	moved       []duty.ValidatorIndex
	fencedCount int
}

// coverageCache derives the coverage outside the actor, because that takes a pass over all validators.
type coverageCache struct {
	// The actor sets these. fences is nil while no fence blocks a duty.
	fences  atomic.Pointer[[]firing.FenceStatus]
	earlier atomic.Pointer[firing.EarlierAttestations]

	mutex sync.Mutex
	last  *coverage
}

func (c *coverageCache) getCoverage(registry *dutyset.Registry, slot duty.Slot) *coverage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last, next := c.last, &coverage{registry: registry, earlier: c.earlier.Load(), slot: slot}
	if fences := c.fences.Load(); fences != nil {
		next.fences = *fences
	}
	c.last = next
	if last == nil || last.registry != registry {
		last = &coverage{listDigest: computeListDigest(registry)}
	}
	next.listDigest = last.listDigest
	next.moved = last.moved
	if last.earlier != next.earlier {
		next.moved = next.earlier.ListMoved(registry)
	}
	switch {
	case len(next.fences) == 0:
		next.fencedCount = len(next.moved)
	case last.earlier == next.earlier && last.slot == slot && len(last.fences) == len(next.fences):
		next.fencedCount = last.fencedCount
	default:
		next.fencedCount = next.countFenced()
	}
	return next
}

// computeListDigest covers the index and the cluster of each confirmed validator, however the list has named it.
func computeListDigest(registry *dutyset.Registry) string {
	indices, clusters, _ := registry.GetColumns()
	hash, row := sha256.New(), make([]byte, 0, 16)
	for position, index := range indices {
		row = binary.BigEndian.AppendUint64(row[:0], uint64(index))
		hash.Write(binary.BigEndian.AppendUint64(row, uint64(clusters[position])))
	}
	return hex.EncodeToString(hash.Sum(nil)[:8])
}

func (c *coverage) countFenced() (count int) {
	indices, _, publicKeys := c.registry.GetColumns()
	for position, index := range indices {
		if c.isFenced(index, *publicKeys.At(position)) {
			count++
		}
	}
	return count
}

func (c *coverage) isFenced(index duty.ValidatorIndex, publicKey duty.PublicKey) bool {
	_, isMoved := slices.BinarySearch(c.moved, index)
	return isMoved || slices.ContainsFunc(c.fences, func(fence firing.FenceStatus) bool {
		return fence.CoversValidator(index, publicKey)
	})
}

func (c *coverage) fillStatus(status *duty.NodeStatus) {
	status.Validators.Fenced = c.fencedCount
	status.ListDigest = c.listDigest
	if len(c.moved) > 0 && status.Chain != nil {
		status.NotReadyReasons = slices.Clip(status.NotReadyReasons)
		status.ReadyTypes = slices.Clone(status.ReadyTypes)
		epochEnd := status.Chain.EpochStart(status.Epoch + 1).UTC().Format(time.RFC3339Nano)
		core.AddNotReadyReason(status, fmt.Sprintf(
			"%s: a reorg has moved %d attestations after their firing; all firing resumes at %s",
			duty.ReasonAlreadyFired, len(c.moved), epochEnd))
	}
}
