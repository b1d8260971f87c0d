//go:build nginx

// Package nginx_test runs the dutyd binary behind a real nginx on loopback. Run it with "make test-nginx".
package nginx_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

var (
	nginxPath = flag.String("nginx", "nginx", "path of the nginx binary")
	dutydPath = flag.String("dutyd", "dutyd", "path of the dutyd binary")
)

// configFormat has the limit's parameters, the address, the directives for all routes and the upstream's URL. One
// process serves all requests, so that killing it leaves no worker.
const configFormat = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
	access_log off;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	limit_req_zone $binary_remote_addr zone=beacon:1m rate=20r/s;
	server {
		listen %[2]s;
		limit_req zone=beacon %[1]s;
		%[3]s
		location / { proxy_pass %[4]s; }
	}
}
`

func startNginx(t *testing.T, limitParameters, directives, upstreamURL string) (*harness.Process, string) {
	directory, address := t.TempDir(), harness.FindFreeAddress(t)
	configPath := harness.WriteFile(t, directory, "nginx.conf",
		fmt.Sprintf(configFormat, limitParameters, address, directives, upstreamURL))
	process := harness.StartProcess(t, exec.Command(*nginxPath, "-e", "stderr", "-p", directory, "-c", configPath))
	harness.WaitForOK(t, "http://"+address+"/eth/v1/beacon/genesis")
	return process, "http://" + address
}

func startDutyd(t *testing.T, beaconURL string) (url string) {
	directory := t.TempDir()
	directories := []string{
		"--data-dir", filepath.Join(directory, "data"), "--runtime-dir", filepath.Join(directory, "runtime"),
	}
	harness.RunCommand(t, directory, *dutydPath, append([]string{"init"}, directories...)...)
	validatorsPath := harness.WriteFile(t, directory, "validators.txt", harness.ValidatorList)
	arguments := append([]string{
		"run", "--listen", "127.0.0.1:0", "--beacon-nodes", beaconURL, "--validators", validatorsPath,
	}, directories...)
	return harness.StartProcess(t, exec.Command(*dutydPath, arguments...)).WaitForURL()
}

func TestDutiesFireBehindARateLimit(t *testing.T) {
	for name, test := range map[string]struct{ limitParameters, directives string }{
		"no burst":                         {"", ""},
		"no burst, status 429, unbuffered": {"", "limit_req_status 429; proxy_buffering off; proxy_http_version 1.1;"},
		"burst":                            {"burst=20", ""},
		"burst, nodelay":                   {"burst=20 nodelay", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := harness.NewBeaconNode(t)
			// The 404 comes from behind the limit, so it uses up the request that a fallback would need.
			nodeURL := harness.ServeHandler(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasPrefix(r.URL.Path, "/eth/v2/") ||
					(r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/validators")) {
					http.NotFound(w, r)
					return
				}
				node.ServeHTTP(w, r)
			}))
			nginx, proxyURL := startNginx(t, test.limitParameters, test.directives, nodeURL)
			url := startDutyd(t, proxyURL)
			harness.WaitForOK(t, url+"/readyz")
			assertEveryProposalFires(t, url)
			if test.limitParameters == "" {
				harness.AssertContains(t, nginx.ReadOutput(), "limiting requests")
			}
		})
	}
}

// assertEveryProposalFires follows two epochs, starting in the second slot from now.
func assertEveryProposalFires(t *testing.T, url string) {
	const slotCount = 8
	var status duty.NodeStatus
	_, body := harness.FetchURL(url + "/v1/status")
	require.NoError(t, json.Unmarshal([]byte(body), &status))
	_, stream := harness.FetchURL(fmt.Sprintf("%s/v1/events?from_slot=%d&to_slot=%d",
		url, status.Slot+2, status.Slot+1+slotCount))
	firedCount := strings.Count(stream, `"type":"proposer","status":"fired"`)
	if firedCount != slotCount || strings.Contains(stream, `"status":"missed"`) {
		t.Errorf("%d proposals fired, expected %d and no missed duty in:\n%s", firedCount, slotCount, stream)
	}
}
