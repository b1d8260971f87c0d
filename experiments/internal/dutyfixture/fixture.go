// Package dutyfixture sets up a simulated beacon node and attester duty requests for the decode and fetch experiments.
package dutyfixture

import (
	"net/http"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/exchange"
)

// NewNode returns a node with config, on a chain of validatorCount validators whose genesis is now.
func NewNode(t testing.TB, validatorCount int, config beacontest.NodeConfig) *beacontest.Node {
	t.Helper()
	chain := beacontest.NewChainConfig(1, time.Now().Truncate(time.Second), uint64(validatorCount))
	node, err := beacontest.New(beacontest.Config{Chain: chain, NodeConfig: config})
	if err != nil {
		t.Fatal(err)
	}
	return node
}

// NewClient returns the production client.
func NewClient(t testing.TB, url string, httpClient *http.Client) *beaconhttp.Client {
	t.Helper()
	client, err := beaconhttp.NewClient(url, nil, httpClient)
	if err != nil {
		t.Fatal(err)
	}
	return client
}

// NewRequests divides the validators 0 to validatorCount-1 into batchCount requests for the attesters of epoch 0.
func NewRequests(t testing.TB, validatorCount, batchCount int) []exchange.Request {
	t.Helper()
	requests := make([]exchange.Request, batchCount)
	for batch := range requests {
		var validators []duty.Validator
		var rows []dutyset.LookupRow
		for number := batch * validatorCount / batchCount; number < (batch+1)*validatorCount/batchCount; number++ {
			index := duty.ValidatorIndex(number)
			validators = append(validators, duty.Validator{Index: index})
			rows = append(rows,
				dutyset.LookupRow{Index: index, PublicKey: beacontest.GetPublicKey(index), ExitEpoch: duty.FarFutureEpoch})
		}
		registry, err := dutyset.NewRegistry(validators)
		if err != nil {
			t.Fatal(err)
		}
		requests[batch] = exchange.Request{
			Kind: exchange.FetchDuties, Spec: &duty.ChainSpec{SlotsPerEpoch: 32},
			Registry: dutysettest.ApplyLookup(registry, rows), Endpoint: dutyset.AttesterEndpoint,
		}
	}
	return requests
}
