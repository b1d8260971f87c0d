package conformance_test

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/api"
	apiv1 "github.com/attestantio/go-eth2-client/api/v1"
	eth2http "github.com/attestantio/go-eth2-client/http"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/rs/zerolog"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

const slotDuration = 12 * time.Second

// newConfig returns a chain of 64 validators whose slot 100 (epoch 3) starts in the current second.
func newConfig() beacontest.Config {
	return beacontest.Config{
		Chain: beacontest.NewChainConfig(1, time.Now().Truncate(time.Second).Add(-100*slotDuration), 64),
	}
}

// connectEth2Client serves a Gloas chain of 64 validators on a socket and connects go-eth2-client to it.
func connectEth2Client(t *testing.T) (*beacontest.Node, *eth2http.Service) {
	config := newConfig()
	config.Chain.GloasEpoch = 0
	node, err := beacontest.New(config)
	require.NoError(t, err)
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	service, err := eth2http.New(t.Context(), eth2http.WithAddress(server.URL), eth2http.WithTimeout(time.Minute),
		eth2http.WithLogLevel(zerolog.Disabled))
	require.NoError(t, err)
	return node, service.(*eth2http.Service)
}

func TestEth2ClientDecodesMetadata(t *testing.T) {
	node, client := connectEth2Client(t)
	truth := node.GetChain()
	genesis, err := client.Genesis(t.Context(), &api.GenesisOpts{})
	require.NoError(t, err)
	if !genesis.Data.GenesisTime.Equal(truth.GetConfig().GenesisTime) ||
		duty.Root(genesis.Data.GenesisValidatorsRoot) != truth.GetGenesisValidatorsRoot() {
		t.Errorf("genesis %v", genesis.Data)
	}
	spec, err := client.Spec(t.Context(), &api.SpecOpts{})
	require.NoError(t, err)
	if spec.Data["SECONDS_PER_SLOT"] != slotDuration || spec.Data["AGGREGATE_DUE_BPS_GLOAS"] != uint64(5000) {
		t.Errorf("spec %v", spec.Data)
	}
	header, err := client.BeaconBlockHeader(t.Context(), &api.BeaconBlockHeaderOpts{Block: "head"})
	require.NoError(t, err)
	block, ok := truth.FindBlock(duty.Root(header.Data.Root))
	if !ok || block.Slot != duty.Slot(header.Data.Header.Message.Slot) {
		t.Errorf("header %v", header.Data)
	}
	key := phase0.BLSPubKey(beacontest.GetPublicKey(7))
	validators, err := client.Validators(t.Context(),
		&api.ValidatorsOpts{State: "head", PubKeys: []phase0.BLSPubKey{key, {1}}})
	require.NoError(t, err)
	if len(validators.Data) != 1 || validators.Data[7].Validator.PublicKey != key ||
		validators.Data[7].Status != apiv1.ValidatorStateActiveOngoing {
		t.Errorf("validators %v", validators.Data)
	}
}

func TestEth2ClientDecodesDuties(t *testing.T) {
	node, client := connectEth2Client(t)
	indices := []phase0.ValidatorIndex{7}
	assertAssigned := func(dutyType duty.Type, metadata map[string]any, slot phase0.Slot, index phase0.ValidatorIndex) {
		t.Helper()
		root, _ := metadata["dependent_root"].(phase0.Root)
		if !node.GetChain().GetDuties(dutyType, 3, duty.Root(root)).IsAssigned(duty.Slot(slot), duty.ValidatorIndex(index)) {
			t.Errorf("validator %d has no %s duty in slot %d under root %s", index, dutyType, slot, root)
		}
	}
	attesters, err := client.AttesterDuties(t.Context(), &api.AttesterDutiesOpts{Epoch: 3, Indices: indices})
	require.NoError(t, err)
	assertAssigned(duty.Attester, attesters.Metadata, attesters.Data[0].Slot, 7)
	payloadAttesters, err := client.PTCDuties(t.Context(), &api.PTCDutiesOpts{Epoch: 3, Indices: indices})
	require.NoError(t, err)
	assertAssigned(duty.PayloadAttester, payloadAttesters.Metadata, payloadAttesters.Data[0].Slot, 7)
	proposersV1, err := client.ProposerDuties(t.Context(), &api.ProposerDutiesOpts{Epoch: 3})
	require.NoError(t, err)
	proposersV2, err := client.ProposerDutiesV2(t.Context(), &api.ProposerDutiesOpts{Epoch: 3})
	require.NoError(t, err)
	for index := range 32 {
		assertAssigned(duty.Proposer, proposersV1.Metadata, proposersV1.Data[index].Slot,
			proposersV1.Data[index].ValidatorIndex)
		assertAssigned(duty.Proposer, proposersV2.Metadata, proposersV2.Data[index].Slot,
			proposersV2.Data[index].ValidatorIndex)
	}
	members, err := client.SyncCommitteeDuties(t.Context(), &api.SyncCommitteeDutiesOpts{Epoch: 3, Indices: indices})
	require.NoError(t, err)
	expected, _ := node.GetChain().GetDuties(duty.SyncMessage, 3, duty.Root{}).GetCommittee(7)
	if uint64(members.Data[0].ValidatorSyncCommitteeIndices[0]) != uint64(expected.SyncCommitteeIndices[0]) {
		t.Errorf("sync duties %v, expected committee index %d", members.Data, expected)
	}
}

func TestEth2ClientDecodesEvents(t *testing.T) {
	node, client := connectEth2Client(t)
	events := make(chan *apiv1.Event)
	require.NoError(t, client.Events(t.Context(), &api.EventsOpts{Topics: []string{"head", "head_v2", "chain_reorg"},
		Handler: func(event *apiv1.Event) {
			select {
			case events <- event:
			case <-t.Context().Done():
			}
		}}))
	// The client does not report when it has connected, so reorgs repeat until their events arrive.
	ticks, timeout := time.Tick(100*time.Millisecond), time.After(time.Minute)
	roots := map[string]phase0.Root{}
	for len(roots) < 3 {
		select {
		case <-ticks:
			require.NoError(t, node.InjectReorg(beacontest.Reorg{Depth: 70}))
		case <-timeout:
			t.Fatalf("received only %v", roots)
		case event := <-events:
			switch data := event.Data.(type) {
			case *apiv1.HeadEvent:
				roots[event.Topic] = data.PreviousDutyDependentRoot
			case *apiv1.HeadEventV2:
				roots[event.Topic] = data.NextEpochDependentRoot
			case *apiv1.ChainReorgEvent:
				roots[event.Topic] = data.NewHeadBlock
			}
		}
	}
	for topic, expectedEpoch := range map[string]duty.Epoch{"head": 1, "head_v2": 2, "chain_reorg": 3} {
		block, ok := node.GetChain().FindBlock(duty.Root(roots[topic]))
		if !ok || node.GetChain().GetEpoch(block.Slot) != expectedEpoch {
			t.Errorf("%s: root %s is not a block of epoch %d", topic, roots[topic], expectedEpoch)
		}
	}
}
