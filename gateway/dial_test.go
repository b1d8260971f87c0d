package gateway_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/gateway"
	"bifrost.internal/dutyd/test/require"
)

func serveStatus(writer http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(writer, `{"replica_id":"id"}`)
}

// runUntilReplicaMatches runs a gateway whose three URLs are paths under baseURL, until its first replica matches
// condition.
func runUntilReplicaMatches(
	t *testing.T,
	baseURL string,
	roots *x509.CertPool,
	condition func(duty.ReplicaStatus) bool,
) {
	config := gateway.Config{RootCAs: roots}
	for _, name := range []string{"a", "b", "c"} { // Concurrent dials of one host name would share a lookup.
		config.Replicas = append(config.Replicas, strings.Replace(baseURL, "replica", name, 1)+"/"+name)
	}
	g, err := gateway.New(config)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	go func() {
		defer cancel()
		for ctx.Err() == nil && !condition(g.GetStatus().Replicas[0]) {
			time.Sleep(time.Millisecond)
		}
	}()
	require.NoError(t, g.Run(ctx))
	if ctx.Err() == context.DeadlineExceeded {
		t.Errorf("the replica's status is still %+v after 20 s", g.GetStatus().Replicas[0])
	}
}

func hasAnswered(status duty.ReplicaStatus) bool { return status.ID != "" }

// serveSlowLookup answers one DNS query over a stream with 127.0.0.1, or without a record unless its type is A.
func serveSlowLookup(connection net.Conn) {
	defer connection.Close()
	buffer := make([]byte, 512)
	length, err := connection.Read(buffer)
	if err != nil {
		return
	}
	const headerBytes, typeAndClassBytes = 12, 4
	query := buffer[2:length]
	response := query[:headerBytes+slices.Index(query[headerBytes:], 0)+1+typeAndClassBytes]
	copy(response[2:], "\x81\x80\x00\x01\x00\x00\x00\x00\x00\x00")
	if response[len(response)-3] == 1 {
		response[7] = 1
		response = append(response, "\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x00\x00\x04\x7f\x00\x00\x01"...)
	}
	time.Sleep(1200 * time.Millisecond)
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
}

func TestReplicaIsReachableThroughASlowNameServer(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(serveStatus))
	defer server.Close()
	defer func(original *net.Resolver) { net.DefaultResolver = original }(net.DefaultResolver)
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go serveSlowLookup(far)
		return near, nil
	}}
	runUntilReplicaMatches(t, strings.Replace(server.URL, "127.0.0.1", "replica.test.", 1), nil, hasAnswered)
	time.Sleep(1200 * time.Millisecond) // The lookups in progress end.
}

func TestReplicaWhoseCertificateExpiresIsUnreachable(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(3 * time.Second), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	server, roots := httptest.NewUnstartedServer(http.HandlerFunc(serveStatus)), x509.NewCertPool()
	roots.AddCert(certificate)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	runUntilReplicaMatches(t, server.URL, roots, func(status duty.ReplicaStatus) bool {
		return status.State == duty.ReplicaUnreachable && strings.Contains(status.Problem, "expired")
	})
}
