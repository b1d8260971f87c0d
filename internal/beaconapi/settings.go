package beaconapi

import (
	"context"
	"net/http"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/beaconhttp"
)

// maxSettingConnections bounds the requests of each resource at an upstream. Each resource has its own connections, so
// that registrations at a slow relay do not delay fee recipients.
const maxSettingConnections = 24

// sendSetting forwards a call of classSetting to every upstream, and returns the first success. The other attempts go
// on, also if the client leaves. An upstream that misses or loses the setting gets it again from replaySettings,
// which also sends a queued one.
func (h *handler) sendSetting(ctx context.Context, c *call, view *View, candidates []candidate) (*reply, error) {
	retention := settingRetentionEpochs * view.getEpochDuration()
	var entry *setting
	var needsWorker bool
	targets := h.parseSettingTargets(c)
	if c.origin.isQueued {
		candidates = nil
	}
	// A request for a block takes the log's mutex too, and must not wait behind every setting.
	h.longWork.RunFlowTask(c.origin.flow, func() {
		entry, needsWorker = h.settings.addSetting(c, targets, retention, candidates)
	})
	if needsWorker {
		go h.replaySettings()
	}
	if c.origin.isQueued {
		return &reply{statusCode: http.StatusAccepted, header: http.Header{}}, nil
	}
	completions := make(chan attempt, len(candidates))
	for index, candidate := range candidates {
		go func() {
			result, _ := h.sendSettingAttempt(entry, candidate.Upstream, index)
			completions <- result
		}()
	}
	return waitForSettingAnswer(ctx, c, view, completions)
}

// sendSettingAttempt also reports whether a repetition is useless. That is so after a success, and after most refusals:
// an upstream can lack the route, and refuses a signed setting that it has from gossip, or a subscription whose slot has
// passed. But the refusal of one that is down or behind can be its proxy's, or concern a block that it lacks.
func (h *handler) sendSettingAttempt(entry *setting, upstream *Upstream, index int) (_ attempt, isSettled bool) {
	generation, view := upstream.Client.GetDisconnectCount(), h.Node.GetView()
	isCurrent := view.hasCurrentHead(view.findUpstream(upstream.Client))
	result := h.sendDetachedAttempt(entry.call, upstream, index)
	lacksRoute := result.hasStatus(http.StatusNotFound) || result.hasStatus(http.StatusNotImplemented)
	isRefused := (result.isFinal() || lacksRoute) && entry.resource != preparationResource
	isSettled = result.isSuccess() || (isRefused && isCurrent)
	h.settings.recordAttempt(entry, upstream.Client, generation, &result, isSettled)
	return result, isSettled
}

// hasCurrentHead is false for nil. It also compares with the clock, because an old head wins if no upstream has a later
// one. It requires a spec.
func (v *View) hasCurrentHead(upstream *Upstream) bool {
	return upstream != nil && upstream.HasLiveHead && v.getRank(upstream) == rankAtHead &&
		upstream.HeadSlot+1 >= v.Spec.SlotAt(v.Clock.Earliest)
}

// waitForSettingAnswer returns the first success of the cap(completions) attempts. For a body in SSZ it first waits up
// to the hedge delay for status 415 of any upstream, after which the client sends JSON.
func waitForSettingAnswer(ctx context.Context, c *call, view *View, completions chan attempt) (*reply, error) {
	results := make([]*attempt, cap(completions))
	var success *reply
	var graceTimeout <-chan time.Time
	for range results {
		select {
		case result := <-completions:
			results[result.index] = &result
			switch {
			case result.isSuccess() && !isSSZ(c.header):
				return result.reply, nil
			case result.hasStatus(http.StatusUnsupportedMediaType) && isSSZ(c.header):
				return result.reply, nil
			case success != nil:
			case result.isSuccess():
				success = result.reply
				graceTimeout = time.After(view.getHedgeDelay())
			case graceTimeout == nil && result.isFinal():
				graceTimeout = time.After(voteTimeout) // A hung upstream must not hold the answer to an invalid request.
			}
			continue
		case <-graceTimeout:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		break
	}
	if success != nil {
		return success, nil
	}
	return chooseFailure(results)
}

// replayTarget is the unit of a replay, so that one resource's backlog delays no other.
type replayTarget struct {
	client   *beaconhttp.Client
	resource string
}

// replaySettings runs until the log is empty or the scheduler stops.
func (h *handler) replaySettings() {
	var running sync.Map // It has each replayTarget with a goroutine.
	for h.settings.removeExpired() {
		view := h.Node.GetView()
		for _, upstream := range view.listUpstreams(rankSameChain) {
			for _, resource := range h.settings.listMissingResources(upstream.Client) {
				target := replayTarget{upstream.Client, resource}
				if _, isRunning := running.LoadOrStore(target, true); !isRunning {
					go func() {
						defer running.Delete(target)
						h.replayUntilComplete(target)
					}()
				}
			}
		}
		if !h.sleepUnlessStopped(view.getHedgeDelay()) {
			return
		}
	}
}

// replayUntilComplete doubles the delay between its passes, up to an epoch, because an upstream can refuse a setting
// permanently. A pass at an old head is repeated as soon as the upstream has caught up. It returns after a disconnect,
// so that a restart is followed by a pass at once.
func (h *handler) replayUntilComplete(target replayTarget) {
	generation := target.client.GetDisconnectCount()
	var passTime time.Time
	var wasCurrent bool
	for delay := time.Duration(0); target.client.GetDisconnectCount() == generation; {
		view := h.Node.GetView()
		upstream := view.findUpstream(target.client)
		if upstream == nil || view.getRank(upstream) == rankUnusable {
			return
		}
		if isCurrent := view.hasCurrentHead(upstream); time.Since(passTime) >= delay || (isCurrent && !wasCurrent) {
			if h.replayResource(h.Lifetime, upstream, target.resource, isOverdue) {
				return
			}
			passTime = time.Now()
			wasCurrent = isCurrent
			delay = min(max(2*delay, view.getHedgeDelay()), view.getEpochDuration())
		}
		if !h.sleepUnlessStopped(view.getHedgeDelay()) {
			return
		}
	}
}

// replayResource sends the settings that isSelected accepts, one at a time and in the order of their arrival, because a
// later one overrides an earlier one. It reports whether upstream has taken all of them.
func (h *handler) replayResource(
	ctx context.Context, upstream *Upstream, resource string, isSelected settingFilter,
) bool {
	isComplete := true
	for sequence := uint64(0); ctx.Err() == nil; {
		entry := h.settings.startReplay(upstream.Client, resource, sequence, isSelected)
		if entry == nil {
			return isComplete
		}
		sequence = entry.sequence
		result, isSettled := h.sendSettingAttempt(entry, upstream, 0)
		isComplete = isComplete && isSettled
		if result.err != nil {
			break
		}
	}
	return false
}

// restoreFeeRecipients precedes a request for a block. It waits for at most the hedge delay, because a block that pays
// the upstream's default address is better than none.
func (h *handler) restoreFeeRecipients(ctx context.Context, upstream *Upstream) {
	if !h.settings.lacksFeeRecipient(upstream.Client) {
		return
	}
	view := h.Node.GetView()
	ctx, cancel := context.WithTimeout(ctx, view.getHedgeDelay())
	defer cancel()
	go func() {
		defer cancel()
		for _, resource := range feeResources {
			h.replayResource(ctx, upstream, resource, isMissing)
		}
	}()
	<-ctx.Done()
}

func (h *handler) sleepUnlessStopped(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-h.Lifetime.Done():
		return false
	}
}
