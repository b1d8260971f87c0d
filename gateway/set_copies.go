package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/internal/replicas"
)

// A large set is transferred once, and later queries only ask each replica for its ETag, which is a hash of the whole
// answer. A copy never answers by itself: it stands for the body of a response that a replica has computed for this
// query. So nothing has to invalidate it. See journal/gateway-queries.md.

const (
	// maxSmallClusterCount clusters of 100 validators have 200 attestations in a slot.
	maxSmallClusterCount = 64
	// maxCopyCount sets take 30 MB with 1,000,000 validators.
	maxCopyCount = 8
	// maxTransferCount bounds the large responses that one replica is sending.
	maxTransferCount = 2
	// transferTimeout exceeds queryTimeout, so that a set that is too large for one query serves the next.
	transferTimeout = time.Second
	// maxSmallSetBytes exceeds every answer that a node sends without an ETag.
	maxSmallSetBytes = 64 << 10
	// maxSetBytes is the limit of package client.
	maxSetBytes = 256 << 20
)

// setQuery selects the duties of one type and slot.
type setQuery struct {
	dutyType   duty.Type
	slot       duty.Slot
	clusterIDs []string
}

// setCopy is the answer that has entityTag.
type setCopy struct {
	entityTag string
	// getResult decodes the answer in its first call.
	getResult func() (duty.SetResult, error)
}

// setCopies holds the answers that were used last.
type setCopies struct {
	// decodeWork gives the decoding one processor at most.
	decodeWork lowpriority.Queue

	mutex sync.Mutex
	// copies ends with the one that was used last.
	copies []*setCopy
}

// formatKnownTags returns a value of If-None-Match. A node sends no ETag if that is empty.
func (c *setCopies) formatKnownTags() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	tags := []string{`""`}
	for _, known := range c.copies {
		tags = append(tags, known.entityTag)
	}
	return strings.Join(tags, ", ")
}

// findCopy returns the copy with entityTag. Without one, it stores and returns added, which can be nil.
func (c *setCopies) findCopy(entityTag string, added *setCopy) *setCopy {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.copies, func(known *setCopy) bool { return known.entityTag == entityTag })
	switch {
	case index >= 0:
		added = c.copies[index]
		c.copies = slices.Delete(c.copies, index, index+1)
	case added == nil || entityTag == "":
		return added
	case len(c.copies) == maxCopyCount:
		c.copies = slices.Delete(c.copies, 0, 1)
	}
	c.copies = append(c.copies, added)
	return added
}

// addCopy takes a complete body, so that no query waits for a slow replica's transfer beside two fast ones.
func (c *setCopies) addCopy(entityTag string, body []byte) *setCopy {
	added := &setCopy{entityTag: entityTag}
	added.getResult = sync.OnceValues(func() (result duty.SetResult, err error) {
		if len(body) <= maxSmallSetBytes {
			err = result.UnmarshalJSON(body)
		} else {
			c.decodeWork.RunTask(func() { err = result.UnmarshalJSON(body) })
		}
		if err != nil { // The next query transfers the set again.
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.copies = slices.DeleteFunc(c.copies, func(known *setCopy) bool { return known == added })
		}
		return result, err
	})
	return c.findCopy(entityTag, added)
}

// readLargeSet is ReadFilteredDuties with conditional requests.
func (g *Gateway) readLargeSet(ctx context.Context, query setQuery) (duty.SetResult, error) {
	merged, _ := replicas.MergeSetResults(nil)
	err := queryReplicas(ctx, g, request[duty.SetResult]{
		timeout: queryTimeout,
		send: func(ctx context.Context, _ *client.Client, answer *replicas.Answer[duty.SetResult]) (err error) {
			answer.Value, err = g.fetchSet(ctx, g.replicas[answer.Index], query)
			return err
		},
		isSufficient: func(answers []replicas.Answer[duty.SetResult]) (isAgreed bool) {
			merged, isAgreed = replicas.MergeSetResults(answers)
			return isAgreed
		},
	})
	return merged, err
}

// fetchSet returns the answer that target gives after this call.
func (g *Gateway) fetchSet(ctx context.Context, target *replica, query setQuery) (duty.SetResult, error) {
	var entityTag string
	if !target.transfers.TryAcquire(1) {
		found, err := g.requestSet(ctx, target.queryClient.Load(), query, "*", &entityTag)
		if err != nil {
			return duty.SetResult{}, err
		} else if found != nil {
			return found.getResult()
		}
		if err := target.transfers.Acquire(ctx, 1); err != nil {
			return duty.SetResult{}, err
		}
	}
	defer target.transfers.Release(1)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), transferTimeout) // The transport ends it with Run.
	defer cancel()
	for found := g.sets.findCopy(entityTag, nil); ; {
		if found != nil {
			return found.getResult()
		}
		var err error // The request is repeated if its copy has been evicted meanwhile.
		found, err = g.requestSet(ctx, target.queryClient.Load(), query, g.sets.formatKnownTags(), &entityTag)
		if err != nil {
			return duty.SetResult{}, err
		}
	}
}

// requestSet returns nil if the response has only the entityTag of a set without a copy.
func (g *Gateway) requestSet(
	ctx context.Context, replica *client.Client, query setQuery, knownTags string, entityTag *string,
) (*setCopy, error) {
	response, err := replica.OpenFilteredDuties(ctx, query.dutyType, query.slot, query.clusterIDs, knownTags)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	*entityTag = response.Header.Get("ETag")
	if response.StatusCode == http.StatusNotModified {
		return g.sets.findCopy(*entityTag, nil), nil
	}
	maxBytes := int64(maxSetBytes)
	if knownTags == "*" {
		maxBytes = maxSmallSetBytes
	}
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxBytes)+bytes.MinRead))
	if size, err := body.ReadFrom(io.LimitReader(response.Body, maxBytes+1)); err != nil {
		return nil, err
	} else if size > maxBytes {
		return nil, fmt.Errorf("the set exceeds %d bytes", maxBytes)
	}
	return g.sets.addCopy(*entityTag, body.Bytes()), nil
}
