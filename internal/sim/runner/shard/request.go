package shard

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
)

// OpenURL sends a GET request with header and the bearer token, and returns the body of a 200 response.
func (s *Shard) OpenURL(ctx context.Context, transport http.RoundTripper, url string, header http.Header) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	if s.AuthToken != "" {
		request.Header.Set("Authorization", "Bearer "+s.AuthToken)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	return response.Body, nil
}

// ReadURL returns the whole body that OpenURL opens.
func (s *Shard) ReadURL(ctx context.Context, transport http.RoundTripper, url string) ([]byte, error) {
	body, err := s.OpenURL(ctx, transport, url, nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}
