//go:build !race

package tools_test

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/gateway"
	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/httpapi"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

const token = "token"

// process is a group of goroutines that stop together. It is down while stop is nil.
type process struct{ stop func() }

func (p *process) startTasks(tasks ...func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	p.stop = func() {
		cancel()
		group.Wait()
	}
}

func (p *process) stopProcess() {
	if p.stop != nil {
		p.stop()
		p.stop = nil
	}
}

// endpoint is the HTTP API of a node or a gateway.
type endpoint struct {
	*fleet
	process
	host   string
	client *client.Client
}

func (f *fleet) newEndpoint(host string) endpoint {
	apiClient, err := client.New("http://"+host, client.Options{HTTPClient: f.httpClient, AuthToken: token})
	require.NoError(f.t, err)
	return endpoint{fleet: f, host: host, client: apiClient}
}

func (e *endpoint) startServer(run func(context.Context) error, options httpapi.Options) {
	options.Guard = &access.Guard{}
	options.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{token: {}}))
	opened := e.network.openListener(e.host)
	reportError := func(err error) {
		if err != nil {
			e.t.Errorf("%s: %v", e.host, err)
		}
	}
	e.startTasks(
		func(ctx context.Context) { reportError(run(ctx)) },
		func(ctx context.Context) { reportError(httpapi.Serve(ctx, opened, options)) },
	)
}

// node is a scheduler with its own beacon nodes, disk and clock.
type node struct {
	endpoint
	config        scheduler.Config
	beacons       []*beacontest.Node
	clockOffsetMS int
	current       *scheduler.Scheduler

	listMutex sync.Mutex
	clusters  []string
}

func (f *fleet) newNode(host string, clusters []string) *node {
	n := &node{endpoint: f.newEndpoint(host), clusters: slices.Clone(clusters), clockOffsetMS: f.random.IntN(981) - 490}
	transport := beacontest.Transport{}
	n.config = scheduler.Config{
		DataDir: f.t.TempDir(), RuntimeDir: f.t.TempDir(), FaultFile: filepath.Join(f.t.TempDir(), "faults.json"),
		HTTPClient: &http.Client{Transport: transport}, LoadValidators: n.loadValidators,
	}
	for index := range 1 + f.random.IntN(2) {
		beacon, err := beacontest.New(f.beaconConfig)
		require.NoError(f.t, err)
		name := fmt.Sprintf("beacon-%d.test", index)
		transport[name] = beacon
		n.beacons = append(n.beacons, beacon)
		n.config.BeaconNodes = append(n.config.BeaconNodes, "http://"+name)
	}
	n.setDiskFault(noDiskFault)
	require.NoError(f.t, scheduler.InitStore(n.config))
	n.startProcess()
	f.nodes = append(f.nodes, n)
	return n
}

func (n *node) loadValidators([32]byte) (validators []duty.Validator, digest [32]byte, err error) {
	for index := range duty.ValidatorIndex(listedValidatorCount) {
		if n.hasCluster(getClusterID(index)) {
			validators = append(validators, duty.Validator{Index: index, Cluster: getClusterID(index)})
		}
	}
	return validators, digest, nil
}

func (n *node) hasCluster(clusterID string) bool {
	n.listMutex.Lock()
	defer n.listMutex.Unlock()
	return slices.Contains(n.clusters, clusterID)
}

// editList changes the list without a reload.
func (n *node) editList(clusterID string, isListed bool) {
	n.listMutex.Lock()
	defer n.listMutex.Unlock()
	n.clusters = slices.DeleteFunc(n.clusters, func(id string) bool { return id == clusterID })
	if isListed {
		n.clusters = append(n.clusters, clusterID)
	}
}

func (n *node) reloadList() {
	if n.stop != nil {
		_, err := n.current.ReloadValidators()
		require.NoError(n.t, err)
	}
}

// These are members of a fault file.
const (
	noDiskFault = `"disk_full": false`
	fullDisk    = `"disk_full": true`
	slowDisk    = `"sync_latency_ms": 9000`
)

func (n *node) setDiskFault(member string) {
	content := fmt.Sprintf(`{"clock_offset_ms": %d, %s}`, n.clockOffsetMS, member)
	require.NoError(n.t, os.WriteFile(n.config.FaultFile, []byte(content), 0o600))
	if n.stop != nil {
		require.NoError(n.t, n.current.ReloadFaults())
	}
}

func (n *node) deleteFiles(directory string) {
	require.NoError(n.t, os.RemoveAll(directory))
	require.NoError(n.t, os.Mkdir(directory, 0o700))
}

// startProcess does nothing if the node is up.
func (n *node) startProcess() {
	if n.stop != nil {
		return
	}
	current, err := scheduler.New(n.config)
	require.NoError(n.t, err)
	n.current = current
	n.startServer(current.Run, httpapi.Options{
		Scheduler: nodeAPI{current}, ReplicaID: store.LoadReplicaID(n.config.DataDir), Explain: current.Explain,
		FindClusterID: current.FindClusterID, GetHandoverNode: func() (duty.HandoverNode, error) { return current, nil },
	})
	<-current.Started()
}

// nodeAPI adapts a scheduler to httpapi.Scheduler.
type nodeAPI struct{ *scheduler.Scheduler }

func (a nodeAPI) ListValidators(_ context.Context, clusterIDs []string) (iter.Seq[duty.ValidatorStatus], error) {
	return a.ListFilteredValidators(clusterIDs), nil
}

func (f *fleet) newGateway(replicas []*node) *endpoint {
	config := gateway.Config{HTTPClient: f.httpClient, ReplicaTokens: []string{token}}
	for _, replica := range replicas {
		config.Replicas = append(config.Replicas, "http://"+replica.host)
	}
	created, err := gateway.New(config)
	require.NoError(f.t, err)
	e := f.newEndpoint("gateway")
	e.startServer(created.Run, httpapi.Options{
		Scheduler: gatewayAPI{created}, HasUnsharedSets: true, Explain: created.Explain, GetUpcoming: created.GetUpcoming,
	})
	return &e
}

// gatewayAPI adapts a gateway to httpapi.Scheduler. No command asks it for a duty.
type gatewayAPI struct{ *gateway.Gateway }

func (gatewayAPI) QueryFilteredDuty(duty.Type, duty.Slot, duty.Validator, []string) duty.Result {
	panic("unexpected query for a duty")
}

func (gatewayAPI) QueryFilteredDuties(duty.Type, duty.Slot, []string) duty.SetResult {
	panic("unexpected query for a slot's duties")
}

func (a gatewayAPI) ListValidators(ctx context.Context, clusterIDs []string) (iter.Seq[duty.ValidatorStatus], error) {
	validators, err := a.ListFilteredValidators(ctx, clusterIDs)
	return slices.Values(validators), err
}

func (a gatewayAPI) Subscribe(options duty.SubscribeOptions) (*scheduler.Subscription, error) {
	subscription, err := a.OpenSubscription(context.Background(), options)
	if err != nil {
		return nil, err
	}
	return (*scheduler.Subscription)(subscription.(*eventlog.Cursor)), nil
}
