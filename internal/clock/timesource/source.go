// Package timesource polls NTP servers and the kernel's error bound for measurements of true time.
package timesource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
)

const (
	// maxSourceCount bounds the cost of a clock reading, which is quadratic in the number of sources.
	maxSourceCount = 16
	kernelName     = "kernel"
	defaultNTPPort = "123"
)

// Source is one configured time source.
type Source struct {
	name string
	// run polls the source until ctx is cancelled.
	run func(ctx context.Context, hostClock *host.Clock, deliver func(clock.Measurement))
}

// GetName returns the canonical form of the source: "kernel" or "ntp://HOST:PORT".
func (s Source) GetName() string { return s.name }

// Parse parses values of the form "kernel" or "ntp://HOST[:PORT]". It refuses duplicates, which would vote twice.
func Parse(values []string) ([]Source, error) {
	if len(values) > maxSourceCount {
		return nil, fmt.Errorf("%d time sources exceed the limit of %d", len(values), maxSourceCount)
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
	if value == kernelName {
		return newKernelSource()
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
	return newNTPSource(hostname, uint16(port)), nil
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
