package eth2client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/attestantio/go-eth2-client/api"
	apiv1 "github.com/attestantio/go-eth2-client/api/v1"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// genesisPin holds the root of the genesis block that the node served when the service first returned a genesis.
type genesisPin struct {
	mutex sync.Mutex
	// cached is compared by value, because the host's own request can fill the cache again before the chain changes.
	cached    *apiv1.Genesis
	blockRoot duty.Root
}

// GetGenesis checks the service's cached genesis against the genesis block's header, which the service does not cache.
// The scheduler calls it to learn whether the address now serves another chain.
func (c client) GetGenesis(ctx context.Context) (upstream.Genesis, error) {
	response, err := fetchObject(ctx, c.provider.Genesis, &api.GenesisOpts{Common: commonOptions})
	if err != nil {
		return upstream.Genesis{}, err
	}
	header, err := c.getHeader(ctx, "genesis")
	if err := c.pin.checkBlock(response.Data, header.Root, err); err != nil {
		return upstream.Genesis{}, err
	}
	return upstream.Genesis{Time: response.Data.GenesisTime, ValidatorsRoot: duty.Root(response.Data.GenesisValidatorsRoot)}, nil
}

func (p *genesisPin) checkBlock(cached *apiv1.Genesis, blockRoot duty.Root, requestErr error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, isRefusal := errors.AsType[*upstream.StatusError](requestErr)
	isPinned := p.cached != nil && p.cached.GenesisValidatorsRoot == cached.GenesisValidatorsRoot && p.cached.GenesisTime.Equal(cached.GenesisTime)
	switch {
	case !isPinned && requestErr == nil:
		p.cached, p.blockRoot = cached, blockRoot
	case !isPinned && (isRefusal || errors.Is(requestErr, upstream.ErrUnsupported)):
		// A node that synced from a checkpoint can lack the genesis block.
	case requestErr != nil:
		return requestErr
	case blockRoot != p.blockRoot:
		return fmt.Errorf("%w: its genesis block changed from %s to %s", upstream.ErrOtherChain, p.blockRoot, blockRoot)
	}
	return nil
}
