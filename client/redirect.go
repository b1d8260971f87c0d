package client

import (
	"errors"
	"fmt"
	"net/http"
)

// maxRedirectCount is the default of net/http.
const maxRedirectCount = 10

// preserveRedirectedRequests returns base with redirects that keep a request's parameters. A request without its
// clusters would return the duties of all.
func preserveRedirectedRequests(base *http.Client) *http.Client {
	preserving := *base
	preserving.CheckRedirect = func(next *http.Request, earlier []*http.Request) (err error) {
		first := earlier[0]
		if next.URL.Query().Encode() != first.URL.Query().Encode() {
			return errors.New("the redirect changes the request's query, expected only another scheme, host or path")
		}
		// After status 301, 302 or 303, net/http replaces a POST with a GET without the body.
		next.Method = first.Method
		if first.GetBody != nil && next.Body == nil {
			next.GetBody = first.GetBody
			next.ContentLength = first.ContentLength
			next.Header.Set("Content-Type", first.Header.Get("Content-Type"))
			next.Body, err = first.GetBody()
		}
		switch {
		case err != nil:
			return err
		case base.CheckRedirect != nil:
			return base.CheckRedirect(next, earlier)
		case len(earlier) >= maxRedirectCount:
			return fmt.Errorf("stopped after %d redirects", maxRedirectCount)
		}
		return nil
	}
	return &preserving
}
