package scheduler

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
)

// digestBlockBytes is how much of the list computeListDigest hashes in one call.
const digestBlockBytes = 16 << 10

// coverage says which listed validators the node fires. It is immutable.
type coverage struct {
	registry *dutyset.Registry
	fences   []firing.FenceStatus
	earlier  *firing.EarlierAttestations
	epoch    duty.Epoch

	listDigest, fencedDigest string
	// moved holds, sorted, the validators that have attested in this epoch, but now have another slot.
	moved  []duty.ValidatorIndex
	counts duty.ValidatorCounts
}

// coverageCache derives the coverage outside the actor, because that takes a pass over all validators. Each derived
// field is kept for as long as the fields that it follows from are the same.
type coverageCache struct {
	// The actor sets these. fences is nil while no fence blocks a duty.
	fences  atomic.Pointer[[]firing.FenceStatus]
	earlier atomic.Pointer[firing.EarlierAttestations]

	mutex sync.Mutex
	last  *coverage
}

func (c *coverageCache) getCoverage(registry *dutyset.Registry, epoch duty.Epoch) *coverage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := cmp.Or(c.last, &coverage{})
	next := new(*last)
	next.registry, next.earlier, next.epoch = registry, c.earlier.Load(), epoch
	next.fences = *cmp.Or(c.fences.Load(), new([]firing.FenceStatus))
	c.last = next
	if last.registry == nil || !registry.HasSameMembers(last.registry) {
		next.listDigest = computeListDigest(registry)
	}
	if last.registry != registry || last.epoch != epoch {
		next.counts = registry.CountValidators(epoch)
		next.counts.Fenced = last.counts.Fenced
	}
	hasSameMoved := last.registry == registry && last.earlier == next.earlier
	if !hasSameMoved {
		next.moved = next.earlier.ListMoved(registry)
	}
	if !hasSameMoved || !slices.EqualFunc(last.fences, next.fences, hasSameNames) {
		fenced := next.listFenced()
		next.counts.Fenced = len(fenced)
		next.fencedDigest = computeSetDigest(fenced)
	}
	return next
}

// hasSameNames compares the addresses of the names, which are immutable.
func hasSameNames(a, b firing.FenceStatus) bool {
	return isSameSlice(a.Names.Indices, b.Names.Indices) && isSameSlice(a.Names.PublicKeys, b.Names.PublicKeys)
}

func isSameSlice[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// computeListDigest covers the index and the cluster of each confirmed validator, however the list has named it.
func computeListDigest(registry *dutyset.Registry) string {
	indices, clusters, _ := registry.GetColumns()
	hash, block := sha256.New(), make([]byte, 0, digestBlockBytes)
	for position, index := range indices {
		block = binary.BigEndian.AppendUint64(block, uint64(index))
		block = binary.BigEndian.AppendUint64(block, uint64(clusters[position]))
		if len(block) == digestBlockBytes {
			hash.Write(block)
			block = block[:0]
		}
	}
	hash.Write(block)
	return hex.EncodeToString(hash.Sum(nil)[:8])
}

// computeSetDigest does not depend on the order of indices, and is empty if there are none.
func computeSetDigest(indices []duty.ValidatorIndex) string {
	if len(indices) == 0 {
		return ""
	}
	var sum uint64
	for _, index := range indices {
		sum += rand.NewPCG(uint64(index), 0).Uint64()
	}
	return strconv.FormatUint(sum, 16)
}

// listFenced searches the list for the fences' names, which are usually few, and not the fences for each validator.
func (c *coverage) listFenced() []duty.ValidatorIndex {
	if len(c.fences) == 0 {
		return c.moved
	}
	if slices.ContainsFunc(c.fences, func(fence firing.FenceStatus) bool { return fence.IsGlobal }) {
		return c.registry.GetIndices()
	}
	var fenced dutyset.IndexSet
	fenced.AddIndices(c.moved...)
	for _, fence := range c.fences {
		fenced.AddIndices(fence.Names.Indices...)
		fenced.AddIndices(c.registry.FindSortedKeys(fence.Names.PublicKeys)...)
	}
	return fenced.SelectIndices(c.registry.GetIndices())
}

func (c *coverage) isFenced(index duty.ValidatorIndex, publicKey duty.PublicKey) bool {
	_, isMoved := slices.BinarySearch(c.moved, index)
	return isMoved || slices.ContainsFunc(c.fences, func(fence firing.FenceStatus) bool {
		return fence.Names.CoversValidator(index, publicKey)
	})
}

func (c *coverage) fillStatus(status *duty.NodeStatus) {
	status.Validators = c.counts
	status.ListDigest = c.listDigest
	status.FencedDigest = c.fencedDigest
	if len(c.moved) > 0 && status.Chain != nil {
		status.NotReadyReasons = slices.Clip(status.NotReadyReasons)
		status.ReadyTypes = slices.Clone(status.ReadyTypes)
		epochEnd := status.Chain.EpochStart(status.Epoch + 1).UTC().Format(time.RFC3339Nano)
		core.AddNotReadyReason(status, fmt.Sprintf(
			"%s: a reorg has moved %d attestations after their firing; all firing resumes at %s",
			duty.ReasonAlreadyFired, len(c.moved), epochEnd))
	}
}
