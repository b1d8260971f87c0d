package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/settings"
	"bifrost.internal/dutyd/internal/validatorfile"
)

const (
	// defaultURLPollInterval applies because nothing sends a reload when a signer's keys change.
	defaultURLPollInterval = time.Minute
	// fetchTimeout bounds a request for the list.
	fetchTimeout = 30 * time.Second
)

// ValidatorSource says where the validator list comes from.
type ValidatorSource struct {
	// ValidatorsPath is a file, a directory or a URL.
	ValidatorsPath         string
	ValidatorsPollInterval time.Duration
	// The remaining files authenticate the requests to a URL, and are read again for each.
	ValidatorsTokenFile, ValidatorsCAFile string
	ValidatorsCertFile, ValidatorsKeyFile string
}

func (s *ValidatorSource) isURL() bool { return validatorfile.IsURL(s.ValidatorsPath) }

// getPollInterval returns zero if only a reload rereads the list.
func (s *ValidatorSource) getPollInterval() time.Duration {
	if s.isURL() {
		return cmp.Or(s.ValidatorsPollInterval, defaultURLPollInterval)
	}
	return s.ValidatorsPollInterval
}

// getName returns the source without credentials, for the log.
func (s *ValidatorSource) getName() string {
	if s.isURL() {
		return settings.RedactURLs(s.ValidatorsPath)
	}
	return s.ValidatorsPath
}

// readList ends when ctx is cancelled, unless the list is a short file.
func (s *ValidatorSource) readList(
	ctx context.Context, release string, logger *slog.Logger,
) ([]duty.Validator, validatorfile.Digest, error) {
	if !s.isURL() {
		return validatorfile.LoadWithDigest(ctx, s.ValidatorsPath, release, logger)
	}
	request, client, err := s.newRequest(ctx)
	if err != nil {
		return nil, validatorfile.Digest{}, err
	}
	response, err := client.Do(request)
	if urlErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		return nil, validatorfile.Digest{}, markTransient(fmt.Errorf("GET %s failed: %w", s.getName(), urlErr.Err))
	}
	defer response.Body.Close()
	validators, digest, err := validatorfile.ParseResponse(ctx, response, logger)
	return validators, digest, markTransient(err)
}

// readDigest returns the digest of readList, without parsing files. It is zero if the list cannot be read.
func (s *ValidatorSource) readDigest(ctx context.Context, release string) validatorfile.Digest {
	if !s.isURL() {
		return validatorfile.ComputeDigest(ctx, s.ValidatorsPath, release)
	}
	_, digest, _ := s.readList(ctx, release, slog.New(slog.DiscardHandler)) // The next readList reports the error.
	return digest
}

// newRequest returns a client that follows no redirect, because the list decides which duties fire.
func (s *ValidatorSource) newRequest(ctx context.Context) (*http.Request, *http.Client, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.ValidatorsPath, nil)
	if err != nil || request.URL.Host == "" {
		return nil, nil, errors.New("the URL is invalid, expected one such as http://HOST:9000/api/v1/eth2/publicKeys")
	}
	request.Header.Set("Accept", "application/json, text/*;q=0.5")
	token, err := settings.ReadToken(s.ValidatorsTokenFile)
	if err != nil {
		return nil, nil, fmt.Errorf("--validators-token-file: %w", err)
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	tlsConfig, err := s.readTLSConfig()
	return request, &http.Client{
		Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: tlsConfig, DisableKeepAlives: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Timeout:       fetchTimeout,
	}, err
}

func (s *ValidatorSource) readTLSConfig() (*tls.Config, error) {
	rootCAs, err := settings.ReadRootCAs(s.ValidatorsCAFile)
	if err != nil {
		return nil, fmt.Errorf("--validators-ca-file: %w", err)
	}
	if (s.ValidatorsCertFile == "") != (s.ValidatorsKeyFile == "") {
		return nil, errors.New("--validators-cert-file and --validators-key-file must be set together")
	}
	config := &tls.Config{RootCAs: rootCAs}
	if s.ValidatorsCertFile != "" {
		certificate, err := settings.ReadCertificate(s.ValidatorsCertFile, s.ValidatorsKeyFile)
		if err != nil {
			return nil, fmt.Errorf("--validators-cert-file: %w", err)
		}
		// Certificates would be withheld from a server that names other CAs, as one that pins fingerprints can.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }
	}
	return config, nil
}
