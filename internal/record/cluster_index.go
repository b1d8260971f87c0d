package record

import (
	"iter"
	"math/bits"
	"sync"
	"sync/atomic"
)

// ClusterIndex finds the rows of one cluster in time proportional to their count. It is immutable.
// It is an open-addressing hash table of linked lists, which takes a quarter of the memory of a map of slices.
type ClusterIndex struct {
	clusters []ClusterKey
	// firstRows holds the number of each cluster's first row, and nextRows that of each row's successor in its
	// cluster. A row's number is its index plus 1, and 0 is no row.
	firstRows, nextRows []uint32
}

// NewClusterIndex indexes a column that holds each row's cluster. It retains clusters.
func NewClusterIndex(clusters []ClusterKey) *ClusterIndex {
	count := len(clusters)
	index := &ClusterIndex{clusters, make([]uint32, 1<<bits.Len(uint(count+count/4))), make([]uint32, count)}
	for rowIndex := count - 1; rowIndex >= 0; rowIndex-- {
		firstRow := index.findBucket(clusters[rowIndex])
		index.nextRows[rowIndex], *firstRow = *firstRow, uint32(rowIndex+1)
	}
	return index
}

// findBucket returns the cluster's element of firstRows, or the empty one that it would use. Keys are digests, so
// their low bits are uniform.
func (x *ClusterIndex) findBucket(cluster ClusterKey) *uint32 {
	for hash := uint64(cluster); ; hash++ {
		if bucket := &x.firstRows[hash&uint64(len(x.firstRows)-1)]; *bucket == 0 || x.clusters[*bucket-1] == cluster {
			return bucket
		}
	}
}

// FindRows iterates over the indices of a cluster's rows, in increasing order.
func (x *ClusterIndex) FindRows(cluster ClusterKey) iter.Seq[int] {
	return func(yield func(int) bool) {
		for row := *x.findBucket(cluster); row != 0 && yield(int(row-1)); {
			row = x.nextRows[row-1]
		}
	}
}

// HasCluster reports whether a row is in cluster.
func (x *ClusterIndex) HasCluster(cluster ClusterKey) bool { return *x.findBucket(cluster) != 0 }

// lazyClusterIndex differs from a sync.Once in that the actor can load built without waiting for a build.
type lazyClusterIndex struct {
	buildMutex sync.Mutex
	built      atomic.Pointer[ClusterIndex]
}

// GetClusterIndex returns the index of Clusters. The first call builds it, so the actor must not call it.
func (r *Rows) GetClusterIndex() *ClusterIndex {
	lazy := &r.clusterIndex
	if built := lazy.built.Load(); built != nil {
		return built
	}
	lazy.buildMutex.Lock()
	defer lazy.buildMutex.Unlock()
	if lazy.built.Load() == nil {
		lazy.built.Store(NewClusterIndex(r.Clusters))
	}
	return lazy.built.Load()
}
