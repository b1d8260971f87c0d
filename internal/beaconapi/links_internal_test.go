package beaconapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/test/require"
)

// fixedNode has only a view.
type fixedNode struct {
	Node
	view View
}

func (n fixedNode) GetView() View { return n.view }

func newPostCall(resource string, body []byte, clusterIDs ...string) *call {
	target := route{path: "/eth/v1/" + resource, segments: strings.Split("v1/"+resource, "/")}
	return &call{
		route: target, policy: target.getPolicy(http.MethodPost), body: body, clusterIDs: clusterIDs,
		origin: newOrigin(&http.Request{Method: http.MethodPost}, target, clusterIDs, false),
	}
}

func TestNoBacklogOccupiesTheConnectionsOfAnotherUpstreamOrClass(t *testing.T) {
	var node fixedNode
	for _, url := range []string{"http://proxy.test/first", "http://proxy.test/second"} {
		client, err := beaconhttp.NewClient(url, nil, http.DefaultClient)
		require.NoError(t, err)
		node.view.Upstreams = append(node.view.Upstreams, Upstream{Client: client})
	}
	h, users := newHandler(Options{Node: node}), map[http.RoundTripper]string{}
	for _, upstream := range node.view.Upstreams {
		for _, resource := range []string{
			"beacon/states", "validator/attestation_data", "beacon/blocks", "beacon/pool", preparationResource,
			"validator/register_validator",
		} {
			transport := h.getPoolState(upstream.Client, newPostCall(resource, nil).getConnectionPool()).transport
			if other, isShared := users[transport]; isShared {
				t.Errorf("%s shares its connections with %s", resource, other)
			}
			users[transport] = resource
		}
	}
}

func TestCloneOfAnEmptyTransportReachesAnHTTP2Server(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	h := newHandler(Options{Node: fixedNode{}, Transport: &http.Transport{}})
	transport := h.getPoolState(&beaconhttp.Client{}, readPool).transport.(*http.Transport)
	defer transport.CloseIdleConnections()
	transport.TLSClientConfig.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	response, err := (&http.Client{Transport: transport}).Get(server.URL)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}

func TestLargeSettingsDisplaceOnlyThoseOfTheirOwner(t *testing.T) {
	log, body := settingLog{byteCounts: map[settingOwner]int{}}, make([]byte, maxRequestBytes)
	victim, _ := log.addSetting(newPostCall(preparationResource, []byte("[]"), "alpha"), settingTargets{}, time.Hour, nil)
	for length := range 2 * maxSettingBytes / maxRequestBytes {
		log.addSetting(newPostCall(preparationResource, body[:length], "beta"), settingTargets{}, time.Hour, nil)
	}
	if log.entries[0] != victim || log.totalBytes > maxSettingBytes {
		t.Errorf("the log has %d bytes and starts with an entry of %v", log.totalBytes, log.entries[0].owner)
	}
}

func TestConnectionsFitIntoTheFileLimit(t *testing.T) {
	const upstreamCount = 6
	var node fixedNode
	for range upstreamCount {
		node.view.Upstreams = append(node.view.Upstreams, Upstream{Client: &beaconhttp.Client{}})
	}
	pools := map[connectionPool]bool{readPool: true, dataPool: true}
	for resource := range submissionPolicies {
		pools[newPostCall(resource, nil).getConnectionPool()] = true
	}
	for fileLimit, expected := range map[uint64]int{1024: 30, 4096: 79, 1 << 20: maxLinkConnections} {
		h := newHandler(Options{Node: node})
		h.fileLimit = fileLimit
		count := h.getFeedLimit()
		for pool := range pools {
			count += h.getPoolState(node.view.Upstreams[0].Client, pool).transport.(*http.Transport).MaxConnsPerHost
		}
		if count != expected {
			t.Errorf("with %d files, an upstream can have %d connections, expected %d", fileLimit, count, expected)
		}
	}
}
