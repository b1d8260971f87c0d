//go:build helm

// Package helm_test installs deploy/helm/dutyd into a real Kubernetes API server, which validates it, and runs the
// chart's containers as plain processes. No kubelet, scheduler or controller runs.
package helm_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const (
	chartPath = "../../deploy/helm/dutyd"
	namespace = "operator"
)

// apiServer has one namespace, in which a workload that breaks the restricted Pod Security Standard gets a warning.
type apiServer struct{ directory string }

func startAPIServer(t *testing.T) apiServer {
	directory, certificate := t.TempDir(), harness.NewCertificate(t, "kube-apiserver")
	etcdURL, peerURL := "http://"+harness.FindFreeAddress(t), "http://"+harness.FindFreeAddress(t)
	harness.StartProcess(t, exec.Command("etcd", "--data-dir", filepath.Join(directory, "etcd"), "--unsafe-no-fsync",
		"--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL, "--listen-peer-urls", peerURL,
		"--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL))
	address := harness.FindFreeAddress(t)
	host, port, _ := net.SplitHostPort(address)
	certificatePath := harness.WriteFile(t, directory, "tls.crt", certificate.CertificatePEM)
	keyPath := harness.WriteFile(t, directory, "tls.key", certificate.KeyPEM)
	harness.StartProcess(t, exec.Command("kube-apiserver", "--etcd-servers", etcdURL, "--cert-dir", directory,
		"--bind-address", host, "--advertise-address", host, "--secure-port", port, "--endpoint-reconciler-type", "none",
		"--tls-cert-file", certificatePath, "--tls-private-key-file", keyPath, "--service-cluster-ip-range", "10.0.0.0/24",
		"--token-auth-file", harness.WriteFile(t, directory, "tokens.csv", "test-token,test,1,system:masters\n"),
		"--service-account-issuer", "https://"+address, "--service-account-key-file", certificatePath,
		"--service-account-signing-key-file", keyPath))
	harness.WriteFile(t, directory, "kubeconfig", fmt.Sprintf(`
clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: %q}}]
users: [{name: test, user: {token: test-token}}]
contexts: [{name: test, context: {cluster: test, user: test, namespace: %s}}]
current-context: test
`, address, certificatePath, namespace))
	harness.WaitUntil(t, "the namespace", func() bool {
		request, err := http.NewRequest(http.MethodPost, "https://"+address+"/api/v1/namespaces", strings.NewReader(
			`{"metadata": {"name": "`+namespace+`", "labels": {"pod-security.kubernetes.io/warn": "restricted"}}}`))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer test-token"}, "Content-Type": {"application/json"}}
		response, err := certificate.NewHTTPClient().Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusCreated
	})
	return apiServer{directory}
}

// runHelm fails on a warning too.
func (s apiServer) runHelm(values string, arguments ...string) (string, error) {
	command := exec.Command("helm", arguments...)
	if values != "" {
		command.Args = append(command.Args, "--values", "-")
	}
	command.Stdin = strings.NewReader(values)
	command.Env = append(os.Environ(), "KUBECONFIG="+filepath.Join(s.directory, "kubeconfig"), "HOME="+s.directory)
	output, err := command.CombinedOutput()
	if err == nil && strings.Contains(strings.ToLower(string(output)), "warning") {
		err = errors.New("a warning")
	}
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return string(output), err
}

// object has the fields of all kinds that the tests read.
type object struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct {
		Replicas    int
		ServiceName string `yaml:"serviceName"`
		// Selector is a Service's labels, or has the key matchLabels.
		Selector map[string]any
		Template struct {
			Metadata struct{ Labels, Annotations map[string]any }
			Spec     podSpec
		}
	}
}

// readObjects returns a release's objects by "KIND/NAME".
func (s apiServer) readObjects(t *testing.T, release string) map[string]object {
	manifest, err := s.runHelm("", "get", "manifest", release)
	require.NoError(t, err)
	objects := map[string]object{}
	for decoder := yaml.NewDecoder(strings.NewReader(manifest)); ; {
		var next object
		err := decoder.Decode(&next)
		if errors.Is(err, io.EOF) {
			return objects
		}
		require.NoError(t, err)
		objects[next.Kind+"/"+next.Metadata.Name] = next
	}
}
