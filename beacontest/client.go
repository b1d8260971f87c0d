package beacontest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// ErrConnectionClosed means that the node closed the connection, with or without a response.
var ErrConnectionClosed = errors.New("connection closed by the simulated node")

// errNoResponse is the result of a request whose connection stays open and silent.
var errNoResponse = errors.New("the simulated node does not respond")

// Clock is the time of a client.
type Clock interface {
	// Now returns the time since genesis.
	Now() time.Duration
	// SleepUntil returns nil at time at, or an error once ctx is done.
	SleepUntil(ctx context.Context, at time.Duration) error
}

// client implements upstream.Client and its optional extensions for one node. It calls the node directly, without HTTP
// and without a goroutine.
type client struct {
	node  *Node
	clock Clock
}

// NewClient returns a client that waits on the host's clock, which is virtual under testing/synctest.
func (n *Node) NewClient() upstream.Client { return n.NewClientWithClock(hostClock{node: n}) }

// NewClientWithClock returns a client that waits only on clock, for a simulation that has its own scheduler.
// Its open streams and hung requests notice AddFault, ClearFaults and InjectReorg only at their next wake-up.
func (n *Node) NewClientWithClock(clock Clock) upstream.Client { return &client{n, clock} }

type hostClock struct {
	node *Node
	// interrupt ends a sleep early when it is closed.
	interrupt <-chan struct{}
}

func (c hostClock) Now() time.Duration { return c.node.Now() }

func (c hostClock) SleepUntil(ctx context.Context, at time.Duration) error {
	for c.Now() < at { // A timer follows the monotonic clock, and Now the wall clock.
		select {
		case <-time.After(at - c.Now()):
		case <-c.interrupt:
			return ctx.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return ctx.Err()
}

// waitForChange sleeps until changeTime or until source is replaced, and returns the earlier of the two times.
// After a late wake-up that time is in the past, so a caller that loops visits every change.
func (c *client) waitForChange(ctx context.Context, source *timeline, changeTime time.Duration) (time.Duration, error) {
	clock := c.clock
	if _, isHostClock := clock.(hostClock); isHostClock {
		clock = hostClock{c.node, source.replaced}
	}
	err := clock.SleepUntil(ctx, changeTime)
	return min(changeTime, clock.Now()), err
}

// sendRequest waits for the response to a request of rowCount rows, and returns the state that the response shows.
// The state is also set with a *upstream.StatusError.
func (c *client) sendRequest(ctx context.Context, endpoint Endpoint, rowCount int) (nodeState, error) {
	if err := ctx.Err(); err != nil {
		return nodeState{}, err
	}
	a := c.node.scheduleRequest(endpoint, uint64(rowCount), c.clock.Now())
	if err := c.clock.SleepUntil(ctx, a.evaluationTime); err != nil {
		c.node.cancelRequest(&a, c.clock.Now())
		return nodeState{}, err
	}
	at := c.clock.Now()
	v, source := c.node.getView(endpoint, a.backend, at)
	for ; v.isHung() && a.rejection == nil; v, source = c.node.getView(endpoint, a.backend, at) {
		if _, err := c.waitForChange(ctx, source, v.until); err != nil {
			return nodeState{}, err
		}
		at = c.clock.Now()
	}
	if err := c.clock.SleepUntil(ctx, at+a.responseDelay); err != nil {
		return nodeState{}, err
	}
	state := nodeState{view: v, config: &c.node.config, localTime: at + source.getClockError(v, at)}
	return state, cmp.Or(v.getFailure(endpoint, state.config), a.rejection)
}

// isHung reports whether a request waits. The faults that fail a request take precedence.
func (v *view) isHung() bool {
	return v.hasFault(FaultHang) && !v.hasFault(FaultCutOff) && !v.hasFault(FaultError)
}

// getFailure returns the error that any request or subscription to endpoint gets, or nil.
func (v *view) getFailure(endpoint Endpoint, config *NodeConfig) error {
	switch fault := v.findFault(FaultError); {
	case v.hasFault(FaultCutOff):
		return ErrConnectionClosed
	case fault != nil:
		return newStatusError(fault.StatusCode, "injected fault on endpoint %s", endpoint)
	case slices.ContainsFunc(config.MissingEndpoints, func(missing Endpoint) bool { return missing.includes(endpoint) }):
		return newStatusError(http.StatusNotFound, "endpoint %s is missing", endpoint)
	}
	return nil
}

func newStatusError(statusCode int, format string, arguments ...any) *upstream.StatusError {
	err := &upstream.StatusError{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
	if statusCode == http.StatusTooManyRequests || statusCode == http.StatusServiceUnavailable {
		err.RetryAfter = time.Second
	}
	return err
}

// fetch sends a request and computes its response with answer. A fault of the body makes the response undecodable.
func fetch[T any](
	ctx context.Context, c *client, endpoint Endpoint, rowCount int, answer func(nodeState) (T, error),
) (response T, err error) {
	state, err := c.sendRequest(ctx, endpoint, rowCount)
	if err != nil {
		return response, err
	}
	if state.hasFault(FaultOversizedBody) {
		return response, fmt.Errorf("%w: the body is oversized", upstream.ErrInvalidResponse)
	}
	response, err = answer(state)
	switch {
	case errors.Is(err, errNoResponse):
		return *new(T), c.waitForCancellation(ctx)
	case err == nil && state.hasFault(FaultStalledBody):
		return *new(T), fmt.Errorf("%w: %w", upstream.ErrInvalidResponse, c.waitForCancellation(ctx))
	case err == nil && state.hasFault(FaultTruncatedBody):
		return *new(T), fmt.Errorf("%w: the body is truncated", upstream.ErrInvalidResponse)
	}
	return response, err
}

func (c *client) waitForCancellation(ctx context.Context) error {
	return cmp.Or(c.clock.SleepUntil(ctx, Never), ErrConnectionClosed)
}

// limitRows returns addRow, or under FaultStalledBody a function that passes it only the first half of rowCount rows.
func limitRows[Row any](s nodeState, rowCount int, addRow func(*Row) error) func(*Row) error {
	if !s.hasFault(FaultStalledBody) {
		return addRow
	}
	remainingCount := (rowCount + 1) / 2
	return func(row *Row) error {
		remainingCount--
		if remainingCount < 0 {
			return nil
		}
		return addRow(row)
	}
}

func (c *client) GetGenesis(ctx context.Context) (upstream.Genesis, error) {
	return fetch(ctx, c, EndpointGenesis, 0, func(s nodeState) (upstream.Genesis, error) { return s.getGenesis(), nil })
}

func (c *client) GetSpec(ctx context.Context) (map[string]string, error) {
	return fetch(ctx, c, EndpointSpec, 0, func(s nodeState) (map[string]string, error) { return s.getSpec(), nil })
}

func (c *client) GetHeadHeader(ctx context.Context) (upstream.Header, error) {
	return fetch(ctx, c, EndpointHeader, 0, func(s nodeState) (upstream.Header, error) { return s.getHeader(s.head), nil })
}

func (c *client) GetHeader(ctx context.Context, root duty.Root) (upstream.Header, error) {
	return fetch(ctx, c, EndpointHeaderByRoot, 0, func(s nodeState) (upstream.Header, error) {
		block, err := s.findImportedBlock(root)
		if err != nil {
			return upstream.Header{}, err
		}
		return s.getHeader(block), nil
	})
}

func (c *client) GetBlockRoot(ctx context.Context, slot duty.Slot) (duty.Root, error) {
	return fetch(ctx, c, EndpointBlocks, 0, func(s nodeState) (duty.Root, error) {
		block, err := s.findBlockInSlot(slot)
		return block.Root, err
	})
}

func (c *client) GetSyncCommitteeBits(ctx context.Context, root duty.Root) ([]byte, error) {
	return fetch(ctx, c, EndpointBlocks, 0, func(s nodeState) ([]byte, error) {
		block, err := s.findImportedBlock(root)
		if err != nil {
			return nil, err
		}
		return packBits(s.listSyncVotes(block)), nil
	})
}

func (c *client) GetSyncStatus(ctx context.Context) (upstream.SyncStatus, error) {
	return fetch(ctx, c, EndpointSyncing, 0, func(s nodeState) (upstream.SyncStatus, error) {
		return s.getSyncStatus(), nil
	})
}

func (c *client) GetFinalityCheckpoints(ctx context.Context) (upstream.FinalityCheckpoints, error) {
	return fetch(ctx, c, EndpointFinality, 0, func(s nodeState) (upstream.FinalityCheckpoints, error) {
		return s.getCheckpoints(), nil
	})
}

func (c *client) PostValidators(
	ctx context.Context, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error,
) error {
	_, err := fetch(ctx, c, EndpointValidators, len(ids), func(s nodeState) (any, error) {
		return nil, s.lookUpValidators(ids, limitRows(s, len(ids), addRow))
	})
	return err
}

func (c *client) PostStateValidators(
	ctx context.Context, stateRoot duty.Root, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error,
) error {
	_, err := fetch(ctx, c, EndpointValidators, len(ids), func(s nodeState) (any, error) {
		named, err := s.selectState(stateRoot)
		if err != nil {
			return nil, err
		}
		return nil, named.lookUpValidators(ids, limitRows(s, len(ids), addRow))
	})
	return err
}

func (c *client) GetValidators(
	ctx context.Context, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error,
) error {
	if err := validateQueryIDCount(len(ids)); err != nil {
		return err
	}
	return c.PostValidators(ctx, ids, addRow)
}

func (c *client) GetProposerDutiesV2(
	ctx context.Context, epoch duty.Epoch, addRow upstream.AddDutyFunc,
) (duty.Root, error) {
	return c.fetchDuties(ctx, dutyRequest{endpoint: EndpointProposer, epoch: epoch, isV2: true}, addRow)
}

func (c *client) GetProposerDutiesV1(
	ctx context.Context, epoch duty.Epoch, addRow upstream.AddDutyFunc,
) (duty.Root, error) {
	return c.fetchDuties(ctx, dutyRequest{endpoint: EndpointProposer, epoch: epoch}, addRow)
}

func (c *client) GetAttesterDuties(
	ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc,
) (duty.Root, error) {
	return c.fetchDuties(ctx, dutyRequest{endpoint: EndpointAttester, epoch: epoch, indices: indices}, addRow)
}

func (c *client) GetPTCDuties(
	ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc,
) (duty.Root, error) {
	return c.fetchDuties(ctx, dutyRequest{endpoint: EndpointPTC, epoch: epoch, indices: indices}, addRow)
}

func (c *client) GetSyncDuties(
	ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc,
) error {
	_, err := c.fetchDuties(ctx, dutyRequest{endpoint: EndpointSync, epoch: epoch, indices: indices}, addRow)
	return err
}

func (c *client) fetchDuties(ctx context.Context, request dutyRequest, addRow upstream.AddDutyFunc) (duty.Root, error) {
	return fetch(ctx, c, request.endpoint, request.countRows(c.node), func(s nodeState) (duty.Root, error) {
		root, err := s.getDependentRoot(&request)
		if err != nil {
			return duty.Root{}, err
		}
		return root, s.listDuties(&request, limitRows(s, request.countRows(c.node), addRow))
	})
}
