package beacon

import (
	"cmp"
	"context"
	"iter"
	"math"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

const (
	lookupPath = "/eth/v1/beacon/states/head/validators"
	// maxQueryIDs is the Beacon API's limit for a lookup with GET.
	maxQueryIDs          = 64
	maxConcurrentLookups = 8
	// maxLookupIndex is the highest index that Teku and Nimbus accept. A higher one fails their whole response.
	maxLookupIndex = math.MaxInt32
)

// lookUpValidators sends no request without an ID, because that would return every validator of the chain.
func (c *Client) lookUpValidators(ctx context.Context, request exchange.Request, onHeaders func()) (*dutyset.Registry, error) {
	ids := filterSupportedIDs(request.Registry.GetLookupIDs(request.Recheck))
	reader := &lookupReader{builder: dutyset.NewLookupBuilder(request.Registry)}
	err := sendBatches(ctx, ids, lookupBatchBytes, func(elements []byte, idCount int) error {
		bodyParts := [][]byte{[]byte(`{"ids":[`), elements, []byte("]}")}
		return c.fetchJSON(ctx, httpCall{path: lookupPath, bodyParts: bodyParts, maxRowCount: idCount, onHeaders: onHeaders}, reader.readResponse)
	})
	if isMissingRoute(err) {
		err = c.lookUpWithQueries(ctx, ids, reader, onHeaders)
	}
	if err != nil {
		return nil, err
	}
	registry, err := reader.builder.BuildRegistry(ctx)
	if err != nil {
		return nil, c.wrapError(ctx, lookupPath, http.StatusOK, err)
	}
	return registry, nil
}

// filterSupportedIDs omits indices above maxLookupIndex, which therefore stay unknown to the chain.
func filterSupportedIDs(ids iter.Seq[duty.Validator]) iter.Seq[duty.Validator] {
	return func(yield func(duty.Validator) bool) {
		for id := range ids {
			if id.Index <= maxLookupIndex && !yield(id) {
				return
			}
		}
	}
}

// lookUpWithQueries uses GET. Its requests are concurrent, because 40,000 validators need 625.
func (c *Client) lookUpWithQueries(ctx context.Context, ids iter.Seq[duty.Validator], reader *lookupReader, onHeaders func()) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for query := range encodeQueries(ids) {
		if ctx.Err() != nil {
			return cmp.Or(group.Wait(), context.Cause(ctx))
		}
		group.Go(func() error {
			return c.fetchJSON(ctx, httpCall{path: lookupPath, query: query, maxRowCount: maxQueryIDs, onHeaders: onHeaders}, reader.readResponse)
		})
	}
	return group.Wait()
}

// encodeQueries yields URL queries of 1 to maxQueryIDs IDs. It repeats "id=", since not all servers split at commas.
func encodeQueries(ids iter.Seq[duty.Validator]) iter.Seq[string] {
	return func(yield func(string) bool) {
		var query []byte
		idCount := 0
		for id := range ids {
			query = appendID(append(query, "&id="...), id)
			if idCount++; idCount%maxQueryIDs == 0 {
				if !yield(string(query[1:])) {
					return
				}
				query = query[:0]
			}
		}
		if len(query) > 0 {
			yield(string(query[1:]))
		}
	}
}

// lookupReader collects the rows of concurrent lookup responses.
type lookupReader struct {
	mutex   sync.Mutex
	builder *dutyset.LookupBuilder
}

func (r *lookupReader) readResponse(d *decoder) error {
	var row dutyset.LookupRow
	return d.readObject([]string{"data"}, func(string) error {
		return d.readArray(func() error {
			if err := readLookupRow(d, &row); err != nil {
				return err
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			return r.builder.AddRow(row)
		})
	})
}

func readLookupRow(d *decoder, row *dutyset.LookupRow) error {
	return d.readObject([]string{"index", "validator"}, func(name string) error {
		if name == "index" {
			return d.readText(&row.Index)
		}
		return d.readObject([]string{"pubkey", "activation_epoch", "exit_epoch"}, func(name string) error {
			switch name {
			case "pubkey":
				return d.readText(&row.PublicKey)
			case "activation_epoch":
				return d.readText(&row.ActivationEpoch)
			default:
				return d.readText(&row.ExitEpoch)
			}
		})
	})
}
