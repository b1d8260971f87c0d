package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/internal/replicas"
)

// A large set is transferred once, and later queries only ask each replica for its ETag, which is a hash of the whole
// answer. A copy never answers by itself: it stands for the body of a response that a replica has computed for this
// query. So nothing has to invalidate it. See journal/gateway-queries.md.

const (
	// maxSmallClusterCount clusters are a small request at a node. One with more waits behind long tasks there, and
	// would block a pipeline.
	maxSmallClusterCount = 256
	// maxCopyBytes of JSON are eight slots of 1,000,000 validators, which take 30 MB. maxCopyCount bounds a header.
	maxCopyBytes, maxCopyCount = 64 << 20, 64
	// maxSetQueryCount bounds the queries whose timeout runs, and separately each replica's unanswered requests. Hundreds
	// would time out behind one another at the replicas, and the small queries with them.
	maxSetQueryCount = 64
	// selectionWeight counts a query for clusters, whose rows a replica selects and hashes for each request.
	selectionWeight = 16
	// maxTransferCount bounds the large responses that one replica is sending.
	maxTransferCount = 2
	// transferTimeout exceeds queryTimeout, so that a set that is too large for one query serves the next.
	transferTimeout = time.Second
	// maxSmallSetBytes exceeds every answer that a node sends without an ETag.
	maxSmallSetBytes = 64 << 10
	// anyTag is the value of If-None-Match that prevents the transfer of any large set.
	anyTag = "*"
	// noTag matches no set. A node sends no ETag without If-None-Match.
	noTag = `""`
	// maxSetBytes is the limit of package client.
	maxSetBytes = 256 << 20
)

// setQuery selects the duties of one type and slot.
type setQuery struct {
	dutyType   duty.Type
	slot       duty.Slot
	clusterIDs []string
}

func (q *setQuery) getWeight() int64 {
	if len(q.clusterIDs) > 0 {
		return selectionWeight
	}
	return 1
}

// setCopy is the answer that has entityTag.
type setCopy struct {
	entityTag     string
	bodyBytes     int
	result        duty.SetResult
	readAheadOnce sync.Once
}

// setCopies holds the answers that were used last.
type setCopies struct {
	// decodeWork gives the decoding one processor at most.
	decodeWork lowpriority.Queue
	// queries has maxSetQueryCount permits.
	queries *semaphore.Weighted

	mutex sync.Mutex
	// copies starts with the one that was used last.
	copies []*setCopy
}

// formatKnownTags returns a value of If-None-Match.
func (c *setCopies) formatKnownTags() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	tags := []string{noTag}
	for _, known := range c.copies {
		tags = append(tags, known.entityTag)
	}
	return strings.Join(tags, ", ")
}

// findCopy returns the copy with entityTag. Without one, it returns added, which can be nil, and stores it.
func (c *setCopies) findCopy(entityTag string, added *setCopy) *setCopy {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.copies, func(known *setCopy) bool { return known.entityTag == entityTag })
	if index >= 0 {
		added = c.copies[index]
		c.copies = slices.Delete(c.copies, index, index+1)
	} else if added == nil || entityTag == "" {
		return added
	}
	c.copies = slices.Insert(c.copies, 0, added)
	keptCount := 1
	for totalBytes := added.bodyBytes; keptCount < min(len(c.copies), maxCopyCount); keptCount++ {
		totalBytes += c.copies[keptCount].bodyBytes
		if totalBytes > maxCopyBytes {
			break
		}
	}
	c.copies = slices.Delete(c.copies, keptCount, len(c.copies))
	return added
}

// addCopy decodes body unless another replica's has had entityTag. It takes a complete body, so that no query waits
// for a slow replica's transfer beside two fast ones.
func (c *setCopies) addCopy(entityTag string, body []byte) (found *setCopy, err error) {
	decode := func() {
		found = c.findCopy(entityTag, nil)
		if found != nil {
			return
		}
		added := &setCopy{entityTag: entityTag, bodyBytes: len(body)}
		err = added.result.UnmarshalJSON(body)
		if err == nil {
			found = c.findCopy(entityTag, added)
		}
	}
	if len(body) <= maxSmallSetBytes {
		decode()
	} else {
		c.decodeWork.RunTask(decode)
	}
	return found, err
}

// readLargeSet is ReadFilteredDuties with conditional requests.
func (g *Gateway) readLargeSet(ctx context.Context, query setQuery) (duty.SetResult, error) {
	merged, _ := replicas.MergeSetResults(nil)
	weight := query.getWeight()
	if g.needsTransfer() { // With more queries, each replica's transfers would go to different ones.
		weight = maxSetQueryCount / maxTransferCount
	}
	waitContext, cancel := context.WithTimeout(ctx, maxQueueWait)
	defer cancel()
	if g.sets.queries.Acquire(waitContext, weight) != nil {
		return merged, g.checkAvailable(ctx)
	}
	defer g.sets.queries.Release(weight)
	err := queryReplicas(ctx, g, request[duty.SetResult]{
		timeout: queryTimeout,
		send: func(ctx context.Context, _ *client.Client, answer *replicas.Answer[duty.SetResult]) error {
			found, err := g.fetchSet(ctx, g.replicas[answer.Index], query)
			if err != nil {
				return err
			}
			if found.entityTag != "" && !g.replicas[answer.Index].omitsTags.Load() {
				found.readAheadOnce.Do(func() { g.readNextSlot(answer.Voter, query) })
			}
			answer.Value = found.result
			return nil
		},
		isSufficient: func(answers []replicas.Answer[duty.SetResult]) (isAgreed bool) {
			merged, isAgreed = replicas.MergeSetResults(answers)
			return isAgreed
		},
	})
	return merged, err
}

// needsTransfer reports whether too few voters send tags to confirm a copy.
func (g *Gateway) needsTransfer() bool {
	voters := replicas.ListVoters(g.status.Load())
	voterCount := len(voters)
	voters = slices.DeleteFunc(voters, func(voter replicas.Voter) bool { return g.replicas[voter.Index].omitsTags.Load() })
	return len(voters) < min(voterCount, replicas.QuorumSize)
}

// readNextSlot fetches a copy in the background. With 1,000,000 validators, a transfer takes longer than queryTimeout.
func (g *Gateway) readNextSlot(voter replicas.Voter, query setQuery) {
	query.slot++
	g.startRequests([]replicas.Voter{voter}, func(replicas.Voter) {
		ctx, cancel := context.WithTimeout(withReplicaID(g.lifetime, new(string)), transferTimeout)
		defer cancel()
		_, _ = g.fetchSet(ctx, g.replicas[voter.Index], query) // After an error, that slot's query transfers the set.
	})
}

// fetchSet returns the answer that target gives after this call. While target.transfers is exhausted, it asks only for
// the tag of a large set, which one of those transfers probably stores.
func (g *Gateway) fetchSet(ctx context.Context, target *replica, query setQuery) (found *setCopy, err error) {
	if err := target.setRequests.Acquire(ctx, query.getWeight()); err != nil {
		return nil, err
	}
	defer target.setRequests.Release(query.getWeight())
	var entityTag string
	if target.omitsTags.Load() {
		waitContext, cancel := context.WithTimeout(ctx, maxQueueWait)
		defer cancel()
		if err := target.transfers.Acquire(waitContext, 1); err != nil {
			return nil, err
		}
	} else if !target.transfers.TryAcquire(1) {
		found, entityTag, err = g.requestSet(ctx, target, query, anyTag)
		if err != nil || found != nil {
			return found, err
		}
		if err := target.transfers.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		found = g.sets.findCopy(entityTag, nil)
	}
	defer target.transfers.Release(1)
	if found == nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), transferTimeout) // The transport ends it with Run.
		defer cancel()
		found, entityTag, err = g.requestSet(ctx, target, query, g.sets.formatKnownTags())
	}
	if found == nil {
		return nil, cmp.Or(err, fmt.Errorf("the copy with ETag %.100s has been evicted since the request", entityTag))
	}
	return found, nil
}

// requestSet returns no copy if the response has only the tag of a set that is not stored.
func (g *Gateway) requestSet(
	ctx context.Context, target *replica, query setQuery, knownTags string,
) (_ *setCopy, entityTag string, _ error) {
	response, err := target.setClient.Load().OpenFilteredDuties(
		ctx, query.dutyType, query.slot, query.clusterIDs, knownTags)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	entityTag = strings.TrimPrefix(response.Header.Get("ETag"), "W/") // A compressing proxy weakens that of a body.
	if response.StatusCode == http.StatusNotModified {
		if entityTag == "" && knownTags != anyTag && knownTags != noTag { // A proxy has removed it.
			return g.requestSet(ctx, target, query, noTag)
		}
		target.omitsTags.Store(false)
		return g.sets.findCopy(entityTag, nil), entityTag, nil
	}
	maxBytes := int64(maxSetBytes)
	if knownTags == anyTag {
		maxBytes = maxSmallSetBytes
	}
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxBytes)+bytes.MinRead))
	if size, err := body.ReadFrom(io.LimitReader(response.Body, maxBytes+1)); err != nil || size > maxBytes {
		return nil, "", cmp.Or(err, fmt.Errorf("the set exceeds %d bytes", maxBytes))
	}
	if body.Len() > maxSmallSetBytes {
		target.omitsTags.Store(entityTag == "")
		if entityTag == "" { // Equal bodies are then decoded once too.
			entityTag = fmt.Sprintf(`"%x"`, sha256.Sum256(body.Bytes()))
		}
	}
	found, err := g.sets.addCopy(entityTag, body.Bytes())
	return found, entityTag, err
}
