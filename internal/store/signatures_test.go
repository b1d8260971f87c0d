package store

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

type signedDuty struct {
	dutyType  duty.Type
	slot      duty.Slot
	validator duty.ValidatorIndex
}

// Each seed has restarts and conflicting signatures. An odd one also has failed operations, kills and power losses.
func TestNoDutyGetsTwoSignatures(t *testing.T) {
	for seed := range uint64(60) {
		n, random, hasFaults := newMemoryNode(t, seed), rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
		isKilled := false
		n.disk.SetHook(func(_ memfs.Operation, path string) error {
			if !hasFaults || !strings.Contains(path, ".sign") || random.IntN(12) > 0 {
				return nil
			}
			if isKilled = isKilled || random.IntN(3) == 0; isKilled {
				n.disk.KillProcess()
			}
			return syscall.ENOSPC
		})
		_, err := n.AddSignatures(nil)
		require.NoError(t, err)
		accepted := map[signedDuty]uint64{}
		for slot := duty.Slot(64); slot < 400; slot++ {
			if isKilled || random.IntN(20) == 0 {
				isKilled = false
				if hasFaults && random.IntN(4) == 0 {
					n.disk.LosePower()
				}
				_ = n.Close() // The files of a killed process fail.
				n.openStore()
				require.NoError(t, n.Commit(newFenceCommit(slot)))
			}
			n.fireSlots(slot, slot)
			for range 4 {
				key := signedDuty{duty.Attester, slot - duty.Slot(random.IntN(64)), duty.ValidatorIndex(random.IntN(2))}
				signature := record.Signature{Type: key.dutyType, Slot: key.slot, Validator: key.validator}
				signature.Digest = random.Uint64N(2)
				statuses, err := n.AddSignatures([]record.Signature{signature})
				first, exists := accepted[key]
				isAccepted, isConflicting := err == nil && statuses[0] == record.SignatureFirst, exists && first != signature.Digest
				if (isAccepted && isConflicting) || (!hasFaults && !isAccepted && !isConflicting) {
					t.Fatalf("seed %d: %+v has the result %v, %v, and the earlier digest %d", seed, signature, statuses, err, first)
				}
				if isKilled {
					break
				} else if isAccepted {
					accepted[key] = signature.Digest
				}
			}
		}
	}
}

func TestSignaturesOfAReusedFileAreUnknown(t *testing.T) {
	n := newMemoryNode(t, 1)
	const laterSlot = 5 + signatureFileCount*slotsPerSignatureFile
	for _, expected := range []record.SignatureStatus{record.SignatureFirst, record.SignatureUnknown} {
		statuses, err := n.AddSignatures([]record.Signature{{Slot: 5}, {Slot: laterSlot}})
		require.NoError(t, err)
		requireEqual(t, "statuses", statuses, []record.SignatureStatus{expected, record.SignatureFirst})
		n.reopenStore()
	}
}
