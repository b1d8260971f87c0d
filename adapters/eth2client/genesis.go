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

// temporaryStatusCodes do not show that a node lacks a block.
var temporaryStatusCodes = []int{
	http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
}

// genesisPin holds the blocks that identify the chain of the service's cached genesis.
type genesisPin struct {
	mutex sync.Mutex
	// cached is compared by value, because the host's own request can fill the cache again before the chain changes.
	cached *apiv1.Genesis
	// finalizedRoot is set only if genesisRoot is zero. A node that synced from a checkpoint can lack the genesis block.
	genesisRoot, finalizedRoot duty.Root
	// disputed is what the service had cached when the node stopped serving those blocks, or nil. It is compared by address: another
	// one was fetched since, and replaces the pin.
	disputed *apiv1.Genesis
}

// blockResult is the outcome of a header request. root is zero if err is set.
type blockResult struct {
	root duty.Root
	err  error
}

// getTemporaryError returns err, unless it shows that the node does not serve the block.
func (r blockResult) getTemporaryError() error {
	status, hasStatus := errors.AsType[*upstream.StatusError](r.err)
	if hasStatus && !slices.Contains(temporaryStatusCodes, status.StatusCode) || errors.Is(r.err, upstream.ErrUnsupported) {
		return nil
	}
	return r.err
}

// GetGenesis checks the service's cached genesis against block headers, which the service does not cache.
// The scheduler calls it to learn whether the address now serves another chain.
func (c client) GetGenesis(ctx context.Context) (upstream.Genesis, error) {
	genesis, finalized, pinned := c.fetchBlocks(ctx)
	response, err := requireData(fetchCachedResponse(ctx, c, c.provider.Genesis, &api.GenesisOpts{Common: commonOptions}))
	if err != nil {
		return upstream.Genesis{}, err
	}
	if err := c.pin.checkBlocks(response.Data, genesis, finalized, pinned); err != nil {
		return upstream.Genesis{}, err
	}
	return upstream.Genesis{Time: response.Data.GenesisTime, ValidatorsRoot: duty.Root(response.Data.GenesisValidatorsRoot)}, nil
}

// fetchBlocks sends its requests concurrently. It returns no finalized block beside the genesis block, which suffices.
func (c client) fetchBlocks(ctx context.Context) (genesis, finalized, pinned blockResult) {
	fetchBlock := func(ctx context.Context, blockID string) blockResult {
		header, err := c.getHeader(ctx, blockID)
		return blockResult{header.Root, err}
	}
	var requests sync.WaitGroup
	finalizedCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	requests.Go(func() { finalized = fetchBlock(finalizedCtx, "finalized") })
	if root := c.pin.getFinalizedRoot(); !root.IsZero() {
		requests.Go(func() { pinned = fetchBlock(ctx, root.String()) })
	}
	if genesis = fetchBlock(ctx, "genesis"); genesis.err == nil {
		cancel()
	}
	if requests.Wait(); genesis.err == nil {
		finalized = blockResult{}
	}
	return genesis, finalized, pinned
}

func (p *genesisPin) getFinalizedRoot() duty.Root {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.finalizedRoot
}

// checkBlocks takes in pinned the result of the request for finalizedRoot.
func (p *genesisPin) checkBlocks(cached *apiv1.Genesis, genesis, finalized, pinned blockResult) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isComparable := !genesis.root.IsZero() && !p.genesisRoot.IsZero()
	if !isComparable && pinned.root.IsZero() {
		// A finalized block replaces a genesis block that the node has never served.
		if p.genesisRoot.IsZero() && !finalized.root.IsZero() {
			genesis.err = nil
		}
		if err := cmp.Or(genesis.getTemporaryError(), finalized.getTemporaryError(), pinned.getTemporaryError()); err != nil {
			return err
		}
	}
	var mismatch error
	switch {
	case isComparable && genesis.root != p.genesisRoot:
		mismatch = fmt.Errorf("%w: its genesis block changed from %s to %s", upstream.ErrOtherChain, p.genesisRoot, genesis.root)
	case !isComparable && pinned.root.IsZero() && !cmp.Or(p.finalizedRoot, p.genesisRoot).IsZero():
		mismatch = fmt.Errorf("the node no longer serves block %s, so its chain is unknown until go-eth2-client's cached genesis expires", cmp.Or(p.finalizedRoot, p.genesisRoot))
	}
	isPinned := p.cached != nil && p.cached.GenesisValidatorsRoot == cached.GenesisValidatorsRoot && p.cached.GenesisTime.Equal(cached.GenesisTime)
	if isPinned && mismatch != nil && (p.disputed == nil || p.disputed == cached) {
		p.disputed = cached
		return mismatch
	}
	p.cached, p.genesisRoot, p.finalizedRoot, p.disputed = cached, genesis.root, cmp.Or(finalized.root, pinned.root), nil
	return nil
}
