//go:build lodestar

package lodestar

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tmaxmax/go-sse"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const (
	feeRecipient         = "0xfefefefefefefefefefefefefefefefefefefefe"
	minimalSlotsPerEpoch = 8
	// slowDelay exceeds dutyd's hedge delay of a twelfth of a slot.
	slowDelay = longSlotDuration / 8
	// scenarioTimeout is several times what a scenario needs on an idle host.
	scenarioTimeout = 100 * longSlotDuration
	distantEpoch    = 1000
)

// A fault lasts until its effects have been seen, and each check of a duration is a lower bound. So a busy host only
// makes a scenario longer. The scenarios precede the parallel tests, whose processors they must not take.
func TestStockClientKeepsItsDutiesBesideAWorseBeaconNode(t *testing.T) {
	t.Run("hedge", runHedgeScenario)
	t.Run("envelope", runEnvelopeScenario)
	t.Run("optimistic", runOptimisticScenario)
}

// runHedgeScenario has a slow first node, and a second without peers that gets each block over a slot late.
func runHedgeScenario(t *testing.T) {
	s := startScenario(t, distantEpoch, func(before, after []duty.UpstreamStatus) bool {
		return after[1].HeadSlot < before[0].HeadSlot
	})
	s.waitForCompleteSlots(1)
	s.secondProxy.faults.Store(&proxyFaults{pattern: blockPattern, requestDelay: longSlotDuration * 3 / 2})
	s.firstProxy.faults.Store(&proxyFaults{pattern: dataPattern, requestDelay: slowDelay})
	s.waitForCompleteSlots(4)
	s.waitForAnswersOfFirstNode("/validator/blocks", "/validator/attestation_data")
}

// runEnvelopeScenario has a first node that gets each envelope late, and only if its request is not cancelled.
func runEnvelopeScenario(t *testing.T) {
	s := startScenario(t, 1, func(_, _ []duty.UpstreamStatus) bool { return false })
	connectPeers(s.ctx, t, s.first, s.second)
	s.firstProxy.faults.Store(&proxyFaults{pattern: envelopePattern, requestDelay: slowDelay})
	s.first.waitForSlot(s.ctx, t, minimalSlotsPerEpoch)
	s.waitForCompleteSlots(6)
	if count := s.firstProxy.delayedCount.Load(); count < 6 {
		t.Errorf("the first node has received %d delayed envelopes, expected at least 6", count)
	}
}

// runOptimisticScenario has a second node whose execution client is syncing, and whose events precede the first's.
func runOptimisticScenario(t *testing.T) {
	engine := &engineStub{}
	s := startScenario(t, 1, func(before, after []duty.UpstreamStatus) bool {
		return before[1].State == duty.UpstreamSyncing && after[1].State == duty.UpstreamSyncing
	}, "--execution.engineMock", "false", "--execution.urls", serveUntilCleanup(t, engine))
	connectPeers(s.ctx, t, s.first, s.second)
	s.waitForCompleteSlots(1)
	s.firstProxy.faults.Store(&proxyFaults{pattern: dataPattern, requestDelay: slowDelay, eventDelay: slowDelay})
	engine.isSyncing.Store(true)
	secondHeads, heads := s.countHeads(s.second.url), s.countHeads(s.clients[0].apiURL)
	s.waitForCount("optimistic heads of the second node", &secondHeads.optimistic, 2)
	s.waitForCompleteSlots(4)
	s.waitForAnswersOfFirstNode("/validator/blocks", "/validator/attestation_data", "/node/syncing")
	s.waitForCount("heads", &heads.verified, 4)
	if count := heads.optimistic.Load(); count > 0 {
		t.Errorf("dutyd has relayed %d optimistic heads", count)
	}
	s.firstProxy.streamGeneration.Add(1)
	s.secondProxy.streamGeneration.Add(1)
	s.waitForCount("heads after the streams have stalled", &heads.verified, heads.verified.Load()+3)
}

// scenario is two beacon nodes and two dutyd, of which the second has the gate. Each dutyd has half of the validators.
// Their validator clients run in the nodes' processes, and reach the nodes only through dutyd.
type scenario struct {
	t                       *testing.T
	ctx                     context.Context
	first, second           beaconNode
	firstProxy, secondProxy *faultProxy
	clients                 [2]*clientProxy
}

// upstreamComparison reports whether the second node is worse than the first throughout a request. Its arguments are
// dutyd's status of both before and after the request.
type upstreamComparison func(before, after []duty.UpstreamStatus) bool

func startScenario(
	t *testing.T,
	gloasEpoch int,
	isSecondWorse upstreamComparison,
	secondArguments ...string,
) *scenario {
	t.Parallel()
	ctx, _, cancel := newRunContexts(t, scenarioTimeout/slotDuration/2)
	s := &scenario{t: t, ctx: ctx}
	chain := chainConfig{computeGenesisTime(2 * genesisDelay), longSlotDuration, gloasEpoch, "minimal"}
	const clientSize = validatorCount / 2
	startNode := func(index int, arguments ...string) beaconNode {
		client := &clientProxy{scenario: s, isSecondWorse: isSecondWorse, apiURL: "http://" + harness.FindFreeAddress(t)}
		s.clients[index] = client
		return chain.startNode(t, cancel, append(arguments, "--server", serveUntilCleanup(t, client),
			"--startValidators", fmt.Sprintf("%d..%d", index*clientSize, (index+1)*clientSize-1),
			"--suggestedFeeRecipient", feeRecipient, "--payloadLocal=false", "--sync.slotImportTolerance", "1000")...)
	}
	s.first, s.second = startNode(0), startNode(1, secondArguments...)
	s.firstProxy, s.secondProxy = startFaultProxy(t, "first", s.first.url), startFaultProxy(t, "second", s.second.url)
	for index, client := range s.clients {
		var list strings.Builder
		for offset := range clientSize {
			fmt.Fprintln(&list, index*clientSize+offset)
		}
		client.daemonURL = startDaemon(t, t.TempDir(), cancel, "--beacon-nodes", s.firstProxy.url+","+s.secondProxy.url,
			"--beacon-api-listen", strings.TrimPrefix(client.apiURL, "http://"), fmt.Sprint("--beacon-api-gate=", index == 1),
			"--max-drift", "100ms", "--validators", harness.WriteFile(t, t.TempDir(), "validators.txt", list.String()))
		client.api = newReverseProxy(t, client.apiURL)
	}
	// A node without peers never gets a block that was published before dutyd knew it.
	for _, client := range s.clients {
		waitUntil(ctx, t, func() error {
			if upstreams := client.fetchUpstreams(); upstreams[0].DependentRoot.IsZero() || upstreams[1].DependentRoot.IsZero() {
				return fmt.Errorf("dutyd has the upstreams %+v, expected a dependent root of each", upstreams)
			}
			return nil
		})
	}
	for _, client := range s.clients {
		client.isServing.Store(true)
	}
	t.Cleanup(func() { // It precedes the end of the processes, which cancels their requests.
		if count := s.firstProxy.droppedCount.Load() + s.secondProxy.droppedCount.Load(); count > 0 {
			t.Errorf("dutyd has cancelled %d publications", count)
		}
		for index, client := range s.clients {
			if violation := client.violation.Load(); violation != nil {
				t.Errorf("client %d: %s", index, *violation)
			}
		}
	})
	return s
}

// clientProxy is between a validator client and its dutyd. It checks which node supplies the data to sign.
type clientProxy struct {
	scenario          *scenario
	isSecondWorse     upstreamComparison
	apiURL, daemonURL string
	api               http.Handler
	// isServing is set after the fields above and those of scenario.
	isServing atomic.Bool
	// answeredRoutes has each match of dataPattern that the first node has answered beside a worse second.
	answeredRoutes sync.Map
	violation      atomic.Pointer[string]
}

func (p *clientProxy) fetchUpstreams() []duty.UpstreamStatus {
	var status duty.NodeStatus
	if fetchJSON(p.scenario.ctx, p.daemonURL+"/v1/status", nil, &status) != nil || len(status.Upstreams) != 2 {
		return make([]duty.UpstreamStatus, 2)
	}
	return status.Upstreams
}

func (p *clientProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s, route := p.scenario, dataPattern.FindString(request.URL.Path)
	if !p.isServing.Load() {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	} else if route == "" {
		p.api.ServeHTTP(writer, request)
		return
	}
	before, failedCount, startTime := p.fetchUpstreams(), s.firstProxy.failedCount.Load(), time.Now()
	p.api.ServeHTTP(writer, request)
	duration, slotOffset := time.Since(startTime), time.Since(s.first.genesisTime)%longSlotDuration
	after := p.fetchUpstreams()
	isHealthy := func(u duty.UpstreamStatus) bool { return u.State == duty.UpstreamVoting && u.OnWinningBranch }
	if !isHealthy(before[0]) || !isHealthy(after[0]) || !p.isSecondWorse(before, after) {
		return
	}
	// dutyd waits a quarter of a slot for a better node, unless that fails or the gate's deadline is near.
	canWait := duration < longSlotDuration/4 && slotOffset > duration && slotOffset < longSlotDuration*3/4
	switch upstream := writer.Header().Get(upstreamHeader); {
	case upstream == "first":
		p.answeredRoutes.Store(route, true)
	case upstream == "second" && canWait && s.firstProxy.failedCount.Load() == failedCount:
		p.violation.Store(new(fmt.Sprintf("the worse node has answered %s after %s", request.URL.Path, duration)))
	}
}

func (s *scenario) waitForAnswersOfFirstNode(routes ...string) {
	s.t.Helper()
	for index, client := range s.clients {
		for _, route := range routes {
			waitUntil(s.ctx, s.t, func() error {
				if _, isAnswered := client.answeredRoutes.Load(route); !isAnswered {
					return fmt.Errorf("the first node has not answered %s of client %d beside a worse second", route, index)
				}
				return nil
			})
		}
	}
}

// waitForCompleteSlots returns once count consecutive slots after the present one have all their duties on the chain.
func (s *scenario) waitForCompleteSlots(count int) {
	s.t.Helper()
	completeCount := 0
	for slot := s.first.getCurrentSlot() + 1; completeCount < count; slot++ {
		s.first.waitForSlot(s.ctx, s.t, slot+2)
		completeCount++
		if err := s.checkSlot(slot); err != nil {
			s.t.Logf("slot %d is incomplete: %.200v", slot, err)
			completeCount = 0
		}
	}
}

// checkSlot requires a block, a payload that pays feeRecipient, and all attestations for that block in the next one.
func (s *scenario) checkSlot(slot int) error {
	type payload struct {
		FeeRecipient string `json:"fee_recipient"`
	}
	var block, next struct {
		Data struct {
			Message struct {
				ParentRoot string `json:"parent_root"`
				Payload    payload
				Body       struct {
					Payload      payload `json:"execution_payload"`
					Attestations []struct {
						Bits string `json:"aggregation_bits"`
						Data struct {
							Slot int    `json:"slot,string"`
							Root string `json:"beacon_block_root"`
						}
					}
				}
			}
		}
	}
	const blocksPath = "/eth/v2/beacon/blocks/"
	err := errors.Join(fetchJSON(s.ctx, fmt.Sprint(s.first.url, blocksPath, slot), nil, &block),
		fetchJSON(s.ctx, fmt.Sprint(s.first.url, blocksPath, slot+1), nil, &next))
	root, paid := next.Data.Message.ParentRoot, &block.Data.Message.Body.Payload
	if err == nil && slot >= s.first.gloasEpoch*minimalSlotsPerEpoch {
		err = fetchJSON(s.ctx, s.first.url+"/eth/v1/beacon/execution_payload_envelopes/"+root, nil, &block)
		paid = &block.Data.Message.Payload
	}
	if err != nil {
		return err
	} else if !strings.EqualFold(paid.FeeRecipient, feeRecipient) {
		s.t.Errorf("the block of slot %d pays %q, expected %s", slot, paid.FeeRecipient, feeRecipient)
	}
	const fullBits = "0xff01" // A slot has eight attesters, and one bit marks the end.
	for _, attestation := range next.Data.Message.Body.Attestations {
		if attestation.Bits == fullBits && attestation.Data.Slot == slot && attestation.Data.Root == root {
			return nil
		}
	}
	return fmt.Errorf("the next block has the attestations %+v", next.Data.Message.Body.Attestations)
}

type headCounts struct{ verified, optimistic atomic.Int64 }

// countHeads reads a stream until the end of the test.
func (s *scenario) countHeads(apiURL string) *headCounts {
	body, err := openResponse(s.ctx, apiURL+"/eth/v1/events?topics=head", nil)
	require.NoError(s.t, err)
	counts := &headCounts{}
	go func() {
		defer body.Close()
		for event, err := range sse.Read(body, nil) {
			if strings.Contains(event.Data, `"execution_optimistic":true`) {
				counts.optimistic.Add(1)
			} else if err == nil {
				counts.verified.Add(1)
			}
		}
	}()
	return counts
}

func (s *scenario) waitForCount(description string, count *atomic.Int64, minCount int64) {
	s.t.Helper()
	waitUntil(s.ctx, s.t, func() error {
		if count.Load() < minCount {
			return fmt.Errorf("the count of %s is %d, expected %d", description, count.Load(), minCount)
		}
		return nil
	})
}
