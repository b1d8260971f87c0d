package dutyset

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/record"
)

// clusterNames maps cluster keys to their IDs. It is stored as it is, and has no pointer per cluster for the garbage
// collector to follow. See journal/list-changes.md.
type clusterNames struct {
	// keys is in increasing order. The ID of keys[i] ends at text[ends[i]], and starts where the previous one ends.
	keys []record.ClusterKey
	ends []uint32
	text string
}

// newClusterNames also returns the cluster key of each validator.
func newClusterNames(
	ctx context.Context, validators []duty.Validator,
) (names clusterNames, keys []record.ClusterKey, err error) {
	keys = make([]record.ClusterKey, len(validators))
	order := make([]sortEntry, 0, len(validators))
	err = pacing.ForEach(ctx, len(validators), func(listIndex int) {
		// A cluster's validators are usually adjacent, so its ID is hashed once.
		if cluster := validators[listIndex].Cluster; listIndex > 0 && cluster == validators[listIndex-1].Cluster {
			keys[listIndex] = keys[listIndex-1]
		} else {
			keys[listIndex] = record.NewClusterKey(cluster)
			order = append(order, sortEntry{uint32(keys[listIndex] >> 32), uint32(listIndex)})
		}
	})
	err = cmp.Or(err, sortEntries(ctx, order, func(a, b uint32) int { return cmp.Compare(keys[a], keys[b]) }))
	if err != nil {
		return names, nil, err
	}
	order = slices.CompactFunc(order, func(a, b sortEntry) bool { return keys[a.position] == keys[b.position] })
	names.keys, names.ends = make([]record.ClusterKey, len(order)), make([]uint32, len(order))
	var text strings.Builder
	err = pacing.ForEach(ctx, len(order), func(rank int) {
		text.WriteString(validators[order[rank].position].Cluster)
		names.keys[rank], names.ends[rank] = keys[order[rank].position], uint32(text.Len())
	})
	names.text = text.String()
	return names, keys, err
}

// findRank starts at the rank that a uniform digest has on average. Its neighbors share cache lines, unlike the probes
// of a binary search over all keys.
func (n *clusterNames) findRank(key record.ClusterKey) (rank int, found bool) {
	const firstStep = 64
	estimate, _ := bits.Mul64(uint64(key), uint64(len(n.keys)))
	start, end := int(estimate), int(estimate)
	for step := firstStep; start > 0 && n.keys[start] > key; step *= 2 {
		start, end = max(start-step, 0), start
	}
	for step := firstStep; end < len(n.keys) && n.keys[end] < key; step *= 2 {
		start, end = end, min(end+step, len(n.keys))
	}
	rank, found = slices.BinarySearch(n.keys[start:min(end+1, len(n.keys))], key)
	return start + rank, found
}

// getID returns the empty ID for an unknown key.
func (n *clusterNames) getID(key record.ClusterKey) string {
	if rank, found := n.findRank(key); found {
		return n.getIDAt(rank)
	}
	return ""
}

func (n *clusterNames) getIDAt(rank int) string {
	if rank == 0 {
		return n.text[:n.ends[0]]
	}
	return n.text[n.ends[rank-1]:n.ends[rank]]
}
