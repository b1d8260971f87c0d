package duty_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/duty"
)

const maxChainAge = 200 * 365 * 24 * time.Hour

func drawChainSpec(t *rapid.T) *duty.ChainSpec {
	return &duty.ChainSpec{
		GenesisTime:   time.Unix(rapid.Int64Range(1, 1<<33).Draw(t, "genesisSeconds"), 0),
		SlotDuration:  time.Duration(rapid.Int64Range(100, 3_600_000).Draw(t, "slotMilliseconds")) * time.Millisecond,
		SlotsPerEpoch: rapid.Uint64Range(1, 1024).Draw(t, "slotsPerEpoch"),
	}
}

func TestSlotChangesExactlyAtItsStart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spec := drawChainSpec(t)
		slot := duty.Slot(rapid.Int64Range(1, int64(maxChainAge/spec.SlotDuration)).Draw(t, "slot"))
		for offset, expected := range map[time.Duration]duty.Slot{
			-2 * time.Millisecond: slot - 1, -1: slot - 1, 0: slot, spec.SlotDuration - 1: slot, spec.SlotDuration: slot + 1,
		} {
			if actual := spec.SlotAt(spec.SlotStart(slot).Add(offset)); actual != expected {
				t.Fatalf("SlotAt(start of slot %d + %s) = %d, expected %d", slot, offset, actual, expected)
			}
		}
	})
}

func TestSlotContainsItsInstant(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spec := drawChainSpec(t)
		age := time.Duration(rapid.Int64Range(0, int64(maxChainAge)).Draw(t, "age"))
		instant := spec.GenesisTime.Add(age)
		if slot := spec.SlotAt(instant); instant.Before(spec.SlotStart(slot)) || !instant.Before(spec.SlotStart(slot+1)) {
			t.Fatalf("slot %d does not contain %s", slot, instant)
		}
		if slot := spec.SlotAt(spec.GenesisTime.Add(-age)); slot != 0 {
			t.Fatalf("SlotAt(%s before genesis) = %d, expected 0", age, slot)
		}
	})
}

func TestEpochContainsItsSlot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spec, slot := drawChainSpec(t), duty.Slot(rapid.Uint64Max(1<<63).Draw(t, "slot"))
		epoch := spec.EpochOf(slot)
		first, end := spec.FirstSlot(epoch), spec.FirstSlot(epoch+1)
		if slot < first || slot >= end || uint64(end-first) != spec.SlotsPerEpoch || spec.EpochOf(end-1) != epoch ||
			spec.EpochOf(end) != epoch+1 {
			t.Fatalf("slot %d is in epoch %d, which spans [%d, %d)", slot, epoch, first, end)
		}
	})
}

func TestOffsetChangesAtGloasFork(t *testing.T) {
	spec := duty.ChainSpec{GloasForkEpoch: 10}
	spec.Offsets[duty.Attester], spec.GloasOffsets[duty.Attester] = 4*time.Second, 3*time.Second
	for epoch, expected := range map[duty.Epoch]time.Duration{
		9: 4 * time.Second, 10: 3 * time.Second, 11: 3 * time.Second,
	} {
		if actual := spec.Offset(duty.Attester, epoch); actual != expected {
			t.Errorf("offset in epoch %d = %s, expected %s", epoch, actual, expected)
		}
	}
}

func TestSlotTimesFollowTheSlotSchedule(t *testing.T) {
	spec := duty.ChainSpec{GenesisTime: time.Unix(1000, 0), SlotDuration: time.Hour, SlotsPerEpoch: 4}
	spec.GloasOffsets[duty.Attester] = 3 * time.Second
	spec.SlotSchedule = duty.SlotSchedule{
		{0, 12 * time.Second}, {2, 10 * time.Second}, {3, 16 * time.Second}, {1 << 63, time.Second},
	}
	start := spec.GenesisTime
	for epoch, duration := range []time.Duration{12e9, 12e9, 10e9, 16e9, 16e9} {
		if offset := spec.Offset(duty.Attester, duty.Epoch(epoch)); offset != duration/4 {
			t.Errorf("the offset in epoch %d is %s, expected %s", epoch, offset, duration/4)
		}
		for slot := duty.Slot(4 * epoch); slot < duty.Slot(4*epoch+4); slot++ {
			end := start.Add(duration)
			if !spec.SlotStart(slot).Equal(start) || spec.SlotAt(start) != slot || spec.SlotAt(end.Add(-1)) != slot {
				t.Errorf("slot %d starts at %s, expected [%s, %s)", slot, spec.SlotStart(slot), start, end)
			}
			start = end
		}
	}
	encoded, err := json.Marshal(spec)
	var decoded duty.ChainSpec
	err = errors.Join(err, json.Unmarshal(encoded, &decoded))
	if err != nil || decoded.SlotSchedule != spec.SlotSchedule {
		t.Errorf("%s decodes to %v with error %v, expected %v", encoded, decoded.SlotSchedule, err, spec.SlotSchedule)
	}
}
