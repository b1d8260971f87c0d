package gateway

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/directjson"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/internal/pipeline"
	"bifrost.internal/dutyd/internal/replicas"
)

// maxInlineBodyBytes are decoded in 0.5 ms. Only the first queries of a selection have a larger answer.
const maxInlineBodyBytes = 256 << 10

func formatSlotPath(dutyType duty.Type, slot duty.Slot) string {
	return pipeline.DutiesPath + "/" + dutyType.String() + "/" + strconv.FormatUint(uint64(slot), 10)
}

func formatClusters(clusterIDs []string) string {
	if len(clusterIDs) == 0 {
		return ""
	}
	return url.Values{"cluster": clusterIDs}.Encode()
}

// dutyQuery is a query for the duties of one validator or of some clusters.
type dutyQuery[T any] struct {
	kind             pipelineKind
	path, parameters string
	// send makes the same request with net/http.
	send  func(context.Context, *client.Client) (T, error)
	merge func([]replicas.Answer[T]) (merged T, isAgreed bool)
	// recordLength is pipeline.Request.RecordLength.
	recordLength func(int)
}

// readQuorum returns the merged answers once two agree, or once too few are outstanding for that. Every answer is to a
// request that was sent after this call. It leaves redirects to net/http, and all requests with Config.HTTPClient.
func (q *dutyQuery[T]) readQuorum(ctx context.Context, g *Gateway) (T, error) {
	if !g.canUsePipelines() {
		return mergeAnswers(ctx, g, queryTimeout, q.send, q.merge)
	}
	deadline, voters := time.Now().Add(queryTimeout), replicas.ListVoters(g.status.Load())
	pipelined := pipeline.NewRequest(q.path, q.parameters, replicas.Count)
	pipelined.RecordLength = q.recordLength
	defer pipelined.Cancel()
	if len(q.path)+len(q.parameters) >= pipeline.MaxTargetBytes {
		q.kind = largePipeline
	}
	for _, voter := range voters {
		g.replicas[voter.Index].pipelines[q.kind].SendRequest(pipelined)
	}
	var answers decodedAnswers[T]
	var redirected chan replicas.Answer[T]
	var redirectTimeout <-chan time.Time
	merged, isAgreed := q.merge(nil)
	for pendingCount := len(voters); !isAgreed && answers.canReachQuorum(pendingCount); {
		select {
		case response := <-pipelined.GetResponses():
			switch {
			case response.IsDeferred:
				if q.recordLength != nil { // After a backlog, the repetition can time out before it is sent.
					q.recordLength(minLargeBytes)
				}
				g.replicas[response.Index].pipelines[largePipeline].SendRequest(pipelined)
				continue
			case response.IsRedirect:
				if redirected == nil {
					redirected, redirectTimeout = make(chan replicas.Answer[T], replicas.Count), time.After(time.Until(deadline))
				}
				voter := replicas.Voter{Index: response.Index}
				newRequest(queryTimeout, q.send).sendSeparately(ctx, g, voter, deadline, redirected)
				continue
			}
			answers.addResponse(&response, g.sets.decodeWork)
		case answer := <-redirected:
			answers.addAnswer(answer, nil)
		case <-redirectTimeout:
			return merged, g.checkAvailable(ctx)
		case <-ctx.Done():
			return merged, ctx.Err()
		case <-g.lifetime.Done():
			return merged, g.checkAvailable(ctx)
		}
		pendingCount--
		merged, isAgreed = q.merge(answers.list)
	}
	return merged, g.checkAvailable(ctx)
}

// decodedAnswers holds the successful answers to one query. It decodes equal bodies once.
type decodedAnswers[T any] struct {
	list   []replicas.Answer[T]
	bodies [replicas.Count][]byte
}

func (a *decodedAnswers[T]) canReachQuorum(pendingCount int) bool {
	return pendingCount > 0 && len(a.list)+pendingCount >= replicas.QuorumSize
}

func (a *decodedAnswers[T]) addAnswer(answer replicas.Answer[T], body []byte) {
	if answer.ID != "" {
		a.bodies[len(a.list)] = body
		a.list = append(slices.Grow(a.list, replicas.Count-len(a.list)), answer)
	}
}

func (a *decodedAnswers[T]) addResponse(response *pipeline.Response, decodeWork lowpriority.Queue) {
	if response.StatusCode != http.StatusOK || len(response.Body) == 0 {
		return
	}
	answer := replicas.Answer[T]{Voter: replicas.Voter{Index: response.Index, ID: response.ReplicaID}}
	isEqual := func(body []byte) bool { return bytes.Equal(body, response.Body) }
	var err error
	decode := func() { err = directjson.Unmarshal(response.Body, &answer.Value) }
	switch index := slices.IndexFunc(a.bodies[:], isEqual); {
	case index >= 0:
		answer.Value = a.list[index].Value
	case len(response.Body) > maxInlineBodyBytes:
		decodeWork.RunTask(decode)
	default:
		decode()
	}
	if err == nil {
		a.addAnswer(answer, response.Body)
	}
}
