package handover_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/handover"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	validatorCount = 256
	clusterSize    = 32
	// startSlot is in progress when a test starts, and nextEpochSlot begins the next epoch.
	startSlot     duty.Slot = 324
	nextEpochSlot duty.Slot = 352
)

// fleet holds three nodes of one operator on a simulated chain, in virtual time. The first starts with every validator.
type fleet struct {
	t      *testing.T
	beacon *beacontest.Node
	nodes  [3]*node

	mutex sync.Mutex
	// events holds each duty event that a node has delivered.
	events []duty.Event
}

// node implements handover.Node as the HTTP API does.
type node struct {
	*fleet
	name   string
	config scheduler.Config

	stateMutex sync.Mutex
	source     []duty.Validator
	// sourceError is the result of each read of source, unless it is nil.
	sourceError error
	// current is nil while the node is down.
	current *scheduler.Scheduler
	stop    func()
	// intercept can be nil. It runs before and after each handover call, and its error replaces the request or the
	// response.
	intercept func(step string) error
}

type fleetOptions struct {
	slotDuration, commitLead time.Duration
	clockOffsetsMS           [3]int
	configureBeacon          func(*beacontest.Config)
	hasOverlappingCalls      bool
}

func runWithFleet(t *testing.T, options fleetOptions, test func(*testing.T, *fleet)) {
	t.Helper()
	if hasRaceDetector && !options.hasOverlappingCalls {
		t.Skip("the race detector needs 3 s per fleet, so it checks only those whose calls overlap")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		harness.SleepUntilAfterBoot()
		slotDuration := cmp.Or(options.slotDuration, 12*time.Second)
		config := beacontest.Config{
			Chain: beacontest.NewChainConfig(1, time.Now().Add(-time.Duration(startSlot)*slotDuration), validatorCount),
		}
		config.LatencyP50 = 20 * time.Millisecond
		config.Chain.SlotDuration, config.Chain.SyncCommitteeSize = slotDuration, 32
		if options.configureBeacon != nil {
			options.configureBeacon(&config)
		}
		beacon, err := beacontest.New(config)
		require.NoError(t, err)
		f := &fleet{t: t, beacon: beacon}
		for index := range f.nodes {
			n := &node{fleet: f, name: string(rune('A' + index))}
			n.config = scheduler.Config{
				DataDir:    t.TempDir(),
				RuntimeDir: t.TempDir(),
				FaultFile:  filepath.Join(t.TempDir(), "faults.json"),
				CommitLead: options.commitLead,
				BeaconNodes: []string{
					"http://beacon.test",
				},
				HTTPClient:     &http.Client{Transport: beacontest.Transport{"beacon.test": beacon}},
				LoadValidators: n.loadSource,
			}
			n.setFaults(fmt.Sprintf(`{"clock_offset_ms": %d}`, options.clockOffsetsMS[index]))
			require.NoError(t, scheduler.InitStore(n.config))
			f.nodes[index] = n
		}
		for cluster := range validatorCount / clusterSize {
			f.nodes[0].addToSource(getClusterID(cluster))
		}
		for _, n := range f.nodes {
			n.startProcess()
			t.Cleanup(func() { n.stop() })
		}
		f.sleepUntil(startSlot+3, 0)
		test(t, f)
	})
}

func getClusterID(cluster int) string { return fmt.Sprintf("cluster-%d", cluster) }

func (n *node) loadSource([32]byte) ([]duty.Validator, [32]byte, error) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return slices.Clone(n.source), [32]byte{}, n.sourceError
}

func (n *node) setSourceError(err error) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.sourceError = err
}

func (n *node) pollList() { require.NoError(n.t, n.tryPoll()) }

func (n *node) assertValidatorCount(expected int) {
	n.t.Helper()
	if count := n.getScheduler().GetStatus().Validators.Total; count != expected {
		n.t.Fatalf("node %s has %d validators, expected %d", n.name, count, expected)
	}
}

func newReleaseRequest(ticket duty.HandoverTicket, clusterID string) duty.ReleaseRequest {
	return duty.ReleaseRequest{Ticket: ticket, Selection: duty.Selection{Clusters: []string{clusterID}}}
}

func (n *node) addToSource(clusterID string) {
	n.removeFromSource(clusterID)
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	for index := range validatorCount {
		if getClusterID(index/clusterSize) == clusterID {
			n.source = append(n.source, duty.Validator{Index: duty.ValidatorIndex(index), Cluster: clusterID})
		}
	}
}

func (n *node) removeFromSource(clusterID string) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.source = slices.DeleteFunc(n.source,
		func(validator duty.Validator) bool { return validator.Cluster == clusterID })
}

func (n *node) getScheduler() *scheduler.Scheduler {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.current
}

func (n *node) setScheduler(s *scheduler.Scheduler) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.current = s
}

func (n *node) reloadList() {
	_, err := n.getScheduler().ReloadValidators()
	require.NoError(n.t, err)
}

func (n *node) setFaults(content string) {
	require.NoError(n.t, os.WriteFile(n.config.FaultFile, []byte(content), 0o600))
	if s := n.getScheduler(); s != nil {
		require.NoError(n.t, s.ReloadFaults())
	}
}

func (n *node) startProcess() {
	s, err := scheduler.New(n.config)
	require.NoError(n.t, err)
	subscription, err := s.Subscribe(scheduler.SubscribeOptions{Name: "signer"})
	require.NoError(n.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := s.Run(ctx); err != nil {
			n.t.Errorf("node %s: %v", n.name, err)
		}
	})
	group.Go(func() {
		defer subscription.Close()
		for event, err := subscription.Next(ctx); err == nil; event, err = subscription.Next(ctx) {
			if event.Kind == duty.DutyEvent {
				n.mutex.Lock()
				n.events = append(n.events, event)
				n.mutex.Unlock()
			}
		}
	})
	<-s.Started()
	n.setScheduler(s)
	n.stop = func() {
		n.setScheduler(nil)
		cancel()
		group.Wait()
	}
}

// fault is what a restart does to the node's directories.
type fault string

const (
	crash   fault = "crash"
	reboot  fault = "reboot"
	wipe    fault = "wipe"
	restore fault = "restore"
)

func (n *node) copyDirectory(path string) string {
	copyPath := n.t.TempDir()
	require.NoError(n.t, os.CopyFS(copyPath, os.DirFS(path)))
	return copyPath
}

func (n *node) takeBackup() string {
	synctest.Wait()
	return n.copyDirectory(n.config.DataDir)
}

// restartProcess discards what the stop writes, as a kill does. backup is used only by restore.
func (n *node) restartProcess(kind fault, backup string) {
	contents := map[string]string{
		n.config.DataDir:    n.takeBackup(),
		n.config.RuntimeDir: n.copyDirectory(n.config.RuntimeDir),
	}
	switch kind {
	case reboot:
		contents[n.config.RuntimeDir] = n.t.TempDir()
	case wipe:
		contents[n.config.DataDir] = n.t.TempDir()
	case restore:
		contents[n.config.DataDir], contents[n.config.RuntimeDir] = backup, n.t.TempDir()
	}
	n.stop()
	synctest.Wait()
	for path, content := range contents {
		require.NoError(n.t, os.RemoveAll(path))
		require.NoError(n.t, os.Mkdir(path, 0o700))
		require.NoError(n.t, os.CopyFS(path, os.DirFS(content)))
	}
	n.startProcess()
}

var errConnection = errors.New("connection reset")

func callNode[T any](n *node, step string, call func(*scheduler.Scheduler) (T, error)) (result T, err error) {
	runIntercept := func(step string) error {
		if n.intercept == nil {
			return nil
		}
		return n.intercept(step)
	}
	if err := runIntercept("before " + step); err != nil {
		return result, err
	}
	s := n.getScheduler()
	if s == nil {
		return result, errConnection
	}
	result, err = call(s)
	if err != nil && !errors.Is(err, duty.ErrHandoverIncomplete) && !errors.Is(err, scheduler.ErrStopped) {
		return result, fmt.Errorf("%w: %w", duty.ErrRejected, err)
	}
	return result, cmp.Or(err, runIntercept("after "+step))
}

func (n *node) GetStatus(context.Context) (duty.NodeStatus, error) {
	return callNode(n, "status", func(s *scheduler.Scheduler) (duty.NodeStatus, error) {
		status := s.GetStatus()
		status.ReplicaID = n.name
		return status, nil
	})
}

func (n *node) ListValidators(context.Context, string) ([]duty.ValidatorStatus, error) {
	return callNode(n, "list", func(s *scheduler.Scheduler) ([]duty.ValidatorStatus, error) {
		return slices.Collect(s.ListValidators()), nil
	})
}

func (n *node) IssueHandoverTicket(ctx context.Context, key string) (duty.HandoverTicket, error) {
	return callNode(n, "ticket",
		func(s *scheduler.Scheduler) (duty.HandoverTicket, error) { return s.IssueHandoverTicket(ctx, key) })
}

func (n *node) CheckAcceptance(ctx context.Context, draft duty.HandoverReceipt) error {
	_, err := callNode(n, "check",
		func(s *scheduler.Scheduler) (struct{}, error) { return struct{}{}, s.CheckAcceptance(ctx, draft) })
	return err
}

func (n *node) ReleaseValidators(ctx context.Context, request duty.ReleaseRequest) (duty.HandoverReceipt, error) {
	return callNode(n, "release",
		func(s *scheduler.Scheduler) (duty.HandoverReceipt, error) { return s.ReleaseValidators(ctx, request) })
}

func (n *node) AcceptValidators(ctx context.Context, receipt duty.HandoverReceipt) (duty.HandoverAcceptance, error) {
	return callNode(n, "accept", func(s *scheduler.Scheduler) (duty.HandoverAcceptance, error) {
		if err := ctx.Err(); err != nil { // An HTTP client would not send the request.
			return duty.HandoverAcceptance{}, err
		}
		return s.AcceptValidators(ctx, receipt)
	})
}

// runCommand is `dutyd handover`.
func runCommand(from, to *node, clusterID string) (handover.Result, error) {
	move := handover.Move{From: from, To: to, Selection: duty.Selection{Clusters: []string{clusterID}}}
	return move.Run(context.Background())
}

// moveCluster takes the manual's steps, and expects no error.
func (f *fleet) moveCluster(from, to *node, clusterID string) handover.Result {
	f.t.Helper()
	from.removeFromSource(clusterID)
	result, err := runCommand(from, to, clusterID)
	require.NoError(f.t, err)
	to.addToSource(clusterID)
	to.reloadList()
	return result
}

func (f *fleet) getSlot() duty.Slot { return f.beacon.GetChain().GetSlot(f.beacon.Now()) }

func (f *fleet) sleepUntil(slot duty.Slot, offset time.Duration) {
	time.Sleep(f.beacon.GetChain().GetSlotStart(slot) + offset - f.beacon.Now())
	synctest.Wait()
}

// injectReorg changes the attester duties of the current epoch.
func (f *fleet) injectReorg() {
	chain, now := f.beacon.GetChain(), f.beacon.Now()
	require.NoError(
		f.t,
		f.beacon.InjectReorg(
			beacontest.Reorg{
				At:    now,
				Depth: chain.GetReorgDepth(duty.Attester, chain.GetEpoch(chain.GetSlot(now)), now),
			},
		),
	)
}

// identity has the epoch's first slot for an attestation.
type identity struct {
	dutyType  duty.Type
	slot      duty.Slot
	validator duty.ValidatorIndex
}

// collectFirings returns the event of each fired duty, and fails the test if one has two.
func (f *fleet) collectFirings() map[identity]duty.Event {
	f.t.Helper()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	firings := map[identity]duty.Event{}
	for _, event := range f.events {
		for _, validator := range event.Validators {
			if event.Status != duty.Fired {
				break
			}
			key := newIdentity(event.Type, event.Slot, validator)
			if earlier, exists := firings[key]; exists && earlier.ID != event.ID {
				f.t.Fatalf("%s of validator %d has fired twice, as %s and %s", event.Type, validator, earlier.ID,
					event.ID)
			}
			firings[key] = event
		}
	}
	return firings
}

func newIdentity(dutyType duty.Type, slot duty.Slot, validator duty.ValidatorIndex) identity {
	if dutyType == duty.Attester {
		slot -= slot % 32
	}
	return identity{dutyType, slot, validator}
}

// listLostDuties returns the canonical duties from firstSlot until before the current slot that no node has fired.
func (f *fleet) listLostDuties(firstSlot duty.Slot) (lost []identity) {
	f.t.Helper()
	chain, firings := f.beacon.GetChain(), f.collectFirings()
	for slot := firstSlot; slot < f.getSlot(); slot++ {
		for dutyType := range duty.TypeCount {
			epoch := chain.GetEpoch(slot)
			if !chain.IsEnabled(dutyType, epoch) {
				continue
			}
			root := chain.GetCanonicalRoot(dutyType, epoch, chain.GetDueTime(dutyType, slot))
			for validator := range chain.GetDuties(dutyType, epoch, root).GetValidators(slot) {
				if firings[newIdentity(dutyType, slot, validator)].Slot != slot {
					lost = append(lost, identity{dutyType, slot, validator})
				}
			}
		}
	}
	return lost
}

// assertComplete checks that each duty from firstSlot on has fired once, and that no node has reported a miss.
func (f *fleet) assertComplete(firstSlot duty.Slot) {
	f.t.Helper()
	if lost := f.listLostDuties(firstSlot); len(lost) > 0 {
		f.t.Fatalf("%d duties from slot %d on have not fired: %v", len(lost), firstSlot, lost[:min(len(lost), 8)])
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, event := range f.events {
		if event.Slot >= firstSlot && event.Status != duty.Fired {
			f.t.Fatalf("%s of slot %d is %s (%s) for %v, expected fired", event.Type, event.Slot, event.Status,
				event.Reason, event.Validators)
		}
	}
}
