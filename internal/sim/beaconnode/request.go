package beaconnode

import (
	"context"
	"net/http"
	"time"

	"bifrost.internal/dutyd/duty"
)

// maxRequestBytes admits a lookup of 1,000,000 public keys.
const maxRequestBytes = 128 << 20

// parameters are the parsed inputs of a request.
type parameters struct {
	epoch   duty.Epoch
	indices []duty.ValidatorIndex
	// selectsAll is true for a validator lookup without IDs.
	selectsAll bool
	statuses   []string
}

// query is a request with the node's state at the instant it is evaluated.
type query struct {
	parameters
	View
	// currentSlot is the slot on the node's own clock, and at least the head's.
	currentSlot duty.Slot
}

type parseFunc func(*http.Request, *parameters) error

// encodeFunc appends the response to the encoder. It returns an error only before it appends anything.
type encodeFunc func(*encoder, *query) error

// serveRequest evaluates the request at a uniformly random point of its latency, so a response can be stale on arrival.
func (n *Node) serveRequest(w http.ResponseWriter, r *http.Request, endpoint Endpoint, parse parseFunc, encode encodeFunc) error {
	var q query
	// net/http detects a closed connection only after the body is read, so parsing precedes every wait.
	if parse != nil {
		r.Body = http.MaxBytesReader(w, r.Body, maxRequestBytes)
		if err := parse(r, &q.parameters); err != nil {
			return newAPIError(http.StatusBadRequest, "%v", err)
		}
	}
	generator := n.newGenerator()
	latency := DrawLatency(generator, n.config.LatencyP50, n.config.LatencyP99)
	requestDelay := time.Duration(generator.Float64() * float64(latency))
	if err := sleepFor(r.Context(), requestDelay); err != nil {
		return err
	}
	evaluationErr := n.evaluateQuery(r.Context(), endpoint, &q)
	if err := sleepFor(r.Context(), latency-requestDelay); err != nil {
		return err
	}
	if evaluationErr != nil {
		return evaluationErr
	}
	return writeResponse(w, &q, encode)
}

func (n *Node) evaluateQuery(ctx context.Context, endpoint Endpoint, q *query) (err error) {
	if err := n.waitForCapacity(ctx, n.countRows(endpoint, &q.parameters)); err != nil {
		return err
	}
	if q.View, err = n.waitForView(ctx, endpoint); err != nil {
		return err
	}
	q.currentSlot = max(q.Chain.GetSlot(n.getLocalTime(n.clock.getTime())), q.Head.Slot)
	return nil
}

func (n *Node) countRows(endpoint Endpoint, p *parameters) uint64 {
	switch {
	case p.selectsAll:
		return n.config.Chain.ValidatorCount
	case endpoint == EndpointProposer:
		return n.config.Chain.SlotsPerEpoch
	}
	return uint64(len(p.indices))
}

func (n *Node) waitForCapacity(ctx context.Context, rowCount uint64) error {
	err := n.queue.waitForService(ctx, rowCount)
	n.counter.updateSecond(n.clock.getTime(), func(count *RequestCount) {
		switch {
		case err == nil:
			count.RowCount += rowCount
		case ctx.Err() != nil:
			count.CancelledCount++
		default:
			count.RejectedCount++
		}
	})
	return err
}

// waitForView returns the endpoint's view once it does not hang, or the error of a fault that fails the request.
func (n *Node) waitForView(ctx context.Context, endpoint Endpoint) (View, error) {
	for {
		schedule, now := n.timeline.Load(), n.clock.getTime()
		current := schedule.getView(endpoint, now)
		if current.HasFault(FaultCutOff) {
			return View{}, http.ErrAbortHandler
		}
		if fault := current.FindFault(FaultError); fault != nil {
			return View{}, newAPIError(fault.StatusCode, "injected fault on endpoint %s", endpoint)
		}
		if !current.HasFault(FaultHang) {
			return current, nil
		}
		if _, err := schedule.waitForChange(ctx, &current, now); err != nil {
			return View{}, err
		}
	}
}
