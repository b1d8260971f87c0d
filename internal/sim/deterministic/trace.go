package deterministic

import (
	"fmt"
	"io"
	"strings"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// Trace selects the lines that describe a run. Each starts with the true time, as a slot and the seconds into it.
type Trace struct {
	// Output is nil for a run without a trace.
	Output io.Writer
	// Operator is the index of the traced operator, or the operator count plus the index of a gateway.
	// The chain and the upstreams are always traced.
	Operator int
	// FirstSlot and LastSlot are inclusive. LastSlot 0 means the end of the run.
	FirstSlot, LastSlot duty.Slot
	HasQueries          bool
}

func (s *simulation) formatTime(at time.Duration) string {
	return fmt.Sprintf("%d+%06.3f", s.chain.GetSlot(at), (at - s.chain.GetSlotStart(s.chain.GetSlot(at))).Seconds())
}

// formatRoot returns the first bytes of root, and its block's slot.
func (s *simulation) formatRoot(root duty.Root) string {
	if root.IsZero() {
		return "none"
	}
	return fmt.Sprintf("%s@%d", root.String()[2:6], beacontest.GetRootSlot(root))
}

func (s *simulation) writeLine(format string, arguments ...any) {
	if slot := s.chain.GetSlot(s.now); slot >= s.trace.FirstSlot && (slot <= s.trace.LastSlot || s.trace.LastSlot == 0) {
		fmt.Fprintln(s.trace.Output, s.formatTime(s.now), fmt.Sprintf(format, arguments...))
	}
}

func (c *component) isTraced() bool { return c.trace.Output != nil && c.trace.Operator == c.index }

func (c *component) writeTrace(format string, arguments ...any) {
	if c.isTraced() {
		c.writeLine(format, arguments...)
	}
}

// traceGroundTruth describes the faults outside the operators, and each change of the canonical head and of a node's.
func (s *simulation) traceGroundTruth() {
	if s.trace.Output == nil {
		return
	}
	for _, fault := range s.plan.Faults {
		if fault.Kind.GetTargetClass() != plan.TargetOperator {
			s.scheduleAt(fault.Start, func() { s.writeLine("FAULT starts: %s %v", fault, fault.Targets) })
			s.scheduleAt(fault.End, func() { s.writeLine("FAULT ends: %s %v", fault, fault.Targets) })
		}
	}
	s.traceChanges("TRUTH", "", func() (string, time.Duration) {
		return s.formatHead(s.chain.GetHead(s.now)), s.chain.GetNextHeadTime(s.now)
	})
	for index, node := range s.nodes {
		s.traceChanges(fmt.Sprint("NODE ", index), "", func() (description string, until time.Duration) {
			state := node.GetState(s.now)
			for _, head := range state.Heads {
				description += s.formatHead(head) + "; "
			}
			return fmt.Sprintf("%sanswers %t, announces %t, optimistic %t",
				description, state.AnswersAll, state.AnnouncesAll, state.IsOptimistic), state.Until
		})
	}
}

func (s *simulation) traceChanges(name, previous string, describe func() (description string, until time.Duration)) {
	description, until := describe()
	if description != previous {
		s.writeLine("%s %s", name, description)
	}
	s.scheduleAt(until, func() { s.traceChanges(name, description, describe) })
}

func (s *simulation) formatHead(head beacontest.Block) string {
	epoch := s.chain.GetEpoch(s.chain.GetSlot(s.now))
	return fmt.Sprintf("head %s R(%d)=%s R(%d)=%s", s.formatRoot(head.Root), max(epoch, 1)-1,
		s.formatRoot(s.chain.GetBoundaryRoot(head, max(epoch, 1)-1)), epoch,
		s.formatRoot(s.chain.GetBoundaryRoot(head, epoch)))
}

func (p *process) traceRequest(request *exchange.Request) {
	if p.isTraced() {
		description := request.Kind.String()
		if request.Kind == exchange.FetchDuties {
			description = fmt.Sprint(request.Endpoint, " ", description)
		}
		if request.Kind == exchange.FetchHeaderByRoot || request.Kind == exchange.FetchParticipation {
			description += " " + p.formatRoot(request.BlockRoot)
		}
		p.writeLine("  request #%d to u%d: %s, epoch %d, fallback %t",
			request.ID, request.Upstream, description, request.Epoch, request.IsFallback)
	}
}

func (p *process) traceInput(input core.Input) {
	if !p.isTraced() {
		return
	}
	switch input := input.(type) {
	case exchange.Event:
		if input.Kind == exchange.StreamOpened || input.Kind == exchange.StreamClosed {
			p.writeLine("< u%d stream open %t, error %v", input.Upstream, input.Kind == exchange.StreamOpened, input.Err)
		} else {
			p.writeLine("< u%d event: block %s, slot %d, roots %s %s, chain_reorg %t, depth %d, optimistic %t",
				input.Upstream, p.formatRoot(input.Block), input.Slot,
				p.formatRoot(input.PreviousRoot), p.formatRoot(input.CurrentRoot), input.Kind == exchange.ChainReorg, input.Depth,
				input.IsOptimistic)
		}
	case exchange.Response:
		p.writeLine("< response #%d: %s", input.RequestID, p.formatResponse(&input))
	}
}

func (s *simulation) formatResponse(response *exchange.Response) string {
	switch {
	case response.Err != nil:
		return fmt.Sprintf("status %d, %v", response.StatusCode, response.Err)
	case response.Set != nil:
		return "duties under " + s.formatRoot(response.Set.DependentRoot)
	case response.Participation > 0:
		return fmt.Sprintf("participation %.2f", response.Participation)
	case !response.Root.IsZero():
		return "root " + s.formatRoot(response.Root)
	case !response.Header.Block.IsZero():
		header := &response.Header
		return fmt.Sprintf("header %s, parent %s, optimistic %t",
			s.formatRoot(header.Block), s.formatRoot(header.Parent), header.IsOptimistic)
	case response.Head != exchange.HeadHeader{}:
		return fmt.Sprintf("head %s, slot %d, optimistic %t",
			s.formatRoot(response.Head.Block), response.Head.Slot, response.Head.IsOptimistic)
	}
	return "ok"
}

// traceStatus describes each change of the readiness and of the clock's interval, relative to true time.
func (p *process) traceStatus() {
	if !p.isTraced() || p.ctx.Err() != nil {
		return
	}
	reading, trueTime := p.actor.ReadClock(), p.genesisTime.Add(p.now)
	status := fmt.Sprintf("STATUS clock [%s, %s], confirmed %t; not ready: [%s]",
		reading.Earliest.Sub(trueTime).Round(10*time.Millisecond),
		reading.Latest.Sub(trueTime).Round(10*time.Millisecond), reading.Confirmed,
		strings.Join(p.actor.GetStatus().NotReadyReasons, "; "))
	if status != p.tracedStatus {
		p.tracedStatus = status
		p.writeLine("%s", status)
	}
}

func (c *component) traceEvent(s *subscriber, event *duty.Event) {
	switch {
	case !c.isTraced() || !s.Primary:
	case event.Kind == duty.SlotEvent:
		c.writeLine("> slot %d %s %s", event.Slot, event.Status, event.Reason)
	default:
		c.writeLine("> %s of slot %d %s %s %v under %s, verified %t", event.Type, event.Slot, event.Status, event.Reason,
			event.Validators, c.formatRoot(event.DependentRoot), event.Verified)
	}
}

func (c *component) traceQuery(query *history.Query) {
	if c.trace.HasQueries && c.isTraced() {
		c.writeLine("? %s of slot %d, validator %d: %s %s under %s",
			query.Type, query.Slot, query.Validator, query.Status, query.Reason, c.formatRoot(query.DependentRoot))
	}
}

func (l *link) traceLinkInput(input replicas.Input) {
	if received, isEvent := input.(replicas.Received); !isEvent {
		l.writeTrace("< %T %+v", input, input)
	} else if event := &received.Event; l.isTraced() {
		l.writeLine("< r%d %s event: %s of slot %d %s %s %v under %s", received.Index, event.Kind, event.Type, event.Slot,
			event.Status, event.Reason, event.Validators, l.formatRoot(event.DependentRoot))
	}
}
