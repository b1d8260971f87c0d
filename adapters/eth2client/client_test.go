package eth2client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	eth2http "github.com/attestantio/go-eth2-client/http"
	"github.com/rs/zerolog"

	"bifrost.internal/dutyd/adapters/eth2client"
	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

const (
	validatorCount = 64
	epoch          = 10
	secretPath     = "/secret-key"
)

// fixture is go-eth2-client, connected over a socket to a simulated Gloas chain that is in the 10th slot of epoch.
type fixture struct {
	node    *beacontest.Node
	server  *httptest.Server
	service *eth2http.Service
	ctx     context.Context
}

func newFixture(t *testing.T, slotDuration time.Duration) *fixture {
	t.Parallel()
	chain := beacontest.NewChainConfig(1, time.Now().Add(-(32*epoch+9)*slotDuration).Truncate(time.Second), validatorCount)
	chain.SlotDuration, chain.GloasEpoch = slotDuration, 0
	node, err := beacontest.New(beacontest.Config{Chain: chain})
	require.NoError(t, err)
	server := httptest.NewServer(http.StripPrefix(secretPath, node))
	t.Cleanup(server.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	service, err := eth2http.New(ctx, eth2http.WithAddress(server.URL+secretPath), eth2http.WithTimeout(time.Minute), eth2http.WithLogLevel(zerolog.Disabled))
	require.NoError(t, err)
	return &fixture{node, server, service.(*eth2http.Service), ctx}
}

// readEndpoints returns the result of each request, by endpoint.
func readEndpoints(ctx context.Context, t *testing.T, client upstream.Client) map[string][]any {
	results := map[string][]any{}
	addResult := func(name string) func(any, error) {
		return func(value any, err error) {
			require.NoError(t, err)
			results[name] = append(results[name], value)
		}
	}
	addRows := func(name string) upstream.AddDutyFunc {
		return func(row *duty.Definition) error {
			results[name] = append(results[name], string(row.AppendJSON(nil)))
			return nil
		}
	}
	indices := []duty.ValidatorIndex{1, 2, 3, 40}
	addResult("proposer v1")(client.GetProposerDutiesV1(ctx, epoch, addRows("proposer v1")))
	addResult("proposer v2")(client.GetProposerDutiesV2(ctx, epoch, addRows("proposer v2")))
	addResult("attester")(client.GetAttesterDuties(ctx, epoch, indices, addRows("attester")))
	addResult("ptc")(client.GetPTCDuties(ctx, epoch, indices, addRows("ptc")))
	addResult("sync")(nil, client.GetSyncDuties(ctx, epoch, indices, addRows("sync")))
	addResult("finality")(client.GetFinalityCheckpoints(ctx))
	genesis, err := client.GetGenesis(ctx)
	addResult("genesis")([]any{genesis.Time.Unix(), genesis.ValidatorsRoot}, err)
	header, err := client.GetHeadHeader(ctx)
	header.Date = time.Time{}
	addResult("header")(header, err)
	syncStatus, err := client.GetSyncStatus(ctx)
	syncStatus.Date = time.Time{}
	addResult("syncing")(syncStatus, err)
	validators := map[duty.ValidatorIndex]upstream.Validator{}
	ids := []upstream.ValidatorID{{Index: 3}, {PublicKey: beacontest.GetPublicKey(7)}, {PublicKey: duty.PublicKey{1}}}
	addResult("validators")(validators, client.PostValidators(ctx, ids, func(row *upstream.Validator) error {
		validators[row.Index] = *row
		return nil
	}))
	return results
}

func TestResponsesEqualThoseOfTheNode(t *testing.T) {
	f := newFixture(t, time.Hour) // The head does not move between the requests.
	actual := readEndpoints(f.ctx, t, eth2client.New(f.service))
	for name, expected := range readEndpoints(f.ctx, t, f.node.NewClient()) {
		if !reflect.DeepEqual(actual[name], expected) {
			t.Errorf("%s: %v, expected %v", name, actual[name], expected)
		}
	}
}

func TestErrorsHaveTheStatusAndNoURL(t *testing.T) {
	f := newFixture(t, time.Hour)
	client := eth2client.New(f.service)
	_, err := client.GetAttesterDuties(f.ctx, epoch+5, []duty.ValidatorIndex{1}, nil)
	if status, _ := errors.AsType[*upstream.StatusError](err); status == nil || status.StatusCode != http.StatusBadRequest {
		t.Errorf("duties beyond the lookahead: error %v, expected status 400", err)
	}
	f.server.Close()
	if _, err := client.GetHeadHeader(f.ctx); err == nil || strings.Contains(err.Error(), secretPath) {
		t.Errorf("closed server: error %v, expected one without the URL's path", err)
	}
}

func TestEventsNameTheirBlocksAndRoots(t *testing.T) {
	for _, topic := range []upstream.Topic{upstream.HeadTopic, upstream.HeadV2Topic} {
		t.Run(string(topic), func(t *testing.T) {
			f := newFixture(t, 2*time.Second)
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			openCount, hasReorged := 0, false
			err := eth2client.New(f.service).FollowEvents(ctx, []upstream.Topic{topic, upstream.ChainReorgTopic}, func() { openCount++ }, func(event upstream.Event) {
				chain := f.node.GetChain()
				block, _ := chain.FindBlock(event.Block)
				expected := upstream.Event{Topic: topic, Slot: block.Slot, Block: block.Root, PreviousRoot: chain.GetBoundaryRoot(block, epoch-1), CurrentRoot: chain.GetBoundaryRoot(block, epoch)}
				switch {
				case event.Topic == upstream.ChainReorgTopic:
					if cancel(); event.Block != block.Root || event.OldHead.IsZero() || event.Depth == 0 {
						t.Errorf("reorg event %+v, expected both heads and a depth", event)
					}
				case event != expected:
					t.Errorf("event %+v, expected %+v", event, expected)
				case !hasReorged:
					hasReorged = true
					require.NoError(t, f.node.InjectReorg(beacontest.Reorg{At: f.node.Now(), Depth: 2}))
				}
			})
			if !errors.Is(err, context.Canceled) || openCount != 1 {
				t.Errorf("error %v after %d calls of onOpen, expected cancellation after 1", err, openCount)
			}
		})
	}
}

// newScheduler adds a new store and keyCount public keys to config.
func newScheduler(t *testing.T, config scheduler.Config, keyCount duty.ValidatorIndex) *scheduler.Scheduler {
	config.DataDir, config.RuntimeDir = t.TempDir(), t.TempDir()
	for index := range keyCount {
		config.Validators = append(config.Validators, duty.Validator{PublicKey: beacontest.GetPublicKey(index)})
	}
	require.NoError(t, scheduler.InitStore(config))
	s, err := scheduler.New(config)
	require.NoError(t, err)
	return s
}

func (f *fixture) runScheduler(t *testing.T, s *scheduler.Scheduler) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		if err := s.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func TestSchedulerFiresThroughTheAdapter(t *testing.T) {
	for name, selectProviders := range map[string]func(*eth2http.Service) eth2client.Provider{
		"all providers":      func(service *eth2http.Service) eth2client.Provider { return service },
		"required providers": func(service *eth2http.Service) eth2client.Provider { return struct{ eth2client.Provider }{service} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2*time.Second)
			s := newScheduler(t, scheduler.Config{Upstreams: []scheduler.Upstream{{Name: "beacon", Client: eth2client.New(selectProviders(f.service))}}}, validatorCount)
			subscription, err := s.Subscribe(duty.SubscribeOptions{Types: []duty.Type{duty.Proposer, duty.Attester, duty.SyncMessage}})
			require.NoError(t, err)
			defer subscription.Close()
			defer f.runScheduler(t, s)()

			chain := f.node.GetChain()
			for firedTypes := map[duty.Type]bool{}; len(firedTypes) < 3; {
				event, err := subscription.Next(f.ctx)
				require.NoError(t, err)
				if event.Status != duty.Fired {
					continue
				}
				firedTypes[event.Type] = true
				duties := chain.GetDuties(event.Type, epoch, chain.GetCanonicalRoot(event.Type, epoch, f.node.Now()))
				if expected := slices.Sorted(duties.GetValidators(event.Slot)); !slices.Equal(event.Validators, expected) {
					t.Errorf("%s of slot %d: fired %v, expected %v", event.Type, event.Slot, event.Validators, expected)
				}
			}
			expected := *chain.GetSpec()
			expected.GenesisTime = expected.GenesisTime.UTC()
			if spec, _ := s.GetChainSpec(); spec != expected {
				t.Errorf("spec %+v, expected %+v", spec, expected)
			}
		})
	}
}
