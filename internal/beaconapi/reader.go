package beaconapi

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"bifrost.internal/dutyd/internal/inclusion"
)

// ChainFetcher reads from the winning branch, with the failover of a forwarded request. It has its own connections and
// limits, and registers no metric.
type ChainFetcher struct{ handler *handler }

// NewChainFetcher uses only Node, Logger and Transport of options.
func NewChainFetcher(options Options) ChainFetcher { return ChainFetcher{newHandler(options)} }

// CloseIdleConnections does nothing if Options.Transport is no *http.Transport.
func (f ChainFetcher) CloseIdleConnections() { f.handler.links.closeIdleConnections() }

// FetchTarget is an inclusion.FetchFunc.
func (f ChainFetcher) FetchTarget(ctx context.Context, target string) ([]byte, error) {
	parsed, err := url.Parse(target)
	if err != nil {
		return nil, err
	}
	o := &origin{}
	o.recordProgress()
	ctx, closeAccount := f.handler.memory.openAccount(ctx, o, nil)
	defer closeAccount()
	r, err := f.handler.sendWithFailover(ctx, &call{
		route: route{path: parsed.Path, query: parsed.Query()}, policy: policy{lastRank: rankOnBranch},
		method: http.MethodGet, header: http.Header{"Accept": {jsonType}}, origin: o,
	})
	switch {
	case err != nil:
		return nil, err
	case r.statusCode == http.StatusNotFound:
		return nil, inclusion.ErrNotFound
	case r.statusCode != http.StatusOK:
		return nil, inclusion.ErrRefused
	case r.rest != nil:
		return nil, fmt.Errorf("the response to %s exceeds %d MiB", target, prefetchBytes>>20)
	}
	return r.body, nil
}
