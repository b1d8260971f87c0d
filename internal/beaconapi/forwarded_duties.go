package beaconapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

var errUnconfirmedRoot = newError(http.StatusServiceUnavailable,
	"no beacon node has served these duties under the dependent root that the vote confirms")

var errNoCurrentDuties = errors.New("the current epoch's proposers are not served")

// forwardDuties repeats the request while the upstreams' responses lag behind the vote, for up to voteTimeout.
func (h *handler) forwardDuties(ctx context.Context, c *call, query *dutyQuery) (result attempt) {
	c.header.Set("Accept", jsonType)
	c.duties = query
	for deadline := time.Now().Add(voteTimeout); ; {
		result.reply, result.err = h.forwardCall(ctx, c)
		if !errors.Is(result.err, errUnconfirmedRoot) || time.Now().After(deadline) {
			return result
		}
	}
}

// fetchDuties is fetchReply for a response that must be of the winning branch.
func (h *handler) fetchDuties(ctx context.Context, c *call, upstream *Upstream) (*reply, error) {
	view, votedQuery := h.Node.GetView(), c.duties
	var votedReply *reply
	if c.duties.precedesVote(&view) {
		// No vote names that root. But duty routes that already serve a root in use also serve its ancestors.
		votedQuery = &dutyQuery{dutyEndpoint: dutyEndpoints[proposerV1Route], epoch: view.GetEpoch()}
		probe := &call{method: http.MethodGet, policy: c.policy, origin: c.origin}
		probe.path = fmt.Sprint("/eth/v1/validator/duties/proposer/", votedQuery.epoch)
		var err error
		if votedReply, err = h.fetchReply(ctx, probe, upstream); err != nil || votedReply.statusCode != http.StatusOK {
			return nil, cmp.Or[error](err, errNoCurrentDuties)
		}
	}
	r, err := h.fetchReply(ctx, c, upstream)
	if err != nil || r.statusCode >= http.StatusMultipleChoices {
		return r, err
	}
	root, err := h.parseDutyReply(c.origin, r.body, view.Spec, c.duties)
	if err == nil && votedReply != nil {
		root, err = h.parseDutyReply(c.origin, votedReply.body, view.Spec, votedQuery)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the duties: %w", err)
	}
	// The response can be ahead of the vote, which then follows with the upstream's next event.
	isConfirmed := func(v *View) bool { return v.isOnWinningBranch(r.client) && votedQuery.isRootInUse(v, root) }
	view, ok := h.waitForView(ctx, view.getHedgeDelay(), isConfirmed)
	if !ok {
		return nil, errUnconfirmedRoot
	}
	r.checkValidity = h.newReorgCheck(&view, votedQuery)
	return r, nil
}

// newReorgCheck returns a function that fails once a reorg has replaced or contradicted the last root of confirmed on
// which the duties depend.
func (h *handler) newReorgCheck(confirmed *View, query *dutyQuery) func() error {
	boundary, epoch := query.getDependency(confirmed).Boundary, confirmed.GetEpoch()
	boundary = min(max(boundary, dutytable.GetPreviousEpoch(epoch)), epoch)
	confirmedRoot := confirmed.findRoot(boundary)
	return func() error {
		view := h.Node.GetView()
		root := view.findRoot(boundary)
		if root.IsZero() {
			if _, reason := view.FindSet(view.Clock.Elapsed, query.dutyType, query.epoch, nil); reason == duty.ReasonReorg {
				return errUnconfirmedRoot
			}
		} else if root != confirmedRoot && !confirmedRoot.IsZero() {
			return errUnconfirmedRoot
		}
		return nil
	}
}

func (q *dutyQuery) getDependency(view *View) dutytable.Dependency {
	return dutytable.GetDependency(view.Spec, dutytable.GetEndpoint(q.dutyType), q.epoch)
}

// precedesVote reports whether the duties depend on an earlier boundary than those that have a vote.
func (q *dutyQuery) precedesVote(view *View) bool {
	return q.getDependency(view).Boundary < dutytable.GetPreviousEpoch(view.GetEpoch())
}

// parseDutyReply returns the dependent root, or zero if body names none. It refuses an incomplete document, and a row
// of another epoch or of a validator that query does not name.
func (h *handler) parseDutyReply(
	o *origin, body []byte, spec *duty.ChainSpec, query *dutyQuery,
) (root duty.Root, err error) {
	var requested []duty.ValidatorIndex
	h.runLongTask(o, len(body), func() { requested = slices.Sorted(slices.Values(query.indices)) })
	checkMember := func(decoder *jx.Decoder, key []byte) error {
		switch string(key) {
		case "slot":
			var slot duty.Slot
			if err := decodeInteger(decoder, &slot); err != nil || spec.EpochOf(slot) == query.epoch {
				return err
			}
			return fmt.Errorf("slot %d is outside epoch %d", slot, query.epoch)
		case "validator_index":
			var index duty.ValidatorIndex
			err := decodeInteger(decoder, &index)
			if _, isRequested := slices.BinarySearch(requested, index); isRequested || query.dutyType == duty.Proposer {
				return err
			}
			return cmp.Or(err, fmt.Errorf("validator %d was not requested", index))
		}
		return decoder.Skip()
	}
	decoder := jx.Decode(yieldingReader{bytes.NewReader(body), h, o}, firstBufferBytes)
	err = decoder.ObjBytes(func(decoder *jx.Decoder, key []byte) error {
		switch string(key) {
		case "dependent_root":
			text, err := decoder.StrBytes()
			return cmp.Or(err, root.UnmarshalText(text))
		case "data":
			if decoder.Next() != jx.Null { // A server can encode an empty list as null.
				return decoder.Arr(func(decoder *jx.Decoder) error { return decoder.ObjBytes(checkMember) })
			}
		}
		return decoder.Skip()
	})
	return root, err
}

// isRootInUse reports whether a response that names root is of the winning branch.
func (q *dutyQuery) isRootInUse(view *View, root duty.Root) bool {
	dependency, lastBoundary := q.getDependency(view), view.GetEpoch()
	if dependency.IsRootless {
		return !view.findRoot(dutytable.GetPreviousEpoch(lastBoundary)).IsZero()
	}
	boundaries := []duty.Epoch{dependency.Boundary}
	switch {
	case q.namesOwnBoundary:
		boundaries = append(boundaries, q.epoch)
	case q.dutyType == duty.PayloadAttester: // Servers differ on the root of the Gloas fork epoch.
		boundaries = append(boundaries, dutytable.GetPreviousEpoch(q.epoch))
	}
	return !root.IsZero() && slices.ContainsFunc(boundaries, func(boundary duty.Epoch) bool {
		// For a boundary that lies ahead, a server names its head or the last boundary's root.
		inUse := view.findRoot(min(boundary, lastBoundary))
		return root == inUse || (boundary > lastBoundary && root == view.Head.Root)
	})
}
