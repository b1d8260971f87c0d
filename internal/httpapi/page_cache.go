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

func (k pageKey) isInSet() bool { return k.index*pageRowCount < k.result.Definitions.Len() }

// pageCache holds the encoded pages of large sets, and evicts the oldest. The zero value is empty.
type pageCache struct {
	mutex sync.Mutex
	pages map[pageKey][]byte
	// lengths also has the evicted pages.
	lengths             map[pageKey]int
	order               []pageKey
	sizeBytes, maxBytes int
	clearTimer          *time.Timer
}

// getPage returns the page's part of the response body. Encoding a missing one takes about 0.5 ms.
func (c *pageCache) getPage(key pageKey) []byte {
	page := c.findPage(key)
	if page == nil {
		page = encodePage(key)
		c.addPage(key, page)
	}
	return page
}

// findLength returns 0 if the page has not been encoded since the cache was cleared.
func (c *pageCache) findLength(key pageKey) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lengths[key]
}

func encodePage(key pageKey) []byte {
	start := key.index * pageRowCount
	end := min(start+pageRowCount, key.result.Definitions.Len())
	page := make([]byte, 0, (end-start+1)*definitionBytes)
	if start == 0 {
		withoutRows := key.result
		withoutRows.Definitions = duty.DefinitionList{}
		page = bytes.TrimSuffix(withoutRows.AppendJSON(page), []byte(setSuffix))
	}
	for rowIndex := start; rowIndex < end; rowIndex++ {
		if rowIndex > 0 {
			page = append(page, ',')
		}
		definition := key.result.Definitions.At(rowIndex)
		page = definition.AppendJSON(page)
	}
	if end == key.result.Definitions.Len() {
		page = append(page, setSuffix+"\n"...)
	}
	return page
}

func (c *pageCache) findPage(key pageKey) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pages[key]
}

func (c *pageCache) addPage(key pageKey, page []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pages == nil {
		c.pages, c.lengths, c.clearTimer = map[pageKey][]byte{}, map[pageKey]int{}, time.AfterFunc(cacheLifetime, c.clearPages)
	}
	if c.pages[key] != nil {
		return
	}
	c.pages[key], c.lengths[key], c.order, c.sizeBytes = page, len(page), append(c.order, key), c.sizeBytes+len(page)
	for c.maxBytes = max(c.maxBytes, minCacheBytes, 2*key.result.Definitions.Len()*definitionBytes); c.sizeBytes > c.maxBytes; c.order = c.order[1:] {
		c.sizeBytes -= len(c.pages[c.order[0]])
		delete(c.pages, c.order[0])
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
