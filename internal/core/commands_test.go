package core_test

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

const (
	initialSlot = 340
	// deepForkSlot precedes every dependent root that is in use in initialSlot.
	deepForkSlot = 200
)

// runCommand runs a script's input. testdata/README.md describes each.
func (h *host) runCommand(name string, arguments []string) {
	switch name {
	case "nodes":
		h.createNodes(parseInt(arguments[0]), arguments[1:])
	case "init":
		h.createNodes(parseInt(arguments[0]), arguments[1:])
		h.startProcess(nil)
		h.advanceTo(h.now.Add(time.Second))
		h.checkExpectation("expect", []string{"attester", "10", "a287"})
		h.observations = observations{}
	case "start":
		h.startProcess(arguments)
	case "validators":
		h.replaceValidators(parseValidators(arguments))
	case "upstreams":
		h.replaceUpstreams(parseInt(arguments[0]))
	case "cancel":
		h.sendInput(core.Cancel{})
	case "advance":
		h.advanceTo(h.parseTime(arguments[0]))
	case "pause":
		h.passTime(h.parseTime(arguments[0]).Sub(h.now))
	case "suspend":
		duration := h.parseTime(arguments[0]).Sub(h.now)
		h.now, h.suspendedTime = h.now.Add(duration), h.suspendedTime+duration
	case "set-time":
		h.now = h.parseTime(arguments[0])
	case "step-clock":
		h.wallError += parseDuration(arguments[0])
	case "branch":
		h.blocks.addBranch(arguments[0][0], h.blocks.getBlock(arguments[1]), min(initialSlot, h.spec.SlotAt(h.now)))
	case "import":
		h.importBlocks(duty.Slot(parseInt(arguments[0])), arguments[1:])
	case "hold":
		h.blocked = arguments
	case "release":
		h.blocked = arguments
		h.deliverInputs()
	case "hold-commits":
		h.blocksCommits = true
	case "finish-commit", "release-commits":
		h.inputs, h.blockedCommits, h.blocksCommits = append(h.inputs, h.blockedCommits...), nil, name == "finish-commit"
		h.drainInputs()
	case "delay":
		h.latency, h.delayed = parseDuration(arguments[0]), arguments[1:]
	case "reject":
		status, retryAfter, _ := strings.Cut(arguments[0], "+")
		h.rejection, h.rejected = newFailure(parseInt(status)), arguments[1:]
		if retryAfter != "" {
			h.rejection.RetryAfter = parseDuration(retryAfter)
		}
	case "accept":
		h.rejected = nil
	case "answer", "answer-last":
		h.answerCall(arguments[0], arguments[1:], name == "answer-last")
	case "reset":
		h.observations, h.checks = observations{}, nil
	default:
		for _, index := range parseIntList(arguments[0]) {
			h.runNodeCommand(name, index, arguments[1:])
		}
	}
}

func (h *host) runNodeCommand(name string, index int, arguments []string) {
	switch n := h.nodes[index]; name {
	case "set":
		h.setOptions(n, arguments)
	case "head", "send-head":
		head := h.blocks.getBlock(arguments[0])
		if name == "head" {
			n.setHead(head)
		}
		h.sendEvent(index, n.newHeadEvent(head))
	case "send-incorrect-roots":
		event, other := n.newHeadEvent(h.blocks.getBlock(arguments[0])), n.newHeadEvent(h.blocks.getBlock(arguments[1]))
		event.PreviousRoot, event.CurrentRoot = other.PreviousRoot, other.CurrentRoot
		h.sendEvent(index, event)
	case "reorg", "send-reorg":
		head := h.blocks.getBlock(arguments[0])
		event := n.newReorgEvent(head)
		if len(arguments) > 1 {
			event.Depth = uint64(parseInt(strings.TrimPrefix(arguments[1], "depth=")))
		}
		if name == "reorg" {
			n.setHead(head)
		}
		h.sendEvent(index, event)
	case "close-stream":
		h.sendInput(h.closeStream(index))
	default:
		panic("unknown command " + name)
	}
}

func (h *host) setOptions(n *node, options []string) {
	for _, option := range options {
		key, value, _ := strings.Cut(option, "=")
		n.setOption(key, value, h.blocks)
	}
}

func (h *host) createNodes(nodeCount int, options []string) {
	h.blocks = blockTree{}
	h.blocks.addBranch('a', nil, initialSlot)
	h.blocks.addBranch('x', nil, initialSlot)
	for _, branch := range []byte("bc") {
		h.blocks.addBranch(branch, h.blocks['a'][deepForkSlot], initialSlot)
	}
	for range nodeCount {
		n := &node{head: h.blocks['a'][initialSlot], streamMode: "open", justifiedLag: 1, spec: duty.ChainSpec{
			GenesisTime: time.Unix(1_600_000_000, 0), GenesisValidatorsRoot: duty.Root{1}, SlotDuration: 12 * time.Second,
			SlotsPerEpoch: 32, EpochsPerSyncCommitteePeriod: 256, GloasForkEpoch: duty.FarFutureEpoch,
		}}
		h.setOptions(n, options)
		h.nodes, h.spec = append(h.nodes, n), n.spec
	}
	h.now, h.uptime = h.spec.SlotStart(initialSlot).Add(2*time.Second), time.Hour
}

func (h *host) startProcess(options []string) {
	config := core.Config{Registry: newDefaultRegistry(), ClockRecord: h.reading.Record}
	config.Start.Marker = stored.Marker{IsOfThisBoot: true, Uptime: h.uptime + h.suspendedTime}
	for _, option := range options {
		switch key, value, _ := strings.Cut(option, "="); key {
		case "stored":
			config.Registry, config.Start.State, config.Start.Chain = h.snapshot.Registry, h.state, record.NewChainID(
				h.state.Spec,
			)
		case "unbound":
			config.Start.State, config.Start.HistoryLoss = h.state, "no commit has followed the wipe"
		case "wiped":
			config.Start.HistoryLoss = "the disk was wiped"
		case "rebooted":
			config.ClockRecord, config.Start.Marker = clock.Record{}, stored.Marker{}
		case "network":
			config.Network.GenesisValidatorsRoot = duty.Root{byte(parseInt(value))}
		case "named-network":
			config.Network = identity.NewChain(&h.spec)
		case "proposer-offset":
			config.DutyOffsets = map[duty.Type]time.Duration{duty.Proposer: parseDuration(value)}
		default:
			panic("unknown start option " + key)
		}
	}
	h.startMachine(config)
}

// importBlocks lets each group of NODES:BRANCH announce a block 2 s into each slot up to lastSlot.
func (h *host) importBlocks(lastSlot duty.Slot, groups []string) {
	for slot := h.spec.SlotAt(h.now.Add(-2*time.Second)) + 1; slot <= lastSlot; slot++ {
		h.advanceTo(h.spec.SlotStart(slot).Add(2 * time.Second))
		for _, group := range groups {
			nodes, branch, _ := strings.Cut(group, ":")
			h.runCommand("head", []string{nodes, fmt.Sprintf("%s%d", branch, slot)})
		}
	}
}

// answerCall answers the first or the last held request that term selects, as its node would with options.
func (h *host) answerCall(term string, options []string, isLast bool) {
	calls := slices.DeleteFunc(slices.Clone(h.inFlight), func(c *call) bool {
		return c.response != nil || !selector{term}.matches(&c.Request)
	})
	if len(calls) == 0 {
		panic("no such request is held")
	}
	if isLast {
		slices.Reverse(calls)
	}
	c, n := calls[0], *h.nodes[calls[0].Upstream]
	h.setOptions(&n, options)
	response := n.buildResponse(&c.Request, h.now)
	response.RequestID, h.inFlight = c.ID, slices.DeleteFunc(h.inFlight, func(other *call) bool { return other == c })
	h.sendInput(response)
}
