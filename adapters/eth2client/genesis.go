package eth2client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/attestantio/go-eth2-client/api"
	apiv1 "github.com/attestantio/go-eth2-client/api/v1"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// temporaryStatusCodes do not show that a node lacks the genesis block.
var temporaryStatusCodes = []int{
	http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
}

// genesisPin holds the root of the genesis block that the node served when the service first returned a genesis.
type genesisPin struct {
	mutex sync.Mutex
	// cached is compared by value, because the host's own request can fill the cache again before the chain changes.
	cached    *apiv1.Genesis
	blockRoot duty.Root
	// disputed is what the service had cached when the node stopped serving blockRoot, or nil. It is compared by address: another
	// one was fetched since, and replaces the pin.
	disputed *apiv1.Genesis
}

// GetGenesis checks the service's cached genesis against the genesis block's header, which the service does not cache.
// The scheduler calls it to learn whether the address now serves another chain.
func (c client) GetGenesis(ctx context.Context) (upstream.Genesis, error) {
	header, headerErr := c.getHeader(ctx, "genesis")
	response, err := fetchObject(ctx, c.provider.Genesis, &api.GenesisOpts{Common: commonOptions})
	if err != nil {
		return upstream.Genesis{}, err
	}
	if err := c.pin.checkBlock(response.Data, header.Root, headerErr); err != nil {
		return upstream.Genesis{}, err
	}
	return upstream.Genesis{Time: response.Data.GenesisTime, ValidatorsRoot: duty.Root(response.Data.GenesisValidatorsRoot)}, nil
}

func (p *genesisPin) checkBlock(cached *apiv1.Genesis, blockRoot duty.Root, requestErr error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status, hasStatus := errors.AsType[*upstream.StatusError](requestErr)
	isRefusal := hasStatus && !slices.Contains(temporaryStatusCodes, status.StatusCode) || errors.Is(requestErr, upstream.ErrUnsupported)
	if requestErr != nil && !isRefusal {
		return requestErr
	}
	isPinned := p.cached != nil && p.cached.GenesisValidatorsRoot == cached.GenesisValidatorsRoot && p.cached.GenesisTime.Equal(cached.GenesisTime)
	if isPinned && blockRoot != p.blockRoot && (p.disputed == nil || p.disputed == cached) {
		p.disputed = cached
		return cmp.Or(requestErr, fmt.Errorf("%w: its genesis block changed from %s to %s", upstream.ErrOtherChain, p.blockRoot, blockRoot))
	}
	p.cached, p.blockRoot, p.disputed = cached, blockRoot, nil
	if isRefusal {
		p.cached = nil // A node that synced from a checkpoint can lack the genesis block.
	}
	return nil
}
