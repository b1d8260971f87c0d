package placement

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// Address is a host and a port. A shard's address has its base port, from which its other ports count up.
type Address struct {
	Host string
	Port int
}

// ParseAddress parses HOST:PORT.
func ParseAddress(text string) (Address, error) {
	host, portText, splitErr := net.SplitHostPort(text)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || host == "" || strings.Contains(host, "/") || port == 0 {
		return Address{}, fmt.Errorf("shard address is %q, expected HOST:PORT with a port from 1 to 65535", text)
	}
	return Address{Host: host, Port: int(port)}, nil
}

func (a Address) String() string { return net.JoinHostPort(a.Host, strconv.Itoa(a.Port)) }

// GetURL returns the base URL of an HTTP server at the address.
func (a Address) GetURL() string { return "http://" + a.String() }

// IsLoopback reports whether only this machine can reach the address.
func (a Address) IsLoopback() bool {
	ip, err := netip.ParseAddr(a.Host)
	return a.Host == "localhost" || err == nil && ip.IsLoopback()
}

// GetListenAddress returns the address to bind. A host name binds every interface,
// because a machine often resolves its own name to a loopback address.
func (a Address) GetListenAddress() string {
	if _, err := netip.ParseAddr(a.Host); err != nil && !a.IsLoopback() {
		a.Host = "0.0.0.0"
	}
	return a.String()
}
