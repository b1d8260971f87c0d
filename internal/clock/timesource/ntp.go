package timesource

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/beevik/ntp"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
)

const (
	// ntpPollInterval is the default minimum of ntpd and chrony.
	ntpPollInterval = 64 * time.Second
	ntpTimeout      = 2 * time.Second
	// maxPrecision bounds the resolution that a server may report for its clock.
	maxPrecision = time.Second
)

// Kiss-of-death responses that change the poll schedule (RFC 5905, section 7.4).
var (
	errRateExceeded = errors.New("the server requests a lower poll rate")
	errAccessDenied = errors.New("the server denies access and is not polled again")
)

func newNTPSource(address string) Source {
	return Source{
		name:         "ntp://" + address,
		pollInterval: ntpPollInterval,
		measure: func(ctx context.Context, hostClock *host.Clock) (clock.Measurement, error) {
			return measureNTP(ctx, hostClock, address)
		},
	}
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
		Timeout: ntpTimeout,
		Dialer:  func(_, _ string) (net.Conn, error) { return connection, nil },
		// The client's timestamps follow the monotonic clock, so a step during the exchange does not affect them.
		GetSystemTime: func() time.Time { return sample.Wall.Add(hostClock.Now().Monotonic - sample.Monotonic) },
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
	return clock.Measurement{
		Sample:   sample,
		Earliest: timestamps.ServerXmit.Add(-receivedAfter - serverError),
		Latest:   timestamps.ServerRecv.Add(-sentAfter + serverError),
		Duration: receivedAfter,
	}, nil
}

func validateResponse(response *ntp.Response) error {
	switch response.KissCode {
	case "RATE":
		return fmt.Errorf("kiss code %s: %w", response.KissCode, errRateExceeded)
	case "DENY", "RSTR":
		return fmt.Errorf("kiss code %s: %w", response.KissCode, errAccessDenied)
	}
	if response.Leap == ntp.LeapNotInSync {
		return errors.New("the server reports that it is not synchronized")
	}
	if response.Precision < 0 || response.Precision > maxPrecision {
		return fmt.Errorf("the server's precision %s is not from 0s to %s", response.Precision, maxPrecision)
	}
	return response.Validate()
}
