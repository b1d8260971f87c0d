//go:build upgrade

package upgrade

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

var (
	releasePath  = flag.String("release", "", "dutyd of release 0.1.0")
	format2Paths = flag.String("format-2", "", "dutyd of each release with store format 2, separated by commas")
	format3Path  = flag.String("format-3", "", "dutyd of release 0.4.0")
	currentPath  = flag.String("dutyd", "", "dutyd of this version")
)

const (
	// Half of validatorCount have attestations in nearly every slot.
	validatorCount = 320
	slotDuration   = 2 * time.Second
	// firstSlot is in progress when a test starts. Its epoch outlasts the test.
	firstSlot duty.Slot = 3*32 + 2
)

// node is one operator's directories, which the releases take turns to use.
type node struct {
	t                    *testing.T
	directory, beaconURL string
	cursor               duty.EventID
	stopSignal           syscall.Signal
	// firingCounts counts the deliveries of each fired duty.
	firingCounts map[string]int
	// failsLookups makes the upstream answer validator lookups with 503.
	failsLookups atomic.Bool
}

func newNode(t *testing.T) *node {
	t.Parallel()
	config := beacontest.NewChainConfig(1, time.Now().Add(-time.Duration(firstSlot)*slotDuration).Truncate(time.Second),
		validatorCount)
	config.SlotDuration = slotDuration
	beacon, err := beacontest.New(beacontest.Config{Chain: config})
	require.NoError(t, err)
	n := &node{t: t, directory: t.TempDir(), stopSignal: syscall.SIGTERM, firingCounts: map[string]int{}}
	n.beaconURL = harness.ServeHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if n.failsLookups.Load() && strings.HasSuffix(request.URL.Path, "/validators") {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		beacon.ServeHTTP(writer, request)
	}))
	n.writeList(validatorCount / 2)
	n.runCommand(*releasePath, "init --runtime-dir runtime")
	return n
}

func (n *node) writeList(count int) {
	var list strings.Builder
	for index := range count {
		fmt.Fprintf(&list, "%d,cluster-%d\n", index, index/4)
	}
	harness.WriteFile(n.t, n.directory, "validators.txt", list.String())
}

func (n *node) runCommand(path, arguments string) string {
	return harness.RunCommand(n.t, n.directory, path, strings.Fields(arguments)...)
}

func (n *node) newRunCommand(path string, flags ...string) *exec.Cmd {
	command := exec.Command(path,
		append([]string{
			"run", "--runtime-dir=runtime", "--validators=validators.txt", "--listen=127.0.0.1:0",
			"--beacon-nodes=" + n.beaconURL,
		}, flags...)...)
	command.Dir = n.directory
	return command
}

// runDaemon resumes at the cursor, and stops the daemon after attester events of three slots. It returns its duty
// events.
func (n *node) runDaemon(path string, flags ...string) (events []duty.Event) {
	n.t.Helper()
	process := harness.StartProcess(n.t, n.newRunCommand(path, flags...))
	defer time.AfterFunc(time.Minute, process.Kill).Stop()
	remote, err := client.New(process.WaitForURL(), client.Options{})
	require.NoError(n.t, err)
	subscription, err := remote.Subscribe(n.t.Context(), duty.SubscribeOptions{Cursor: n.cursor})
	require.NoError(n.t, err)
	defer subscription.Close()
	for attesterSlots := map[duty.Slot]bool{}; len(attesterSlots) < 3; {
		event, err := subscription.Next(n.t.Context())
		require.NoError(n.t, err)
		if !n.cursor.IsZero() &&
			(event.ID.Compare(n.cursor) <= 0 || event.Kind == duty.SlotEvent && event.Slot != n.cursor.Slot+1) {
			n.t.Fatalf("event %s follows cursor %s", event.ID, n.cursor)
		}
		n.cursor = event.ID
		if event.Kind == duty.DutyEvent {
			n.countFirings(&event)
			if events = append(events, event); event.Type == duty.Attester {
				attesterSlots[event.Slot] = true
			}
		}
	}
	if n.stopSignal == syscall.SIGKILL {
		process.Kill()
	} else {
		process.Stop(n.stopSignal)
	}
	return events
}

func (n *node) countFirings(event *duty.Event) {
	for _, validator := range event.Validators {
		key := fmt.Sprint(event.Type, " of validator ", validator, " in slot ", event.Slot)
		if event.Status == duty.Fired || event.Status == duty.Expired {
			n.firingCounts[key]++
			if n.firingCounts[key] > 1 {
				n.t.Errorf("%s fired twice", key)
			}
		}
	}
}

// requireAttestations checks that the last slot of events has fired attestations, or only fenced ones.
func requireAttestations(t *testing.T, events []duty.Event, expectedReason duty.Reason) {
	t.Helper()
	last := events[len(events)-1]
	if last.Reason != expectedReason || (last.Status == duty.Missed) != (expectedReason != "") {
		t.Errorf("attestations of slot %d are %s with reason %q, expected reason %q",
			last.Slot, last.Status, last.Reason, expectedReason)
	}
}

func TestUpgradeInsideAnEpochRepeatsNothingAndSetsNoFence(t *testing.T) {
	n := newNode(t)
	requireAttestations(t, n.runDaemon(*releasePath), "")
	releaseRecords := n.runCommand(*releasePath, "records")
	for range 2 { // The first start imports the list record, and the second loads the stored list.
		events := n.runDaemon(*currentPath)
		requireAttestations(t, events, "")
		for _, event := range events {
			if event.Reason == duty.ReasonHistoryUnknown {
				t.Errorf("%s of slot %d is fenced", event.Type, event.Slot)
			}
		}
	}
	records := n.runCommand(*currentPath, "records")
	if !strings.HasPrefix(records, releaseRecords) || releaseRecords == "" {
		t.Errorf("records after the upgrade do not start with those of the release:\n%.2000s", records)
	}
}

func TestUpgradeNeedsNoValidatorLookup(t *testing.T) {
	n := newNode(t)
	n.runDaemon(*releasePath)
	n.failsLookups.Store(true)
	requireAttestations(t, n.runDaemon(*currentPath), "")
}

func TestUpgradeReplacesADamagedLookupCache(t *testing.T) {
	n := newNode(t)
	n.runDaemon(*releasePath)
	cache := []byte(harness.ReadFile(t, filepath.Join(n.directory, "dutyd-data", "validators.cache")))
	cache[len(cache)-5] ^= 1 // In the last public key, which the upstream's duties would contradict.
	harness.WriteFile(t, n.directory, "dutyd-data/validators.cache", string(cache))
	requireAttestations(t, n.runDaemon(*currentPath), "")
}

func TestUpgradeFencesOnlyTheValidatorsThatTheReleaseLacked(t *testing.T) {
	n := newNode(t)
	n.runDaemon(*releasePath)
	n.writeList(validatorCount)
	counts := map[bool]int{}
	for _, event := range n.runDaemon(*currentPath) {
		for _, validator := range event.Validators {
			if isAdded := validator >= validatorCount/2; event.Type == duty.Attester {
				if counts[isAdded]++; isAdded != (event.Reason == duty.ReasonHistoryUnknown) {
					t.Errorf("attestation of validator %d is %s with reason %q", validator, event.Status, event.Reason)
				}
			}
		}
	}
	if counts[true] == 0 || counts[false] == 0 {
		t.Errorf("%d attestations of added validators and %d of others, expected both kinds", counts[true], counts[false])
	}
}

func TestReleaseRefusesTheNewFormatAndIsFencedOnABackup(t *testing.T) {
	n := newNode(t)
	n.runDaemon(*releasePath)
	dataDir, backupDir := filepath.Join(n.directory, "dutyd-data"), filepath.Join(n.directory, "backup")
	require.NoError(t, os.CopyFS(backupDir, os.DirFS(dataDir)))
	n.runDaemon(*currentPath)
	refused := harness.StartProcess(t, n.newRunCommand(*releasePath))
	refused.WaitForOutput("the store needs a newer dutyd: its format version is 3")
	<-refused.Done()

	require.NoError(t, os.RemoveAll(dataDir))
	require.NoError(t, os.Rename(backupDir, dataDir))
	// With --trust-store, only a marker that the release can read proves the loss.
	requireAttestations(t, n.runDaemon(*releasePath, "--trust-store"), duty.ReasonHistoryUnknown)
}

func TestUpgradeFromFormat2InsideAnEpochKeepsEachRecordAndSetsNoFence(t *testing.T) {
	for path := range strings.SplitSeq(*format2Paths, ",") {
		for _, stopSignal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
			t.Run(filepath.Base(filepath.Dir(path))+" "+stopSignal.String(), func(t *testing.T) {
				n := newNode(t)
				n.stopSignal = stopSignal
				requireAttestations(t, n.runDaemon(path), "")
				records := n.runCommand(path, "records")
				if read := n.runCommand(*currentPath, "records"); read != records {
					t.Errorf("this version reads the release's records as:\n%.2000s", read)
				}
				n.stopSignal = syscall.SIGTERM
				for range 2 { // The first start imports the outcomes file, and the second has only the log.
					requireAttestations(t, n.runDaemon(*currentPath), "")
					requireRetainedRecords(t, records, n.runCommand(*currentPath, "records"))
				}
				refused := harness.StartProcess(t, n.newRunCommand(path))
				refused.WaitForOutput("the store needs a newer dutyd: its format version is 3")
				<-refused.Done()
			})
		}
	}
}

func TestUpgradeFromFormat3InsideAnEpochKeepsEachRecordAndSetsNoFence(t *testing.T) {
	for _, stopSignal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(stopSignal.String(), func(t *testing.T) {
			n := newNode(t)
			n.stopSignal = stopSignal
			requireAttestations(t, n.runDaemon(*format3Path), "")
			records := n.runCommand(*format3Path, "records")
			if read := n.runCommand(*currentPath, "records"); read != records {
				t.Errorf("this version reads the release's records as:\n%.2000s", read)
			}
			n.runCommand(*currentPath, "backup --output-dir copy")
			n.stopSignal = syscall.SIGTERM
			for range 2 {
				requireAttestations(t, n.runDaemon(*currentPath), "")
				requireRetainedRecords(t, records, n.runCommand(*currentPath, "records"))
			}
		})
	}
}

// requireRetainedRecords checks that later has each line of earlier. A record that a kill has left without an outcome
// can gain a reason.
func requireRetainedRecords(t *testing.T, earlier, later string) {
	t.Helper()
	if !strings.Contains(earlier, `"status":"fired"`) {
		t.Fatalf("the release has stored no firing:\n%.2000s", earlier)
	}
	later = strings.ReplaceAll(later, `"status":"unconfirmed","reason":"history_unknown"`, `"status":"unconfirmed"`)
	for line := range strings.Lines(earlier) {
		if !strings.Contains(later, line) {
			t.Errorf("the upgrade has lost or changed the record %.400s", line)
		}
	}
}
