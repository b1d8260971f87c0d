package harness

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"net/http"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/require"
)

// Certificate is a self-signed certificate for 127.0.0.1, which is also its own CA.
type Certificate struct{ CertificatePEM, KeyPEM string }

// NewCertificate returns a certificate that is valid for a day.
func NewCertificate(t testing.TB, commonName string) Certificate {
	certificate, err := GenerateCertificate(commonName)
	require.NoError(t, err)
	return certificate
}

// GenerateCertificate is NewCertificate outside a test.
func GenerateCertificate(commonName string) (Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Certificate{}, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return Certificate{}, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return Certificate{}, err
	}
	return Certificate{
		string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})),
	}, nil
}

// NewRootCAs returns a pool that trusts only c.
func (c Certificate) NewRootCAs() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM([]byte(c.CertificatePEM))
	return pool
}

// NewHTTPClient returns a client that trusts only c.
func (c Certificate) NewHTTPClient() *http.Client {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.NewRootCAs()}}
	return &http.Client{Transport: transport, Timeout: waitTimeout}
}
