package settings

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"bifrost.internal/dutyd/internal/textfile"
)

// ReadCertificate reads a PEM certificate chain and its private key.
func ReadCertificate(certificatePath, keyPath string) (*tls.Certificate, error) {
	chain, err := textfile.Read(certificatePath, maxFileSize)
	if err != nil {
		return nil, err
	}
	key, err := textfile.Read(keyPath, maxFileSize)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", certificatePath, keyPath, err)
	}
	return &certificate, nil
}

// ReadRootCAs returns the PEM certificates in the file at path, or nil, which stands for the system's, if path is
// empty.
func ReadRootCAs(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil
	}
	content, err := textfile.Read(path, maxFileSize)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s: expected at least one PEM certificate", path)
	}
	return pool, nil
}
