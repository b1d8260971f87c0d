package httpapi

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
)

func TestOtherParametersDoNotCountAsClusters(t *testing.T) {
	for clusterCount, expected := range map[int]string{10_000: "<nil>", 10_001: "at most 10000", 20_000: "at most 10000"} {
		query := url.Values{"subscriber": {"signer"}, "from_slot": {"1"}}
		for index := range clusterCount {
			query.Add("cluster", fmt.Sprint(index))
		}
		request := &http.Request{URL: &url.URL{RawQuery: query.Encode()}}
		ctx := attachConnection(t.Context(), &connection{server: newFixture(t).server})
		_, err := parseStreamOptions(request.WithContext(ctx))
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("with %d clusters the error is %v, expected %s", clusterCount, err, expected)
		}
	}
}
