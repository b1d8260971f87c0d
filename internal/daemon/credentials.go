package daemon

import (
	"cmp"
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

// readPolicy returns nil unless hasTokens is true.
func (o *AccessOptions) readPolicy() (policy access.Policy, err error) {
	if !o.hasTokens() {
		return nil, nil
	}
	grants := map[string]*access.Grant{}
	if o.AccessFile != "" {
		if grants, err = settings.ReadAccessFile(o.AccessFile); err != nil {
			return nil, fmt.Errorf("--access-file: %w", err)
		}
	}
	token, err := settings.ReadToken(o.AuthTokenFile)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.getTokenFlag(), err)
	}
	if grant := grants[token]; grant != nil && grant.CheckRoute(access.Admin, false) != nil {
		return nil, fmt.Errorf("%s has an admin token that --access-file restricts; use two tokens", o.getTokenFlag())
	}
	if token != "" {
		grants[token] = &access.Grant{Role: access.Admin}
	}
	return access.NewPolicy(grants), nil
}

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
	// publicAddress is that of a listener that needs tokens, or nil.
	publicAddress net.Addr
	// reloadMutex guards files, and keeps a reload that has read older files from finishing last.
	reloadMutex sync.Mutex
	// files is what the start or the last reload has named.
	files *AccessOptions
}

// loadFiles must be called before openListener.
func (c *credentials) loadFiles(options *AccessOptions) error {
	policy, policyErr := options.readPolicy()
	certificate, certificateErr := options.readCertificate()
	c.files = options
	c.SetPolicy(policy)
	c.SetCertificate(certificate)
	return cmp.Or(policyErr, certificateErr)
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
	if !address.IP.IsLoopback() {
		c.publicAddress = listener.Addr()
	}
	return listener, nil
}

func (c *credentials) formatURL(listener net.Listener) string {
	if c.GetCertificate() != nil {
		return "https://" + listener.Addr().String()
	}
	return "http://" + listener.Addr().String()
}

// switchFiles is reloadFiles for the paths of changed settings.
func (c *credentials) switchFiles(options *AccessOptions) error {
	c.reloadMutex.Lock()
	c.files = options
	c.reloadMutex.Unlock()
	return c.reloadFiles()
}

// reloadFiles replaces the tokens and the certificate independently, so that an error of one does not delay the other.
func (c *credentials) reloadFiles() error {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	var errs []error
	if err := c.reloadPolicy(c.files); err != nil {
		errs = append(errs, fmt.Errorf("%w; the previous tokens stay in use", err))
	}
	if err := c.reloadCertificate(c.files); err != nil {
		errs = append(errs, fmt.Errorf("%w; the previous certificate stays in use", err))
	}
	return errors.Join(errs...)
}

func (c *credentials) reloadPolicy(options *AccessOptions) error {
	policy, err := options.readPolicy()
	if err != nil {
		return err
	}
	if policy == nil && c.publicAddress != nil {
		return fmt.Errorf("neither %s nor --access-file is set, but this process listens on %s, which needs a token",
			options.getTokenFlag(), c.publicAddress)
	}
	if !reflect.DeepEqual(policy, c.GetPolicy()) {
		c.SetPolicy(policy)
		c.logger.Info("tokens replaced", "total", len(policy))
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
