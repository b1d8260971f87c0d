package duty_test

import (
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
		for offset, expected := range map[time.Duration]duty.Slot{-2 * time.Millisecond: slot - 1, -1: slot - 1, 0: slot, spec.SlotDuration - 1: slot, spec.SlotDuration: slot + 1} {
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
		if slot < first || slot >= end || uint64(end-first) != spec.SlotsPerEpoch || spec.EpochOf(end-1) != epoch || spec.EpochOf(end) != epoch+1 {
			t.Fatalf("slot %d is in epoch %d, which spans [%d, %d)", slot, epoch, first, end)
		}
	})
}

func TestOffsetChangesAtGloasFork(t *testing.T) {
	spec := duty.ChainSpec{GloasForkEpoch: 10}
	spec.Offsets[duty.Attester], spec.GloasOffsets[duty.Attester] = 4*time.Second, 3*time.Second
	for epoch, expected := range map[duty.Epoch]time.Duration{9: 4 * time.Second, 10: 3 * time.Second, 11: 3 * time.Second} {
		if actual := spec.Offset(duty.Attester, epoch); actual != expected {
			t.Errorf("offset in epoch %d = %s, expected %s", epoch, actual, expected)
		}
	}
}
