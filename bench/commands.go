//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store"
)

const (
	storedSlotCount = 3200
	// commandRepeatCount applies to the commands that take milliseconds.
	commandRepeatCount = 10
)

// measureCommands times whole processes of the CLI.
func measureCommands(w *worker) {
	d, keys := w.startDaemon(noLatency), w.newHotKeys()
	for range commandRepeatCount {
		slot, index, start := w.getCurrentSlot(), duty.ValidatorIndex(keys.Uint64()), time.Now()
		arguments := []string{"query", "--json", "--url", d.getURL(), "attester", fmt.Sprint(slot)}
		var set duty.SetResult
		fatal.ExitOnError(json.Unmarshal(w.timeCommand("query_set", arguments...), &set))
		var result duty.Result
		fatal.ExitOnError(json.Unmarshal(w.timeCommand("query_key",
			append(arguments, beacontest.GetPublicKey(index).String())...), &result))
		if set.Status == duty.Unresolved || result.Status == duty.Unresolved {
			fatal.ExitOnError(fmt.Errorf("slot %d is unresolved without a reorg", slot))
		}
		fatal.ExitOnError(errors.Join(checkSetResult(w.chain, slot, &set, start),
			checkResult(w.chain, slot, index, &result, start)))
	}
	d.terminateProcess()
	w.measureRecords()
}

func (w *worker) timeCommand(metric string, arguments ...string) []byte {
	start := time.Now()
	output := fatal.RequireValue(w.newNodeCommand(arguments...).Output())
	w.addDuration(metric, time.Since(start))
	return output
}

func (w *worker) measureRecords() {
	validators := w.listValidators()
	attesters := w.fillStore(validators)
	selected, slot := validators[rand.N(len(validators))], duty.Slot(rand.N(len(attesters)))
	for _, filter := range []struct {
		name, value string
		isSelected  func(duty.Slot, duty.ValidatorIndex) bool
	}{
		{"slot", fmt.Sprint(slot), func(s duty.Slot, _ duty.ValidatorIndex) bool { return s == slot }},
		{"cluster", selected.Cluster, func(_ duty.Slot, index duty.ValidatorIndex) bool {
			return validators[index].Cluster == selected.Cluster
		}},
		{
			"validator", beacontest.GetPublicKey(selected.Index).String(), func(_ duty.Slot, index duty.ValidatorIndex) bool {
				return index == selected.Index
			},
		},
	} {
		output := w.timeCommand("records_"+filter.name, "records", "--data-dir", w.newConfig().DataDir, "--"+filter.name,
			filter.value)
		fatal.ExitOnError(w.checkRecords(slices.Collect(bytes.Lines(output)), attesters, filter.isSelected))
	}
}

func (w *worker) checkRecords(
	lines [][]byte, attesters [][]duty.ValidatorIndex, isSelected func(duty.Slot, duty.ValidatorIndex) bool,
) error {
	for slot := range duty.Slot(len(attesters)) {
		expected := slices.DeleteFunc(slices.Clone(attesters[slot]), func(index duty.ValidatorIndex) bool {
			return !isSelected(slot, index)
		})
		if len(expected) == 0 {
			continue
		}
		if len(lines) == 0 {
			return fmt.Errorf("records printed no event for slot %d", slot)
		}
		err := checkDefinitions(w.chain, duty.Attester, slot, getFinalRoot(w.chain, duty.Attester, slot), expected,
			decodeEvent(lines[0]).Definitions)
		if err != nil {
			return err
		}
		lines = lines[1:]
	}
	if len(lines) > 0 {
		return fmt.Errorf("records printed %d events that its filter does not select", len(lines))
	}
	return nil
}

// fillStore writes the attestations of 100 epochs and returns the attesters by slot. It calls the store directly,
// because a scheduler would need that much real time.
func (w *worker) fillStore(validators []duty.Validator) (attesters [][]duty.ValidatorIndex) {
	options := store.Options{DataDir: w.newConfig().DataDir, RuntimeDir: w.newConfig().RuntimeDir}
	fatal.ExitOnError(store.Init(options))
	s := fatal.RequireValue(store.Open(context.Background(), options))
	for slot := range duty.Slot(storedSlotCount / w.Divisor) {
		root := getFinalRoot(w.chain, duty.Attester, slot)
		duties, rows := w.chain.GetDuties(duty.Attester, w.chain.GetEpoch(slot),
			root), &record.Rows{Validators: listAssigned(w.chain, duty.Attester, slot, root)}
		for _, index := range rows.Validators {
			rows.Clusters = append(rows.Clusters, record.NewClusterKey(validators[index].Cluster))
			rows.Definitions = append(rows.Definitions, duties.GetDefinition(slot, index))
		}
		header := duty.Event{
			ID: duty.EventID{Slot: slot, Incarnation: 1, Sequence: 1}, Kind: duty.DutyEvent, Type: duty.Attester,
			Status: duty.Fired, DependentRoot: root,
			Slot: slot, Epoch: w.chain.GetEpoch(slot), SlotStart: w.chain.GetSpec().SlotStart(slot),
			SlotEnd: w.chain.GetSpec().SlotStart(slot + 1),
		}
		fatal.ExitOnError(errors.Join(s.Commit(record.Commit{Records: []record.Record{{Header: header, Rows: rows}}}),
			s.Maintain(0)))
		attesters = append(attesters, rows.Validators)
	}
	var status duty.StoreStatus
	s.FillStatus(&status)
	w.addValues("store_mib", float64(status.SizeBytes)/(1<<20))
	fatal.ExitOnError(s.Close())
	return attesters
}
