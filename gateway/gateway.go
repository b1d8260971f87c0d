// Package gateway serves one node's duties from three replicas, so that the loss of any one costs no duty.
//
// The replicas are ordinary daemons that never communicate. A duty fires when the second of them has fired it. A
// [Gateway] stores nothing, and is a [duty.Source]. It delivers one fired event per validator, under an ID that every
// gateway computes alike. After a reconnection those of the slot in progress repeat, so a signer must skip known IDs.
package gateway

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/explain"
	"bifrost.internal/dutyd/internal/fault"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/internal/telemetry"
)

// Gateway counts the votes of three replicas. Its methods are safe for concurrent use.
type Gateway struct {
	config    Config
	faults    *fault.Injector
	clock     *host.Clock
	log       *eventlog.Log
	telemetry *telemetry.Telemetry
	logQueue  *telemetry.LogQueue
	replicas  [replicas.Count]*replica
	// voteHTTPClient serves the event streams and the status requests, so that those never wait behind queries.
	voteHTTPClient, queryHTTPClient *http.Client
	// setHTTPClient serves the queries for large sets. A replay closes its connection, and so must not take one of theirs.
	setHTTPClient *http.Client
	rootCAs       atomic.Pointer[x509.CertPool]

	// machine belongs to the goroutine of Run, which stores the results of its steps in the fields after it.
	machine        *replicas.Machine
	status         atomic.Pointer[duty.NodeStatus]
	clocks         atomic.Pointer[replicas.Clocks]
	unableReplicas atomic.Pointer[[]int]
	streamOptions  atomic.Pointer[duty.SubscribeOptions]
	// replicaRegained is closed and replaced at each replicas.Effects.HasRegainedReplica.
	replicaRegained atomic.Pointer[chan struct{}]
	liveSlot        atomic.Pointer[liveSlot]
	inputs          chan replicas.Input
	// chainKnown is closed once streamOptions is valid.
	chainKnown chan struct{}

	largeQueries largeQueries

	hasStarted atomic.Bool
	// lifetime ends when Run stops.
	lifetime context.Context
	stop     context.CancelFunc
	// requests counts the goroutines of queries. requestMutex orders their start with the end of lifetime.
	requests     sync.WaitGroup
	requestMutex sync.RWMutex
	sets         setCopies

	lists        bulkQueue[[]duty.ValidatorStatus]
	summaries    bulkQueue[duty.Upcoming]
	explanations bulkQueue[duty.Explanation]
	explainWork  explain.Queue
	// bulkWork decodes the responses of those. historyWork waits for no delivery, because a rebuild has timeouts.
	bulkWork, historyWork *backgroundWork
}

// New validates config and returns a gateway. It starts no goroutine and opens no connection.
func New(config Config) (*Gateway, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.MaxDrift = cmp.Or(config.MaxDrift, client.DefaultMaxDrift)
	g := &Gateway{config: config, inputs: make(chan replicas.Input), chainKnown: make(chan struct{})}
	g.voteHTTPClient = cmp.Or(config.HTTPClient, g.newHTTPClient(0))
	g.queryHTTPClient = cmp.Or(config.HTTPClient, g.newHTTPClient(maxQueryConnectionCount))
	g.setHTTPClient = cmp.Or(config.HTTPClient, g.newHTTPClient(maxQueryConnectionCount))
	g.rootCAs.Store(config.RootCAs)
	g.replicaRegained.Store(new(make(chan struct{})))
	g.liveSlot.Store(&liveSlot{replaced: make(chan struct{})})
	g.sets.queries = semaphore.NewWeighted(maxSetQueryCount)
	g.sets.decodeWork = lowpriority.NewQueue(1, 0)
	machineConfig := replicas.Config{MaxDrift: config.MaxDrift}
	for index, baseURL := range config.Replicas {
		g.replicas[index] = &replica{index: index, baseURL: baseURL, transfers: semaphore.NewWeighted(maxTransferCount)}
		g.replicas[index].setRequests = semaphore.NewWeighted(maxSetQueryCount)
	}
	if err := g.SetReplicaTokens(config.ReplicaTokens); err != nil {
		return nil, err
	}
	for index, baseURL := range config.Replicas {
		name := parseURL(baseURL).String()
		if slices.Contains(machineConfig.Names[:], name) {
			return nil, fmt.Errorf("replicas: URL %d repeats %s, expected %d distinct nodes", index+1, name, replicas.Count)
		}
		machineConfig.Names[index] = name
	}
	var err error
	g.faults, err = fault.Load(config.FaultFile)
	if err != nil {
		return nil, fmt.Errorf("fault-file: %w", err)
	}
	g.clock = host.New(g.faults)
	g.machine = replicas.New(machineConfig)
	g.clocks.Store(new(g.machine.GetClocks()))
	g.unableReplicas.Store(new([]int))
	g.log = eventlog.NewPerValidator(g.readClock)
	g.log.SetClusterReader(g.rebuildClusters)
	g.lists = newBulkQueue[[]duty.ValidatorStatus](g, "validator lists", maxWaitingLargeListCount)
	g.summaries = newBulkQueue[duty.Upcoming](g, "summaries", 1)
	g.explanations = newBulkQueue[duty.Explanation](g, "explanations", maxWaitingLargeExplanationCount)
	g.explainWork = explain.NewQueue(g.log)
	g.bulkWork = newBackgroundWork(func() {
		g.log.WaitForBroadcast()
		g.explainWork.YieldProcessor()
	})
	g.historyWork = newBackgroundWork(lowpriority.NewQueue(1, historyTimeSlice).YieldProcessor)
	g.logQueue, g.config.Logger = telemetry.NewLogQueue(cmp.Or(config.Logger, slog.New(slog.DiscardHandler)))
	g.telemetry = telemetry.NewGateway(g.config.Logger, g.GetStatus)
	g.lifetime, g.stop = context.WithCancel(context.Background())
	g.status.Store(new(g.machine.GetStatus(g.clock.Now())))
	return g, nil
}

func (g *Gateway) readClock() clock.Reading { return g.clocks.Load().Read(g.clock.Now()) }

// SetReplicaTokens replaces Config.ReplicaTokens for later requests.
func (g *Gateway) SetReplicaTokens(tokens []string) error {
	tokens, err := expandTokens(tokens)
	if err != nil {
		return err
	}
	for index, target := range g.replicas {
		if err := g.setToken(target, tokens[index]); err != nil {
			return fmt.Errorf("replicas: URL %d: %w", index+1, err)
		}
	}
	return nil
}

// ReloadFaults reads Config.FaultFile again. After an error the previous faults stay in effect.
func (g *Gateway) ReloadFaults() error {
	if g.faults == nil {
		return errors.New("fault-file is not set")
	}
	return g.faults.Reload()
}

// GetStatus describes the gateway and its replicas. It sends no request. The result's slices must not be modified.
func (g *Gateway) GetStatus() duty.NodeStatus {
	status := *g.status.Load()
	replicas.SetTime(&status, g.readClock())
	status.FaultInjection = g.faults != nil
	status.Subscribers = g.log.GetSubscribers()
	if status.Chain != nil {
		status.Chain = new(*status.Chain)
	}
	if g.lifetime.Err() != nil {
		status.Ready = false
		status.ReadyTypes = nil
		status.NotReadyReasons = []string{"stopped: the gateway is no longer running"}
	}
	return status
}
