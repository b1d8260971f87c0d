package timesource

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/beevik/ntp"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
)

const (
	ntpTimeout = 2 * time.Second
	// maxPrecision bounds the resolution that a server may report for its clock.
	maxPrecision = time.Second
)

// Kiss-of-death responses that change the poll schedule (RFC 5905, section 7.4).
var (
	errRateExceeded = errors.New("the server requests a lower poll rate")
	errAccessDenied = errors.New("the server denies access and is not polled again")
)

// errNoServer means that the poll sent no request.
var errNoServer = errors.New("no server to poll")

// ntpClient polls one name. It keeps to one of the name's addresses until that fails.
type ntpClient struct {
	hostname string
	port     uint16
	// address is the server that answered the last poll, or invalid.
	address netip.Addr
	// failed is the server of the last failed poll. Another is preferred.
	failed netip.Addr
	// denied holds the servers that have sent DENY or RSTR.
	denied []netip.Addr
}

func (c *ntpClient) measure(ctx context.Context, hostClock *host.Clock) (measurement clock.Measurement, err error) {
	if !c.address.IsValid() {
		c.address, err = c.selectAddress(ctx)
		if err != nil {
			return clock.Measurement{}, fmt.Errorf("%w: %w", errNoServer, err)
		}
	}
	if measurement, err = measureNTP(ctx, hostClock, netip.AddrPortFrom(c.address, c.port).String()); err != nil {
		c.failed, c.address = c.address, netip.Addr{}
	}
	if errors.Is(err, errAccessDenied) {
		c.denied = append(c.denied, c.failed)
	}
	return measurement, err
}

// selectAddress resolves the name, and returns the first address after the failed one that has not denied access.
func (c *ntpClient) selectAddress(ctx context.Context) (netip.Addr, error) {
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", c.hostname)
	if err != nil {
		return netip.Addr{}, err
	}
	first := 1 + slices.IndexFunc(addresses, func(address netip.Addr) bool { return address.Unmap() == c.failed })
	for _, address := range slices.Concat(addresses[first:], addresses[:first]) {
		if !slices.Contains(c.denied, address.Unmap()) {
			return address.Unmap(), nil
		}
	}
	return netip.Addr{}, fmt.Errorf("each address of %s has denied access by the kiss code DENY or RSTR", c.hostname)
}

// measureNTP performs one exchange. Its bounds hold for any split of the round trip between the two directions.
func measureNTP(ctx context.Context, hostClock *host.Clock, address string) (clock.Measurement, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return clock.Measurement{}, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()

	sample := hostClock.Now()
	response, err := ntp.QueryWithOptions(address, ntp.QueryOptions{
		Timeout:    ntpTimeout,
		Extensions: []ntp.Extension{new(kissFilter)},
		Dialer:     func(_, _ string) (net.Conn, error) { return connection, nil },
		// The client's timestamps follow the counter, so a step or a slew during the exchange does not affect them.
		GetSystemTime: func() time.Time { return sample.Wall.Add(hostClock.Now().Counter.Sub(sample.Counter)) },
	})
	if err == nil {
		err = validateResponse(response)
	}
	if err != nil {
		return clock.Measurement{}, err
	}
	timestamps := response.Timestamps
	sentAfter, receivedAfter := timestamps.ClientXmit.Sub(sample.Wall), timestamps.ClientRecv.Sub(sample.Wall)
	serverError := response.RootDelay/2 + response.RootDispersion + response.Precision
	measurement := clock.Measurement{
		Sample:   sample,
		Earliest: timestamps.ServerXmit.Add(-receivedAfter - serverError),
		Latest:   timestamps.ServerRecv.Add(-sentAfter + serverError),
		Duration: receivedAfter,
	}
	if width := measurement.Latest.Sub(measurement.Earliest); width < 0 {
		return clock.Measurement{}, fmt.Errorf("the timestamps imply a negative round trip of %s", width)
	}
	return measurement, nil
}

func validateResponse(response *ntp.Response) error {
	if response.Leap == ntp.LeapNotInSync {
		return errors.New("the server reports that it is not synchronized")
	}
	if response.Precision < 0 || response.Precision > maxPrecision {
		return fmt.Errorf("the server's precision %s is not from 0s to %s", response.Precision, maxPrecision)
	}
	return response.Validate()
}
