package eth2client

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	eth2 "github.com/attestantio/go-eth2-client"
	"github.com/attestantio/go-eth2-client/api"

	"bifrost.internal/dutyd/upstream"
)

// convertError omits the request's URL and the response's body, either of which can hold a hosted provider's key.
func convertError(err error) error {
	if response, isResponse := errors.AsType[*api.Error](err); isResponse {
		return &upstream.StatusError{StatusCode: response.StatusCode, Message: http.StatusText(response.StatusCode)}
	}
	if errors.Is(err, eth2.ErrNotSynced) {
		return &upstream.StatusError{StatusCode: http.StatusServiceUnavailable, Message: eth2.ErrNotSynced.Error()}
	}
	// The library's limit of 64 MiB has no error value. The status makes the scheduler halve the batch.
	if strings.Contains(err.Error(), "failed to read POST response\nresponse body exceeds") {
		return &upstream.StatusError{StatusCode: http.StatusRequestEntityTooLarge, Message: "the response exceeds go-eth2-client's size limit"}
	}
	if failure, hasURL := errors.AsType[*url.Error](err); hasURL {
		return failure.Err
	}
	return err
}

func newMissingError(name string) error {
	return fmt.Errorf("%w: %s is missing", upstream.ErrInvalidResponse, name)
}
