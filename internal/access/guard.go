package access

import (
	"crypto/tls"
	"sync/atomic"
)

// Guard holds the policy and the certificate of a process's listeners. The zero value has neither. It is safe for
// concurrent use.
type Guard struct {
	policy      atomic.Pointer[Policy]
	certificate atomic.Pointer[tls.Certificate]
	onChange    atomic.Pointer[func()]
}

// GetPolicy returns the policy in use.
func (g *Guard) GetPolicy() Policy {
	if policy := g.policy.Load(); policy != nil {
		return *policy
	}
	return nil
}

// SetPolicy replaces the policy, and returns after the function of SetChangeFunc.
func (g *Guard) SetPolicy(policy Policy) {
	g.policy.Store(&policy)
	if onChange := g.onChange.Load(); onChange != nil {
		(*onChange)()
	}
}

// SetChangeFunc names the function that applies each later policy to the open streams.
func (g *Guard) SetChangeFunc(onChange func()) { g.onChange.Store(&onChange) }

// GetCertificate returns nil if the listeners have no TLS.
func (g *Guard) GetCertificate() *tls.Certificate { return g.certificate.Load() }

// SetCertificate replaces the certificate of later handshakes. certificate must not be nil once a listener has TLS.
func (g *Guard) SetCertificate(certificate *tls.Certificate) { g.certificate.Store(certificate) }

// NewTLSConfig returns nil if there is no certificate. It offers only HTTP/1.1, because event streams take over their
// connections.
func (g *Guard) NewTLSConfig() *tls.Config {
	if g.GetCertificate() == nil {
		return nil
	}
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return g.GetCertificate(), nil },
		NextProtos:     []string{"http/1.1"},
		// A stream's event then takes one record and one system call, from its first on.
		DynamicRecordSizingDisabled: true,
	}
}
