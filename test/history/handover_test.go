//go:build history

package history

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"bifrost.internal/dutyd/test/harness"
)

// handover is the move of about half of the validators from the node that serves the clients to a second one.
type handover struct {
	Start  time.Time
	Signer *stream // It reads the new node.
	// Outages are the intervals in which docs/handover.md permits the loss of a moved validator's duties.
	Outages []interval
	// FenceEndSlot is the slot before which the moved validators' attestations may be lost.
	FenceEndSlot int
	// Without one of these faults, the manual permits no loss, whatever the command reports.
	IsNodeKilled, IsCommandKilled bool
}

// handoverResult is the output of `dutyd handover --json`.
type handoverResult struct {
	FirstSlot     int `json:"first_slot,string"`
	LostSlotCount int `json:"lost_slot_count"`
}

func isMoved(validator int) bool { return validator%8 >= 4 && validator%clusterModulus != 0 }

// hasMoved reports whether the old node can have released the duty's validator by the end of period. h can be nil.
func (h *handover) hasMoved(key dutyKey, period interval) bool {
	return h != nil && isMoved(key.Validator) && period.End.After(h.Start)
}

// The command starts 2 s into faultSlot, and the old node releases the validators after that slot's last duty.
const (
	beforeRelease = 6 * time.Second
	afterRelease  = 10 * time.Second
)

var handoverScenarios = map[string]func(o *operator){
	"uninterrupted": func(o *operator) { o.finishHandover(o.beginHandover()) },
	// The reorg moves attestations that the old node has fired into the new node's slots.
	"reorg": func(o *operator) {
		o.finishHandover(o.beginHandover())
		o.waitUntil(recoverySlot, 2*time.Second)
		o.injectHandoverReorg()
	},
	// The second run must not let the new node attest under another dependent root than the old one did.
	"sigkill_and_reorg": interruptHandover(afterRelease, func(o *operator, command *handoverCommand) {
		signalCommand(syscall.SIGKILL)(o, command)
		o.injectHandoverReorg()
	}),
	"sigint_before_release":   interruptHandover(beforeRelease, signalCommand(syscall.SIGINT)),
	"sigterm_before_accept":   interruptHandover(afterRelease, signalCommand(syscall.SIGTERM)),
	"sigkill_before_accept":   interruptHandover(afterRelease, signalCommand(syscall.SIGKILL)),
	"kill_old_before_release": interruptHandover(beforeRelease, killOldNode),
	"kill_old_before_accept":  interruptHandover(afterRelease, killOldNode),
	"kill_new_before_release": interruptHandover(beforeRelease, killNewNode),
	"kill_new_before_accept":  interruptHandover(afterRelease, killNewNode),
}

// handoverCommand is a running `dutyd handover`.
type handoverCommand struct {
	*harness.Process
	stdout bytes.Buffer
}

func signalCommand(signal syscall.Signal) func(*operator, *handoverCommand) {
	return func(o *operator, command *handoverCommand) {
		o.Handover.IsCommandKilled = signal == syscall.SIGKILL
		command.SendSignal(signal)
	}
}

// injectHandoverReorg replaces the dependent root, which costs the moved validators' attestations of the epoch.
func (o *operator) injectHandoverReorg() {
	o.addOutage(o.getSlot(time.Now()), nextEpochSlot-1)
	o.Handover.FenceEndSlot = nextEpochSlot
	o.injectReorg()
}

// restartOutageSlots is the number of slots after faultSlot in which a node that restarts at once may lose duties.
const restartOutageSlots = 1

func killOldNode(o *operator, _ *handoverCommand) {
	o.Handover.IsNodeKilled = true
	o.addOutage(faultSlot, faultSlot+restartOutageSlots)
	o.interruptNode(func() { o.nodes[0].start() })
}

func killNewNode(o *operator, _ *handoverCommand) {
	o.Handover.IsNodeKilled = true
	o.nodes[1].Kill()
	o.nodes[1].start()
}

// interruptHandover calls interrupt at offset into faultSlot, and runs the command again two slots later.
// A stalled link keeps the receipt from the new node until then. If the command has ended, that receipt is lost.
func interruptHandover(offset time.Duration, interrupt func(*operator, *handoverCommand)) func(o *operator) {
	return func(o *operator) {
		command, link := o.beginHandover(), o.nodes[1].link
		o.waitUntil(faultSlot, beforeRelease)
		link.isStalled.Store(offset == afterRelease)
		o.waitUntil(faultSlot, offset)
		interrupt(o, command)
		select {
		case <-command.Done():
			link.isDown.Store(true)
		case <-time.After(time.Second / 2):
		}
		link.isStalled.Store(false)
		o.waitUntil(faultSlot+2, 2*time.Second)
		link.isDown.Store(false)
		o.awaitHandover(command)
		o.finishHandover(o.startHandoverCommand())
	}
}

// beginHandover performs steps 1 and 2 of docs/handover.md, and starts step 3.
func (o *operator) beginHandover() *handoverCommand {
	var streams []*stream
	signer := &stream{Name: "new_signer", FirstSlot: firstSlot, LastSlot: lastSlot, IsPrompt: true}
	o.subscribe(&streams, subscriber{stream: signer, getURL: o.nodes[1].getURL})
	o.writeList("selection", isMoved)
	o.writeList(o.nodes[0].name, func(validator int) bool { return !isMoved(validator) })
	o.waitUntil(faultSlot, 2*time.Second)
	o.Handover = &handover{Start: time.Now(), Signer: signer}
	return o.startHandoverCommand()
}

func (o *operator) startHandoverCommand() *handoverCommand {
	command := exec.Command(getBinary("dutyd"), "handover", "--json", "--selection", "selection.txt",
		"--from", o.nodes[0].getURL(), "--to", o.nodes[1].link.url)
	result := &handoverCommand{}
	command.Dir = o.directory
	command.Stdout = &result.stdout
	result.Process = harness.StartProcess(o.t, command)
	return result
}

// awaitHandover waits for the command's exit, and permits the loss that the command reports.
// It returns false if the command neither completed the move nor reported that step 4 is next.
func (o *operator) awaitHandover(command *handoverCommand) bool {
	select {
	case <-command.Done():
	case <-time.After(3 * slotDuration):
		o.t.Fatalf("dutyd handover still runs after 3 slots: %s", command.ReadOutput())
	}
	output := command.stdout.String() + command.ReadOutput()
	o.logStep("dutyd handover: %s", strings.Join(strings.Fields(output), " "))
	var result handoverResult
	switch h := o.Handover; {
	case h.IsNodeKilled && strings.Contains(output, "not in use"):
		// Step 4 follows at once, and its reload can take until the next slot's proposal.
		h.Outages = append(h.Outages, interval{h.Start, o.getSlotStart(o.getSlot(time.Now()) + 1)})
		h.FenceEndSlot = nextEpochSlot
	case json.Unmarshal(command.stdout.Bytes(), &result) == nil:
		if result.LostSlotCount > 0 && (h.IsNodeKilled || h.IsCommandKilled) {
			h.Outages = append(h.Outages,
				interval{o.getSlotStart(result.FirstSlot - result.LostSlotCount), o.getSlotStart(result.FirstSlot)})
		}
	default:
		return strings.Contains(output, "nothing was moved")
	}
	return true
}

// finishHandover waits for step 3, and performs step 4.
func (o *operator) finishHandover(command *handoverCommand) {
	if !o.awaitHandover(command) {
		o.t.Errorf("dutyd handover failed: %s", command.ReadOutput())
	}
	o.writeList(o.nodes[1].name, isMoved)
	o.runCommand("reload", "--url", o.nodes[1].getURL())
}

// checkHandover checks that exactly one node fires each duty of a moved validator, and the old one none after the new.
func (c *checker) checkHandover(h *handover) {
	c.checkSlots(h.Signer)
	c.checkFirings(h.Signer)
	firstNewSlot := lastSlot + 1
	firings, nodeIndices := map[dutyKey]bool{}, map[dutyKey]int{}
	for nodeIndex, s := range []*stream{h.Signer, c.Streams[0]} {
		for _, e := range s.Events {
			for _, key := range e.listKeys() {
				if !e.isFiring() {
					continue
				}
				previousIndex, isKnown := nodeIndices[key.getSlashingKey()]
				c.expect(!isKnown || previousIndex == nodeIndex, "Handover/repeat", "%v", key)
				nodeIndices[key.getSlashingKey()] = nodeIndex
				firings[key] = firings[key] || e.Status == "fired"
				if s == h.Signer {
					firstNewSlot = min(firstNewSlot, key.Slot)
				}
				isOwner := (s == h.Signer) == (isMoved(key.Validator) && key.Slot >= firstNewSlot)
				c.expect(isOwner, "Handover/wrong_node", "%s: %v", s.Name, key)
			}
		}
	}
	for _, set := range c.DutySets {
		for key := range set.Duties {
			window := c.getWindow(key)
			dueTime := c.getSlotStart(key.Slot).Add(dutyOffsets[key.Type])
			instant := interval{dueTime, dueTime.Add(1)}
			if firings[key] || !h.hasMoved(key, window) || !set.Canonical.overlaps(instant) {
				continue
			}
			isFenced := key.Type == "attester" && key.Slot < h.FenceEndSlot
			c.expect(isFenced || slices.ContainsFunc(h.Outages, instant.overlaps), "Handover/lost", "%v", key)
		}
	}
}
