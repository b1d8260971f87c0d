package inclusion

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"github.com/go-faster/jx"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"bifrost.internal/dutyd/duty"
)

// chain is one reading of the chain, for the duties of slot. It sends each request once.
type chain struct {
	*Reader
	ctx  context.Context
	spec *duty.ChainSpec
	slot duty.Slot
	head header

	requests *semaphore.Weighted
	// responses maps a target to its *response.
	responses sync.Map
}

func (r *Reader) openChain(ctx context.Context, spec *duty.ChainSpec, slot duty.Slot) (c *chain, err error) {
	c = &chain{Reader: r, ctx: ctx, spec: spec, slot: slot, requests: semaphore.NewWeighted(maxRequestCount)}
	c.head, err = c.fetchHeader("head")
	return c, err
}

// response is valid once done is closed.
type response struct {
	body []byte
	err  error
	done chan struct{}
}

func (c *chain) fetchBody(target string) ([]byte, error) {
	entry, isRequested := c.responses.LoadOrStore(target, &response{done: make(chan struct{})})
	result := entry.(*response)
	if !isRequested {
		result.err = c.requests.Acquire(c.ctx, 1)
		if result.err == nil {
			result.body, result.err = c.fetch(c.ctx, target)
			c.requests.Release(1)
		}
		close(result.done)
	}
	<-result.done
	return result.body, result.err
}

// fetchMember returns the member at path of the response to target. It skips the rest of a block ten times faster than
// encoding/json would.
func (c *chain) fetchMember(target string, path ...string) (member []byte, err error) {
	if member, err = c.fetchBody(target); err != nil {
		return nil, err
	}
	for _, name := range path {
		object := member
		member = nil
		c.runTask(func() {
			err = jx.DecodeBytes(object).ObjBytes(func(decoder *jx.Decoder, key []byte) error {
				isMatch := string(key) == name
				value, err := decoder.Raw()
				if isMatch {
					member = value
				}
				return err
			})
		})
		if err != nil || member == nil {
			return nil, fmt.Errorf("the response to %s has no valid member %q", target, name)
		}
	}
	return member, nil
}

func fetchValue[T any](c *chain, target string, path ...string) (value T, err error) {
	member, err := c.fetchMember(target, path...)
	if err == nil {
		c.runTask(func() { err = json.Unmarshal(member, &value) })
	}
	return value, err
}

// fetchArray is fetchValue for an array that takes milliseconds to decode. It yields between the elements.
func fetchArray[T any](c *chain, target string, path ...string) (values []T, err error) {
	member, err := c.fetchMember(target, path...)
	if err != nil || jx.DecodeBytes(member).Next() == jx.Null { // A server can encode an empty list as null.
		return nil, err
	}
	err = jx.DecodeBytes(member).Arr(func(decoder *jx.Decoder) error {
		element, err := decoder.Raw()
		if err == nil {
			values = append(values, *new(T))
			c.runTask(func() { err = json.Unmarshal(element, &values[len(values)-1]) })
		}
		return err
	})
	return values, err
}

// mapConcurrently returns the result of convert for each input, or an error of one.
func mapConcurrently[Input, Output any](inputs []Input, convert func(Input) (Output, error)) ([]Output, error) {
	outputs := make([]Output, len(inputs))
	var group errgroup.Group
	for index, input := range inputs {
		group.Go(func() (err error) {
			outputs[index], err = convert(input)
			return err
		})
	}
	return outputs, group.Wait()
}
