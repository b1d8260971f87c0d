package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/explain"
	"bifrost.internal/dutyd/internal/replicas"
)

const (
	// explainTimeout exceeds the 10 s for which a replica reads the chain.
	explainTimeout = 12 * time.Second
	// largeExplainTimeout also covers the decoding of 60 MB at the lowest priority. A command waits for 30 s.
	largeExplainTimeout = 25 * time.Second
	// lastExplanationTimeout is how long the third replica can take after the second, because it can be hung.
	lastExplanationTimeout = 500 * time.Millisecond
	// maxWaitingLargeExplanationCount leaves three of the HTTP API's eight concurrent explanations to small ones.
	maxWaitingLargeExplanationCount = 4
	// maxSmallExplanationValidatorCount validators have about 1,000 duties per slot, which fit in maxSmallResponseBytes.
	maxSmallExplanationValidatorCount = 16_384
)

// Explain is Scheduler.Explain for a gateway. The firings and deliveries are the gateway's own. Each duty also has its
// firing on each replica, and the chain's outcome on which most replicas agree. The error wraps
// [duty.ErrUnavailable] if too many other explanations are waiting, or if the request to every replica times out.
func (g *Gateway) Explain(ctx context.Context, slot duty.Slot, options duty.ExplainOptions) (duty.Explanation, error) {
	options.Clusters = slices.Clone(options.Clusters)
	unsharedKey, selectsAll := &options, options.Validator == nil && len(options.Clusters) == 0
	isLarge := selectsAll && g.status.Load().Validators.Total > maxSmallExplanationValidatorCount
	return g.explanations.runRequest(ctx, unsharedKey, isLarge,
		func(ctx context.Context, policy bodyPolicy) (duty.Explanation, error) {
			return g.buildExplanation(ctx, policy, slot, options)
		})
}

func (g *Gateway) buildExplanation(
	ctx context.Context, policy bodyPolicy, slot duty.Slot, options duty.ExplainOptions,
) (duty.Explanation, error) {
	report, err := g.log.ReadSlot(ctx, slot)
	if err != nil {
		return duty.Explanation{}, err
	}
	answers, err := g.collectExplanations(ctx, policy, slot, options)
	if err != nil {
		return duty.Explanation{}, err
	}
	report.Deliveries.RenameSubscribers(options.RenameSubscriber)
	clusters := clusterset.New(options.Clusters)
	selection := explain.Selection{Clusters: clusters, UnresolvedClusters: clusters}
	if options.Validator != nil {
		if len(answers) == 0 && !options.Validator.PublicKey.IsZero() {
			return duty.Explanation{}, fmt.Errorf("%w: no replica has answered with the key's index", duty.ErrUnavailable)
		}
		selection.Validator = new(findIndex(options.Validator, answers))
	}
	builder := explain.NewBuilder(&report, selection, func(duty.ClusterKey) string { return "" }, g.explainWork)
	head := builder.MergeReplicas(answers)
	explanation := builder.Build(slot)
	explanation.Head = head
	explanation.OmittedReplicaCount = replicas.Count - len(answers)
	if len(answers) < replicas.QuorumSize {
		explanation.Incomplete = cmp.Or(explanation.Incomplete, duty.ReasonNoQuorum)
	}
	return explanation, nil
}

// collectExplanations returns the answers in the order of the replicas. It fails if the only responses refuse options,
// or if there is none.
func (g *Gateway) collectExplanations(
	ctx context.Context, policy bodyPolicy, slot duty.Slot, options duty.ExplainOptions,
) ([]explain.ReplicaAnswer, error) {
	type response struct {
		duty.Explanation
		err error
	}
	var responses []replicas.Answer[response]
	start, timeout := time.Now(), explainTimeout
	if policy.maxBytes == 0 {
		timeout = largeExplainTimeout
	}
	waitContext, endWait := context.WithCancel(ctx)
	defer endWait()
	_ = queryReplicas(waitContext, g, request[response]{ // checkAvailable repeats its error, unless endWait has caused it.
		timeout: timeout,
		send: func(ctx context.Context, replica *client.Client, answer *replicas.Answer[response]) error {
			answer.Value.Explanation, answer.Value.err = replica.Explain(withBodyPolicy(ctx, policy), slot, options)
			return nil
		},
		isSufficient: func(received []replicas.Answer[response]) bool {
			responses = received
			hasFailed := func(answer replicas.Answer[response]) bool { return answer.Value.err != nil }
			if len(received) == replicas.QuorumSize && !slices.ContainsFunc(received, hasFailed) {
				time.AfterFunc(lastExplanationTimeout, endWait)
			}
			return false
		},
	})
	slices.SortFunc(responses, func(a, b replicas.Answer[response]) int { return a.Index - b.Index })
	var answers []explain.ReplicaAnswer
	var refusal error
	for _, answer := range responses {
		failure, hasStatus := errors.AsType[*client.Error](answer.Value.err)
		if answer.Value.err == nil {
			name := g.status.Load().Replicas[answer.Index].URL
			answers = append(answers, explain.ReplicaAnswer{Name: name, Explanation: answer.Value.Explanation})
		} else if hasStatus && failure.Code == http.StatusBadRequest {
			cause := strings.TrimPrefix(failure.Message, duty.ErrRejected.Error()+": ")
			refusal = fmt.Errorf("%w: %s", duty.ErrRejected, cause)
		}
	}
	if len(answers) > 0 {
		refusal = nil
	} else if refusal == nil && time.Since(start) >= timeout {
		refusal = fmt.Errorf("%w: no replica's explanation has been read within %s", duty.ErrUnavailable, timeout)
	}
	return answers, cmp.Or(g.checkAvailable(ctx), refusal)
}

// findIndex returns an index that no validator has if the replicas know of no duty of a public key.
func findIndex(validator *duty.Validator, answers []explain.ReplicaAnswer) duty.ValidatorIndex {
	if validator.PublicKey.IsZero() {
		return validator.Index
	}
	for _, answer := range answers {
		for _, outcome := range answer.Duties {
			if outcome.Validator != nil {
				return *outcome.Validator
			}
		}
	}
	return ^duty.ValidatorIndex(0)
}
