package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"reflect"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/settings"
)

// AccessOptions names the files that protect a process's listeners.
type AccessOptions struct {
	// AuthTokenFile holds one admin token.
	AuthTokenFile           string
	AccessFile              string
	TLSCertFile, TLSKeyFile string
	// AccessPollInterval is zero unless the files are reread without a reload.
	AccessPollInterval time.Duration
	// tokenFlag is the flag of AuthTokenFile, if that is not --auth-token-file.
	tokenFlag string
}

func (o *AccessOptions) getTokenFlag() string { return cmp.Or(o.tokenFlag, "--auth-token-file") }

func (o *AccessOptions) hasTokens() bool { return o.AuthTokenFile != "" || o.AccessFile != "" }

// readCertificate returns nil if TLS is off.
func (o *AccessOptions) readCertificate() (*tls.Certificate, error) {
	if (o.TLSCertFile == "") != (o.TLSKeyFile == "") {
		return nil, errors.New("--tls-cert-file and --tls-key-file must be set together")
	}
	if o.TLSCertFile == "" {
		return nil, nil
	}
	certificate, err := settings.ReadCertificate(o.TLSCertFile, o.TLSKeyFile)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert-file: %w", err)
	}
	return certificate, nil
}

// resolveAddress resolves the value of a listener's flag, and refuses a non-loopback address without tokens.
func (o *AccessOptions) resolveAddress(flagName, text string) (*net.TCPAddr, error) {
	address, err := resolveListenAddress(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	if !address.IP.IsLoopback() && !o.hasTokens() {
		return nil, fmt.Errorf("%s: %q is not a loopback address and needs %s or --access-file",
			flagName, text, o.getTokenFlag())
	}
	return address, nil
}

// credentials holds the tokens and the certificate that a process's listeners share.
type credentials struct {
	access.Guard
	logger *slog.Logger
	// pacedContext paces the parsing of the access file. It can be nil.
	pacedContext context.Context
	// reloadMutex guards files and entries, and keeps a reload that has read older files from finishing last.
	reloadMutex sync.Mutex
	// files is what the start or the last reload has named.
	files *AccessOptions
	// entries holds the tokens of the policy in use.
	entries []settings.AccessEntry
}

func (c *credentials) getContext() context.Context {
	return cmp.Or(c.pacedContext, context.Background())
}

// loadFiles must be called before openListener.
func (c *credentials) loadFiles(options *AccessOptions) error {
	tokens := options.readTokens(c.getContext())
	certificate, certificateErr := options.readCertificate()
	c.files = options
	c.entries = tokens.entries
	c.SetPolicy(newPolicy(tokens.entries))
	c.SetCertificate(certificate)
	return cmp.Or(tokens.err, certificateErr)
}

// openListener returns a listener without TLS, which its server adds.
func (c *credentials) openListener(options *AccessOptions, flagName, text string) (net.Listener, error) {
	address, err := options.resolveAddress(flagName, text)
	if err != nil {
		return nil, err
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, markTransient(err))
	}
	return listener, nil
}

func (c *credentials) formatURL(listener net.Listener) string {
	if c.GetCertificate() != nil {
		return "https://" + listener.Addr().String()
	}
	return "http://" + listener.Addr().String()
}

// switchFiles replaces the tokens and the certificate with those of the files that options names. A file that cannot be
// read keeps its previous path, so that its revocations and later polls still apply.
func (c *credentials) switchFiles(options *AccessOptions) error {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	next, tokens := *options, options.readTokens(c.getContext())
	if tokens.list.IsUnreadable {
		next.AccessFile = cmp.Or(c.files.AccessFile, next.AccessFile)
	}
	if tokens.hasInvalidAdminFile {
		next.AuthTokenFile = cmp.Or(c.files.AuthTokenFile, next.AuthTokenFile)
	}
	if next != *options {
		switchErr := tokens.err
		tokens = next.readTokens(c.getContext())
		tokens.err = switchErr
	}
	if _, err := options.readCertificate(); err != nil {
		next.TLSCertFile = c.files.TLSCertFile
		next.TLSKeyFile = c.files.TLSKeyFile
	}
	c.files = &next
	return c.replaceCredentials(tokens, options)
}

// switchFilesOfSettings is switchFiles for settings whose validation has returned settingsErr, which must not delay a
// revocation. Settings without tokens can be a half-written file, so they do not turn authentication off.
func (c *credentials) switchFilesOfSettings(options *AccessOptions, settingsErr error) error {
	if !options.hasTokens() && c.GetPolicy() != nil {
		return c.revokeAfterSettingsError(cmp.Or(settingsErr, fmt.Errorf(
			"neither %s nor --access-file is set, and only a restart turns authentication off", options.getTokenFlag())))
	}
	return cmp.Or(c.switchFiles(options), settingsErr)
}

// revokeAfterSettingsError applies the revocations of the files in use, because settingsErr hides their next paths. It
// returns the reload's error.
func (c *credentials) revokeAfterSettingsError(settingsErr error) error {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	tokens := c.files.readTokens(c.getContext())
	tokens.err = errors.Join(settingsErr, tokens.err)
	return c.replacePolicy(tokens)
}

// pollFiles applies changed tokens only if two reads agree. The first part of a file that is being written would revoke
// the other tokens, and can end inside a cluster's ID.
func (c *credentials) pollFiles() error {
	c.reloadMutex.Lock()
	first := c.files.readTokens(c.getContext())
	hasChanged := !reflect.DeepEqual(first.selectEntries(c.entries), c.entries)
	delay := min(c.files.AccessPollInterval, maxDebounceDelay)
	if !hasChanged {
		defer c.reloadMutex.Unlock()
		return c.replaceCredentials(first, c.files)
	}
	c.reloadMutex.Unlock()
	time.Sleep(cmp.Or(delay, maxDebounceDelay))
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	second := c.files.readTokens(c.getContext())
	if !reflect.DeepEqual(first.list, second.list) || !reflect.DeepEqual(first.entries, second.entries) {
		return errors.New("the tokens have changed between two reads")
	}
	return c.replaceCredentials(second, c.files)
}

// replaceCredentials replaces the tokens and the certificate independently, so that an error of one does not delay the
// other.
func (c *credentials) replaceCredentials(tokens tokenFiles, certificateFiles *AccessOptions) error {
	policyErr := c.replacePolicy(tokens)
	if err := c.reloadCertificate(certificateFiles); err != nil {
		return errors.Join(policyErr, fmt.Errorf("%w; the previous certificate stays in use", err))
	}
	return policyErr
}

func (c *credentials) replacePolicy(tokens tokenFiles) error {
	previousCount := len(c.entries)
	c.entries = tokens.selectEntries(c.entries)
	if policy := newPolicy(c.entries); !reflect.DeepEqual(policy, c.GetPolicy()) {
		c.SetPolicy(policy)
		c.logger.Info("tokens replaced", "total", len(policy))
	}
	if tokens.err != nil {
		return fmt.Errorf("%w; no access is granted, and %d of %d tokens stay in use",
			tokens.err, len(c.entries), previousCount)
	}
	return nil
}

// reloadCertificate leaves TLS on or off until a restart.
func (c *credentials) reloadCertificate(options *AccessOptions) error {
	next, err := options.readCertificate()
	current := c.GetCertificate()
	if next == nil || current == nil {
		return err
	}
	if !slices.EqualFunc(next.Certificate, current.Certificate, slices.Equal) {
		c.SetCertificate(next)
		c.logger.Info("certificate replaced", "expires_at", next.Leaf.NotAfter)
	}
	return nil
}

func (c *credentials) getExpirySeconds() float64 {
	if certificate := c.GetCertificate(); certificate != nil {
		return float64(certificate.Leaf.NotAfter.Unix())
	}
	return 0
}
