// Package integration tests and measures the HTTP API through a real dutyd process with GOMAXPROCS=2.
package integration

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
	"bifrost.internal/dutyd/internal/sim/chain"
)

const (
	slotDuration = 2 * time.Second
	clusterSize  = 4
	// testTimeout turns a deadlock into a failure. It is not a latency target.
	testTimeout = time.Minute

	// binaryVariable names a dutyd binary to use, for comparing two builds. The default builds this checkout.
	binaryVariable = "INTEGRATION_DUTYD"
	// trivialAddressVariable makes the test binary the trivial HTTP server that queries are compared with.
	trivialAddressVariable = "INTEGRATION_TRIVIAL_ADDRESS"
	trivialBody            = `{"status":"ok"}`
)

func TestMain(m *testing.M) {
	if address := os.Getenv(trivialAddressVariable); address != "" {
		log.Fatal(http.ListenAndServe(address, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			_, _ = io.WriteString(writer, trivialBody+"\n")
		})))
	}
	m.Run()
}

type daemon struct {
	tb          testing.TB
	binary      string
	arguments   []string
	address     string
	genesisTime time.Time
	process     *exec.Cmd
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func waitUntil(tb testing.TB, description string, condition func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatalf("timeout after %s waiting until %s", testTimeout, description)
		}
	}
}

func waitUntilReady(tb testing.TB, address string) {
	waitUntil(tb, address+" is ready", func() bool {
		response, err := http.Get("http://" + address + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func runCommand(tb testing.TB, name string, arguments ...string) string {
	tb.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	if err != nil {
		tb.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

func startProcess(tb testing.TB, command *exec.Cmd, environment ...string) {
	command.Env = append(append(os.Environ(), "GOMAXPROCS=2"), environment...)
	requireNoError(tb, command.Start())
	tb.Cleanup(func() { killProcess(command) })
}

// killProcess ignores errors, because the process can have exited already.
func killProcess(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait()
}

func findFreeAddress(tb testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(tb, err)
	defer listener.Close()
	return listener.Addr().String()
}

// newDaemon starts a daemon that manages every validator of a simulated chain, so each slot has a proposal.
// Validator i is in cluster i/clusterSize.
func newDaemon(tb testing.TB, validatorCount int) *daemon {
	directory := tb.TempDir()
	d := &daemon{
		tb: tb, address: findFreeAddress(tb), binary: cmp.Or(os.Getenv(binaryVariable), filepath.Join(directory, "dutyd")),
		genesisTime: time.Now().Truncate(time.Second).Add(-320 * slotDuration),
	}
	if os.Getenv(binaryVariable) == "" {
		runCommand(tb, "go", "build", "-o", d.binary, "bifrost.internal/dutyd/cmd/dutyd")
	}
	config := chain.NewConfig(1, d.genesisTime, uint64(validatorCount))
	config.SlotDuration = slotDuration
	node, err := beaconnode.New(beaconnode.Config{Chain: config})
	requireNoError(tb, err)
	upstream := httptest.NewServer(node)
	tb.Cleanup(upstream.Close)

	var validators []byte
	for index := range validatorCount {
		validators = fmt.Appendf(validators, "%d,%s\n", index, getClusterID(index/clusterSize))
	}
	validatorsPath := filepath.Join(directory, "validators.csv")
	requireNoError(tb, os.WriteFile(validatorsPath, validators, 0o600))
	dataFlag, runtimeFlag := "--data-dir="+filepath.Join(directory, "data"), "--runtime-dir="+filepath.Join(directory, "runtime")
	runCommand(tb, d.binary, "init", dataFlag, runtimeFlag)
	d.arguments = []string{"run", dataFlag, runtimeFlag, "--validators", validatorsPath, "--beacon-nodes", upstream.URL, "--listen", d.address}
	d.startProcess()
	return d
}

func getClusterID(index int) string { return fmt.Sprint("cluster-", index) }

func (d *daemon) startProcess() {
	d.process = exec.Command(d.binary, d.arguments...)
	startProcess(d.tb, d.process)
	waitUntilReady(d.tb, d.address)
}

func (d *daemon) getSlot() duty.Slot { return duty.Slot(time.Since(d.genesisTime) / slotDuration) }

func (d *daemon) newClient(transport *http.Transport) *client.Client {
	apiClient, err := client.New("http://"+d.address, client.Options{HTTPClient: &http.Client{Transport: transport}})
	requireNoError(d.tb, err)
	return apiClient
}
