// Package harness starts simulated upstreams and processes for tests of the commands, the deployment files and
// the installation.
package harness

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/test/require"
)

// ValidatorList holds all validators of NewBeaconNode's chain, in two clusters. One of them proposes in every slot.
const ValidatorList = "0,alpha\n1,alpha\n2,beta\n3,beta\n"

// waitTimeout only ends a failing test. It is no speed target.
const waitTimeout = time.Minute

// NewBeaconNode returns an upstream of a chain with 4 validators and 4 slots of 2 s per epoch, at slot 100.
func NewBeaconNode(t testing.TB) *beacontest.Node {
	config := beacontest.NewChainConfig(1, time.Now().Add(-200*time.Second).Truncate(time.Second), 4)
	config.SlotDuration, config.SlotsPerEpoch = 2*time.Second, 4
	node, err := beacontest.New(beacontest.Config{Chain: config})
	require.NoError(t, err)
	return node
}

// ServeHandler serves handler on a loopback port until the test ends, and returns its URL.
func ServeHandler(t testing.TB, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// AssertContains checks that text contains each of expectedParts.
func AssertContains(t testing.TB, text string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			t.Errorf("expected %q in:\n%s", expected, text)
		}
	}
}

// WriteFile creates or replaces a file in directory and returns its path.
func WriteFile(t testing.TB, directory, name, content string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// ReadFile returns the content of the file at path.
func ReadFile(t testing.TB, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// FetchURL returns the status code and body of a GET request, or 0 and the error's text.
func FetchURL(url string) (statusCode int, body string) {
	response, err := (&http.Client{Timeout: waitTimeout}).Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

// WaitUntil polls condition until it holds.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s waiting for: %s", waitTimeout, description)
		}
	}
}

// WaitForOK polls url until it answers 200.
func WaitForOK(t testing.TB, url string) {
	t.Helper()
	WaitUntil(t, url, func() bool {
		statusCode, _ := FetchURL(url)
		return statusCode == http.StatusOK
	})
}
