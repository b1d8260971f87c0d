package client

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestRedirectKeepsTheClustersOrFails(t *testing.T) {
	url := harness.ServeHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if target, hasPrefix := strings.CutPrefix(request.RequestURI, "/moved"); hasPrefix {
			http.Redirect(writer, request, target, http.StatusMovedPermanently)
		} else if path, hasPrefix := strings.CutPrefix(request.URL.Path, "/without-query"); hasPrefix {
			http.Redirect(writer, request, path, http.StatusFound)
		} else if request.ParseForm() == nil {
			fmt.Fprintf(writer, `[{"cluster":"%d clusters","state":"active"}]`, len(request.Form["cluster"]))
		}
	}))
	for _, test := range []struct {
		prefix       string
		clusterCount int
		expected     string
	}{
		{"/moved", 2, "2 clusters"}, {"/moved/moved", 500, "500 clusters"}, {"/without-query", 2, "changes the request's query"},
	} {
		api, err := New(url+test.prefix, Options{})
		require.NoError(t, err)
		var query ValidatorQuery
		for index := range test.clusterCount {
			query.Clusters = append(query.Clusters, fmt.Sprint("cluster-", index))
		}
		var actual string
		err = api.VisitValidators(t.Context(), query, func(status *duty.ValidatorStatus) { actual = status.Cluster })
		harness.AssertContains(t, fmt.Sprint(actual, err), test.expected)
	}
}
