//go:build history

package history

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// tenantAnswer is a request with a token for the cluster "large", and its response.
type tenantAnswer struct {
	Path, Body                     string
	StatusCode, ExpectedStatusCode int
}

// enableTLS gives the server a certificate and the tokens replica-1 and tenant-1, before its first start.
func (s *server) enableTLS() {
	o := s.operator
	require.NoError(o.t, certificateError)
	harness.WriteFile(o.t, o.directory, "tls.crt", certificate.CertificatePEM)
	harness.WriteFile(o.t, o.directory, "tls.key", certificate.KeyPEM)
	for _, token := range []string{operatorToken, "replica-1", "replica-2", "tenant-1", "tenant-2"} {
		harness.WriteFile(o.t, o.directory, token, token)
	}
	s.scheme = "https"
	s.arguments = append(s.arguments, "--tls-cert-file", "tls.crt", "--tls-key-file", "tls.key",
		"--auth-token-file", operatorToken, "--access-file", s.name+".yaml")
	if s.name != "gateway" {
		s.writeAccessFile("replica-1")
		return
	}
	s.writeAccessFile("tenant-1")
	harness.WriteFile(o.t, o.directory, "gateway.token", "replica-1")
	s.arguments = append(s.arguments, "--tls-ca-file", "tls.crt", "--replica-token-files", "gateway.token")
}

// writeAccessFile lists tokens, whose files have the same names. A gateway's tokens are scoped.
func (s *server) writeAccessFile(tokens ...string) {
	scope, content := "", ""
	if s.name == "gateway" {
		scope = ", clusters: [large]"
	}
	for _, token := range tokens {
		content += fmt.Sprintf("- {token-file: %s, role: read%s}\n", token, scope)
	}
	harness.WriteFile(s.operator.t, s.operator.directory, s.name+".yaml", content)
}

func (s *server) reloadTokens(tokens ...string) {
	s.writeAccessFile(tokens...)
	s.operator.runCommand("reload", "--url", s.getURL(), "--auth-token-file", operatorToken, "--tls-ca-file", "tls.crt")
}

// rotateTokensWithoutSpare replaces the tenant's and the gateway's tokens as docs/access.md and docs/replicas.md say.
// One replica is down, and each revocation comes as a duty is due.
func rotateTokensWithoutSpare(o *operator) {
	var token atomic.Value
	token.Store("tenant-1")
	getToken := func() string { return token.Load().(string) }
	tenant := &stream{Name: "tenant", FirstSlot: firstSlot, LastSlot: lastSlot, IsPrompt: true, IsScoped: true}
	o.subscribe(&o.Streams, subscriber{stream: tenant, getURL: o.getURL, getToken: getToken})
	o.clients.Go(func() { o.recordTenantAnswers(getToken) })
	// This stream must end with the slot of the revocation, so it is in no list that the checker reads.
	revoked := subscriber{stream: &stream{FirstSlot: firstSlot, LastSlot: lastSlot}, getURL: o.getURL, getToken: getToken}
	revokedEnd := make(chan struct{})
	go func() {
		defer close(revokedEnd)
		revoked.readConnection(o.t.Context(), 0)
	}()

	o.nodes[2].waitUntilDue(faultSlot, rand.N(10*time.Millisecond))
	o.nodes[2].Kill()
	o.gateway.reloadTokens("tenant-1", "tenant-2")
	token.Store("tenant-2")
	o.nodes[1].waitUntilDue(faultSlot+2, -rand.N(20*time.Millisecond))
	o.gateway.reloadTokens("tenant-2")
	select {
	case <-revokedEnd:
	case <-time.After(time.Second):
		o.t.Error("the stream of tenant-1 is open 1 s after the reload that revoked it")
	}
	o.recordTenantAnswer("/v1/status", "tenant-1", http.StatusUnauthorized)

	for _, replica := range o.nodes[:2] {
		replica.reloadTokens("replica-1", "replica-2")
	}
	harness.WriteFile(o.t, o.directory, "gateway.token", "replica-2")
	o.gateway.reloadTokens("tenant-2")
	for index, replica := range o.nodes[:2] {
		replica.waitUntilDue(recoverySlot+index, -rand.N(20*time.Millisecond))
		replica.reloadTokens("replica-2")
	}
	o.nodes[2].writeAccessFile("replica-2")
	o.nodes[2].start()
	o.requireAllVoting()
	o.nodes[0].Kill()
}

// recordTenantAnswers requests every read route of the gateway twice per slot.
func (o *operator) recordTenantAnswers(getToken func() string) {
	for slot := faultSlot; slot < lastSlot && o.t.Context().Err() == nil; slot++ {
		for _, offset := range []time.Duration{2 * time.Second, 10 * time.Second} {
			o.waitUntil(slot, offset)
			for path, statusCode := range map[string]int{
				"/v1/status":                                                 http.StatusOK,
				"/v1/validators":                                             http.StatusOK,
				"/v1/upcoming":                                               http.StatusOK,
				fmt.Sprint("/v1/duties/attester/", slot):                     http.StatusOK,
				fmt.Sprint("/v1/duties/proposer/", slot):                     http.StatusOK,
				fmt.Sprint("/v1/duties/sync_message/", slot):                 http.StatusOK,
				fmt.Sprintf("/v1/duties/attester/%d/100", slot):              http.StatusOK,
				fmt.Sprint("/v1/explain/", slot-1):                           http.StatusOK,
				fmt.Sprintf("/v1/events?from_slot=%d&to_slot=%[1]d", slot-1): http.StatusOK,
				fmt.Sprintf("/v1/duties/attester/%d/101", slot):              http.StatusForbidden,
				"/v1/validators?cluster=cluster-1":                           http.StatusForbidden,
				"/metrics":                                                   http.StatusForbidden,
			} {
				o.recordTenantAnswer(path, getToken(), statusCode)
			}
		}
	}
}

func (o *operator) recordTenantAnswer(path, token string, expectedStatusCode int) {
	statusCode, body, err := sendRequest(o.t.Context(), o.getURL()+path, token, nil)
	if err != nil {
		body = []byte(err.Error())
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.TenantAnswers = append(o.TenantAnswers, tenantAnswer{path, string(body), statusCode, expectedStatusCode})
}

var (
	validatorFieldPattern = regexp.MustCompile(
		`"(?:index|validator|validator_index|validators|proposers?)":\[?("[\d",]+")`,
	)
	numberPattern       = regexp.MustCompile(`\d+`)
	otherClusterPattern = regexp.MustCompile(`cluster-\d+`)
)

// checkTenantAnswers checks that no response names a cluster or a validator outside the scope, unless the request does.
func (c *checker) checkTenantAnswers() {
	isOutsideScope := func(text string) bool {
		validator, err := strconv.Atoi(text)
		return err != nil || validator%clusterModulus != 0
	}
	for _, answer := range c.TenantAnswers {
		c.expect(answer.StatusCode == answer.ExpectedStatusCode, "Access/status", "%s: %d %.200s",
			answer.Path, answer.StatusCode, answer.Body)
		hasLeak := otherClusterPattern.MatchString(answer.Body) && !otherClusterPattern.MatchString(answer.Path)
		for _, field := range validatorFieldPattern.FindAllStringSubmatch(answer.Body, -1) {
			hasLeak = hasLeak || slices.ContainsFunc(numberPattern.FindAllString(field[1], -1), isOutsideScope)
		}
		c.expect(!hasLeak, "Access/leak", "%s: %.200s", answer.Path, answer.Body)
	}
}
