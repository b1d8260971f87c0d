package beaconapi_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const signedSlot = startSlot + 2

func replaceSignature(body string) string { return strings.Replace(body, "0x00", "0x01", 1) }

// encodeSlashableMessages returns the block and an attestation of slot by their paths.
func (f *fixture) encodeSlashableMessages(slot duty.Slot) map[string]string {
	encodeBlock := encodeJSON(`{"message":{"proposer_index":"%d","slot":"%d"},%s}`)
	return map[string]string{
		publishPath: encodeBlock(f.listAssigned(duty.Proposer, slot)[0], slot),
		poolPath:    encodeAttestations(false, slot, f.listAssigned(duty.Attester, slot)[0]),
	}
}

func (f *fixture) restartScheduler() {
	f.stop()
	f.startScheduler()
}

func (f *fixture) setFaults(content string) {
	require.NoError(f.t, os.WriteFile(f.config.FaultFile, []byte(content), 0o600))
	require.NoError(f.t, f.scheduler.ReloadFaults())
}

func TestGateRemembersASignatureAcrossARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		messages := f.encodeSlashableMessages(signedSlot)
		unpublished := encodeAttestations(false, signedSlot, f.listAssigned(duty.Attester, signedSlot)[1])
		for path, body := range messages {
			f.expectResponse(f.sendRequest(path, body), http.StatusOK, "beacon0.test")
		}
		for range 2 {
			f.restartScheduler()
			for path, body := range messages {
				f.expectResponse(f.sendRequest(path, replaceSignature(body)), http.StatusBadRequest, "has signed another")
				f.expectResponse(f.sendRequest(path, body), http.StatusOK, "beacon0.test")
			}
			f.expectResponse(f.sendRequest(poolPath, unpublished), http.StatusOK, "beacon0.test")
			f.sleepUntil(startSlot+40, 0)
		}
	})
}

func TestGatedHandlersShareTheirSignatures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		body := f.encodeSlashableMessages(signedSlot)[poolPath]
		f.expectResponse(f.sendRequest(poolPath, body), http.StatusOK, "beacon0.test")
		second, err := f.scheduler.NewBeaconAPIHandler(f.options)
		require.NoError(t, err)
		f.handler.Store(&second)
		f.expectResponse(f.sendRequest(poolPath, replaceSignature(body)), http.StatusBadRequest, "has signed another")
	})
}

func TestGateRefusesTheSlotsWhoseSignaturesAreLost(t *testing.T) {
	for name, pattern := range map[string]string{"reboot": "*", "deleted files": "*.signatures?"} {
		runSubtest(t, name, func(t *testing.T) {
			f := newGatedFixture(t).startAndResolveDuties()
			body := f.encodeSlashableMessages(signedSlot)[poolPath]
			f.expectResponse(f.sendRequest(poolPath, body), http.StatusOK, "beacon0.test")
			f.stop()
			paths, err := filepath.Glob(filepath.Join(f.config.RuntimeDir, pattern))
			require.NoError(t, err)
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
			}
			for range 2 {
				f.restartScheduler()
				f.expectResponse(f.sendRequest(poolPath, replaceSignature(body)), http.StatusBadRequest, "are lost")
			}
			f.sleepUntil(signedSlot+1, 0)
			block := f.encodeSlashableMessages(signedSlot + 1)[publishPath]
			f.expectResponse(f.sendRequest(publishPath, block), http.StatusOK, "beacon0.test")
		})
	}
}

func TestGateRefusesTheSlotsOfARunWithoutSignatures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		f.options.Gate = false // Release 0.4.0 does not write signatures either.
		f.restartScheduler()
		f.sleepUntil(signedSlot, 5*time.Second)
		body := f.encodeSlashableMessages(signedSlot)[poolPath]
		f.expectResponse(f.sendRequest(poolPath, body), http.StatusOK, "beacon0.test")
		f.options.Gate = true
		for range 2 {
			f.restartScheduler()
			f.expectResponse(f.sendRequest(poolPath, replaceSignature(body)), http.StatusBadRequest, "are lost")
		}
	})
}

func TestFailedCommitsLoseNoSignatures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t)
		f.config.FaultFile = harness.WriteFile(t, t.TempDir(), "faults.json", "{}")
		f.startAndResolveDuties().sleepUntil(signedSlot, 5*time.Second)
		body := f.encodeSlashableMessages(signedSlot)[poolPath]
		f.setFaults(`{"sync_error": true}`)
		f.sleepUntil(signedSlot+3, 0)
		f.restartScheduler()
		f.expectResponse(f.sendRequest(poolPath, body), http.StatusOK, "beacon0.test")
	})
}

func TestDiskFaultNeitherDelaysNorRepeatsAPublication(t *testing.T) {
	for _, faults := range []string{`{"disk_full": true}`, `{"sync_stalled": true}`} {
		runSubtest(t, faults, func(t *testing.T) {
			f := newGatedFixture(t)
			f.config.FaultFile = harness.WriteFile(t, t.TempDir(), "faults.json", "{}")
			f.startAndResolveDuties().sleepUntil(signedSlot, 4*time.Second)
			body := f.encodeSlashableMessages(signedSlot)[poolPath]
			f.setFaults(faults)
			actual := f.sendRequest(poolPath, body)
			if f.expectResponse(actual, http.StatusOK, "beacon0.test"); actual.duration > 0 {
				t.Errorf("the publication took %s, expected no delay", actual.duration)
			}
			f.expectResponse(f.sendRequest(poolPath, replaceSignature(body)), http.StatusBadRequest, "signed another")
			f.setFaults("{}")
			f.restartScheduler()
			f.expectResponse(f.sendRequest(poolPath, replaceSignature(body)), http.StatusBadRequest, "signed another")
		})
	}
}
