package timesource

import (
	"bytes"
	"fmt"
)

// Offsets in an NTP packet (RFC 5905, figure 8).
const (
	stratumOffset       = 1
	referenceIDOffset   = 12
	referenceTimeOffset = 16
	originTimeOffset    = 24
	receiveTimeOffset   = 32
	transmitTimeOffset  = 40
	headerSize          = 48
)

// kissFilter is an ntp.Extension that returns the kiss codes which change the poll schedule as errors. The library
// rejects a zero transmit timestamp before it reads the code, but a kiss-of-death packet need not have one (RFC 5905,
// section 7.4).
type kissFilter struct{ transmitTime []byte }

// ProcessQuery keeps the request's transmit timestamp, which a genuine response repeats.
func (f *kissFilter) ProcessQuery(request *bytes.Buffer) error {
	f.transmitTime = bytes.Clone(request.Bytes()[transmitTimeOffset:headerSize])
	return nil
}

// ProcessResponse leaves each other packet to the library's validation.
func (f *kissFilter) ProcessResponse(response []byte) error {
	if len(response) < headerSize || response[stratumOffset] != 0 ||
		!bytes.Equal(response[originTimeOffset:receiveTimeOffset], f.transmitTime) {
		return nil
	}
	switch code := string(response[referenceIDOffset:referenceTimeOffset]); code {
	case "RATE":
		return fmt.Errorf("kiss code %s: %w", code, errRateExceeded)
	case "DENY", "RSTR":
		return fmt.Errorf("kiss code %s: %w", code, errAccessDenied)
	}
	return nil
}
