package httpapi

import (
	"bytes"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
)

const (
	// pageRowCount makes a page about 380 KiB, which holds a slot of 40,000 validators.
	pageRowCount = 1500
	// definitionBytes is an upper estimate of an encoded attester duty on mainnet.
	definitionBytes = 264
	// sizeClassRowCount is the step between the capacities of pooled pages.
	sizeClassRowCount = 100
	// minCacheBytes is the cache's bound unless two of the largest set take more.
	minCacheBytes = 4 << 20
	// cacheLifetime is how long pages, and the sets that their keys refer to, stay in memory.
	cacheLifetime = 10 * time.Second
	// setSuffix follows the last definition of an encoded duty.SetResult.
	setSuffix = "]}"
)

// pageKey names consecutive rows of a set. Sets are immutable, so equal keys have equal encodings.
type pageKey struct {
	result duty.SetResult
	index  int
}

// getRowCount is not positive beyond the set's last page.
func (k pageKey) getRowCount() int {
	return min(pageRowCount, k.result.Definitions.Len()-k.index*pageRowCount)
}

// appendPage appends the page's part of the response body, in about 0.5 ms.
func (k pageKey) appendPage(buffer []byte) []byte {
	start := k.index * pageRowCount
	if start == 0 {
		withoutRows := k.result
		withoutRows.Definitions = duty.DefinitionList{}
		buffer = bytes.TrimSuffix(withoutRows.AppendJSON(buffer), []byte(setSuffix))
	}
	end := start + k.getRowCount()
	for rowIndex := start; rowIndex < end; rowIndex++ {
		if rowIndex > 0 {
			buffer = append(buffer, ',')
		}
		definition := k.result.Definitions.At(rowIndex)
		buffer = definition.AppendJSON(buffer)
	}
	if end == k.result.Definitions.Len() {
		buffer = append(buffer, setSuffix+"\n"...)
	}
	return buffer
}

// page is reused once neither the cache nor a task refers to it. Clients that ask for different slots would otherwise
// allocate a gigabyte per second, which a collection on two busy processors cannot keep up with.
type page struct {
	data           []byte
	pool           *sync.Pool
	referenceCount int
}

// pageCache holds the encoded pages of large sets, and evicts the oldest. The zero value is empty.
type pageCache struct {
	pools [pageRowCount/sizeClassRowCount + 1]sync.Pool
	// hasUnsharedSets is Options.HasUnsharedSets.
	hasUnsharedSets bool

	mutex sync.Mutex
	pages map[pageKey]*page
	// lengths also has the evicted pages, unless hasUnsharedSets.
	lengths             map[pageKey]int
	order               []pageKey
	sizeBytes, maxBytes int
	clearTimer          *time.Timer
}

// readPage calls read with the page's bytes, which it must not retain. It encodes a missing page.
func (c *pageCache) readPage(key pageKey, read func([]byte)) {
	found := c.acquirePage(key)
	if found == nil {
		sizeClass := key.getRowCount() / sizeClassRowCount
		if found, _ = c.pools[sizeClass].Get().(*page); found == nil {
			found = &page{data: make([]byte, 0, (sizeClass+1)*sizeClassRowCount*definitionBytes), pool: &c.pools[sizeClass]}
		}
		found.data, found.referenceCount = key.appendPage(found.data[:0]), 1
		c.addPage(key, found)
	}
	read(found.data)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found.releaseReference()
}

// releaseReference requires the cache's mutex.
func (p *page) releaseReference() {
	p.referenceCount--
	if p.referenceCount == 0 {
		p.pool.Put(p)
	}
}

func (c *pageCache) acquirePage(key pageKey) *page {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.pages[key]
	if found != nil {
		found.referenceCount++
	}
	return found
}

// findLength returns 0 if the page has not been encoded since the cache was cleared.
func (c *pageCache) findLength(key pageKey) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lengths[key]
}

func (c *pageCache) addPage(key pageKey, added *page) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pages == nil {
		c.pages, c.lengths, c.clearTimer = map[pageKey]*page{}, map[pageKey]int{}, time.AfterFunc(cacheLifetime, c.clearPages)
	}
	if c.pages[key] != nil {
		return
	}
	added.referenceCount++
	c.pages[key], c.lengths[key], c.order = added, len(added.data), append(c.order, key)
	c.sizeBytes += len(added.data)
	c.maxBytes = max(c.maxBytes, minCacheBytes, 2*key.result.Definitions.Len()*definitionBytes)
	for ; c.sizeBytes > c.maxBytes; c.order = c.order[1:] {
		evicted := c.pages[c.order[0]]
		delete(c.pages, c.order[0])
		if c.hasUnsharedSets {
			delete(c.lengths, c.order[0])
		}
		c.order[0] = pageKey{}
		c.sizeBytes -= len(evicted.data)
		evicted.releaseReference()
	}
}

func (c *pageCache) clearPages() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pages != nil {
		c.clearTimer.Stop()
		c.pages, c.lengths, c.order, c.sizeBytes, c.maxBytes = nil, nil, nil, 0, 0
	}
}
