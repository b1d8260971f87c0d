//go:build linux

package main

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/test/harness"
)

const (
	// tenantCount tokens share the clusters that have a stream.
	tenantCount = 1000
	// monitorToken has no scope. queryToken has a scope that lists every cluster.
	monitorToken = "monitor"
	queryToken   = "query"
)

func getTenantToken(clusterIndex int) string { return fmt.Sprint("tenant-", clusterIndex%tenantCount) }

// enableTLS makes the instance's servers and clients use TLS and tokens.
func (i *instance) enableTLS() {
	i.Certificate = new(fatal.RequireValue(harness.GenerateCertificate("bench")))
	http.DefaultTransport.(*http.Transport).TLSClientConfig = i.newClientTLSConfig()
}

func (i *instance) newClientTLSConfig() *tls.Config {
	return &tls.Config{RootCAs: i.Certificate.NewRootCAs(), ServerName: "127.0.0.1"}
}

func (i *instance) getScheme() string {
	if i.Certificate != nil {
		return "https"
	}
	return "http"
}

// dialServer returns after the TLS handshake, if the instance has one.
func (i *instance) dialServer(address string) net.Conn {
	if i.Certificate != nil {
		return fatal.RequireValue(tls.Dial("tcp", address, i.newClientTLSConfig()))
	}
	return fatal.RequireValue(net.Dial("tcp", address))
}

// selectToken returns "" without TLS.
func (i *instance) selectToken(token string) string {
	if i.Certificate == nil {
		return ""
	}
	return token
}

// formatAuthorization returns a line of a request's header, or "" without TLS.
func (i *instance) formatAuthorization(token string) string {
	if i.Certificate == nil {
		return ""
	}
	return "Authorization: Bearer " + token + "\r\n"
}

// wrapListener adds the instance's TLS, if any.
func (i *instance) wrapListener(listener net.Listener) net.Listener {
	if i.Certificate == nil {
		return listener
	}
	pair := fatal.RequireValue(tls.X509KeyPair([]byte(i.Certificate.CertificatePEM), []byte(i.Certificate.KeyPEM)))
	return tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{pair}, DynamicRecordSizingDisabled: true})
}

// writeCredentials returns the daemon's flags for the instance's TLS and tokens, if any.
func (i *instance) writeCredentials() []string {
	if i.Certificate == nil {
		return nil
	}
	writeFile := func(name, content string) string {
		path := filepath.Join(i.Directory, name)
		fatal.ExitOnError(os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	scopes := map[string][]string{}
	for index := range i.ValidatorCount / meanClusterSize {
		scopes[queryToken] = append(scopes[queryToken], getClusterID(index))
		if index < maxClusterStreamCount {
			scopes[getTenantToken(index)] = append(scopes[getTenantToken(index)], getClusterID(index))
		}
	}
	var grants strings.Builder
	fmt.Fprintf(&grants, "- {token-file: %q, role: read}\n", writeFile(monitorToken, monitorToken))
	for token, clusterIDs := range scopes {
		fmt.Fprintf(&grants, "- {token-file: %q, role: read, clusters: [%s]}\n",
			writeFile(token, token), strings.Join(clusterIDs, ", "))
	}
	return []string{
		"--access-file", writeFile("access.yaml", grants.String()),
		"--tls-cert-file", writeFile("tls.crt", i.Certificate.CertificatePEM), "--tls-key-file",
		writeFile("tls.key", i.Certificate.KeyPEM),
	}
}
