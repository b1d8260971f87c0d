// Package timesource parses the list of time sources and polls its NTP servers.
package timesource

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"bifrost.internal/dutyd/internal/clock"
)

const defaultNTPPort = "123"

// Source is one configured time source.
type Source struct {
	name string
	// hostname is empty for the kernel source, which is not polled: its state is part of the actor's samples.
	hostname string
	port     uint16
}

// GetName returns the canonical form of the source: "kernel" or "ntp://HOST:PORT".
func (s Source) GetName() string { return s.name }

// Parse parses values of the form "kernel" or "ntp://HOST[:PORT]". It refuses duplicates, which would vote twice.
func Parse(values []string) ([]Source, error) {
	if len(values) > clock.MaxSourceCount {
		return nil, fmt.Errorf("%d time sources exceed the limit of %d", len(values), clock.MaxSourceCount)
	}
	var sources []Source
	for _, value := range values {
		source, err := parseSource(value)
		if err != nil {
			return nil, fmt.Errorf("time source %.300q: %w", value, err)
		}
		if slices.ContainsFunc(sources, func(other Source) bool { return other.name == source.name }) {
			return nil, fmt.Errorf("time source %.300q is listed twice", source.name)
		}
		sources = append(sources, source)
	}
	return sources, nil
}

func parseSource(value string) (Source, error) {
	if value == clock.KernelSourceName {
		return Source{name: value}, nil
	}
	parsed, err := url.Parse(value)
	if err != nil || (*parsed != url.URL{Scheme: "ntp", Host: parsed.Host}) {
		return Source{}, errors.New(`expected "ntp://HOST[:PORT]" or "kernel"`)
	}
	port, err := strconv.ParseUint(cmp.Or(parsed.Port(), defaultNTPPort), 10, 16)
	if err != nil || port == 0 {
		return Source{}, fmt.Errorf("port %.20s is not from 1 to 65535", parsed.Port())
	}
	hostname, err := normalizeHostname(parsed.Hostname())
	if err != nil {
		return Source{}, err
	}
	return Source{"ntp://" + net.JoinHostPort(hostname, strconv.FormatUint(port, 10)), hostname, uint16(port)}, nil
}

func normalizeHostname(hostname string) (string, error) {
	if address, err := netip.ParseAddr(hostname); err == nil && address.Zone() == "" {
		return address.Unmap().String(), nil
	}
	name := strings.ToLower(strings.TrimRight(hostname, "."))
	if name == "" || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789.-_") != "" {
		return "", fmt.Errorf("host %.300q is not a DNS name or an IP address without a zone", hostname)
	}
	return name, nil
}
