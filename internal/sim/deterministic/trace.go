package deterministic

import (
	"fmt"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
)

func (o *operator) writeTrace(format string, arguments ...any) {
	if o.trace != nil {
		slot := o.chain.GetSlot(o.now)
		fmt.Fprintf(o.trace, "%.6f %d+%.3f op%d %s\n", o.elapsed.Seconds(), slot, o.now.Sub(o.chain.GetSlotStart(slot)).Seconds(), o.index, fmt.Sprintf(format, arguments...))
	}
}

func formatRoot(root duty.Root) string { return root.String()[2:8] }

func (p *process) traceStep(input core.Input, effects *core.Effects) {
	if p.trace == nil {
		return
	}
	if _, isWakeup := input.(core.Wakeup); !isWakeup {
		p.writeTrace("< %s", formatInput(input))
	}
	if r, previous := effects.Reading, p.readClock(); r.Confirmed != previous.Confirmed || r.Earliest.Sub(previous.Earliest).Abs()+r.Latest.Sub(previous.Latest).Abs() > earlyWakeup {
		p.writeTrace("  clock [%s, %s], confirmed %t", r.Earliest.Sub(p.now), r.Latest.Sub(p.now), r.Confirmed)
	}
	for _, published := range effects.Publish {
		p.writeTrace("  publish %s", formatRecord(published))
	}
	if operation := effects.Store; operation != nil {
		p.writeTrace("  store operation %d, %d records, %d fences", operation.Kind, len(operation.Commit.Records), len(operation.Commit.Fences))
	}
	for _, request := range effects.Requests {
		p.writeTrace("  request #%d u%d %s %s %d", request.ID, request.Upstream, request.Kind, getEndpoint(&request), request.Epoch)
	}
	if len(effects.CancelRequests) > 0 {
		p.writeTrace("  cancel %v", effects.CancelRequests)
	}
}

func formatInput(input core.Input) string {
	switch input := input.(type) {
	case exchange.Event:
		return fmt.Sprintf("u%d %s slot %d block %s roots %s %s depth %d", input.Upstream, [...]string{"opened", "closed", "head", "chain_reorg"}[input.Kind],
			input.Slot, formatRoot(input.Block), formatRoot(input.PreviousRoot), formatRoot(input.CurrentRoot), input.Depth)
	case exchange.Response:
		return fmt.Sprintf("response #%d %s", input.RequestID, formatResponse(input))
	case record.Result:
		return fmt.Sprintf("store result %v", input.Err)
	}
	return fmt.Sprintf("%T", input)
}

func formatResponse(response exchange.Response) string {
	switch {
	case response.Err != nil:
		return fmt.Sprintf("status %d: %v", response.StatusCode, response.Err)
	case !response.Genesis.Time.IsZero():
		return "chain " + formatRoot(response.Genesis.ValidatorsRoot)
	case response.Registry != nil:
		return fmt.Sprint("validators ", response.Registry.GetIndices())
	case response.Set != nil:
		return fmt.Sprintf("duties %s, v1 %t", formatRoot(response.Set.DependentRoot), response.ProposerV1)
	case !response.Root.IsZero():
		return "root " + formatRoot(response.Root)
	}
	return fmt.Sprintf("health %v", response.Health)
}

func formatRecord(r record.Record) string {
	header := &r.Header
	text := fmt.Sprint("slot ", header.Slot)
	if header.Kind == duty.DutyEvent {
		text += fmt.Sprintf(" %s %s %s root %s, verified %t", header.Type, header.Status, header.Reason, formatRoot(header.DependentRoot), header.Verified)
	}
	if r.Rows != nil {
		text += fmt.Sprint(" ", r.Rows.Validators)
	}
	return text
}
