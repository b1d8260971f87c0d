package ntpserver

import (
	"encoding/binary"
	"math"
	"time"
)

// packet is an NTP header (RFC 5905, figure 8).
type packet [48]byte

// Byte offsets of the header's fields.
const (
	flagsOffset          = 0
	stratumOffset        = 1
	precisionOffset      = 3
	rootDispersionOffset = 8
	referenceIDOffset    = 12
	referenceTimeOffset  = 16
	originTimeOffset     = 24
	receiveTimeOffset    = 32
	transmitTimeOffset   = 40
)

const (
	leapUnsynchronized = 0xc0
	versionMask        = 0x38
	modeMask           = 0x07
	modeClient         = 3
	modeServer         = 4
	// precisionMicrosecond is the exponent -20 in two's complement.
	precisionMicrosecond = 0xec
	// unixEpochSeconds is the NTP time of 1970-01-01.
	unixEpochSeconds = 2_208_988_800
)

func (p *packet) isClientRequest() bool { return p[flagsOffset]&modeMask == modeClient }

func (p *packet) putTimestamp(offset int, instant time.Time) {
	binary.BigEndian.PutUint32(p[offset:], uint32(instant.Unix()+unixEpochSeconds))
	binary.BigEndian.PutUint32(p[offset+4:], uint32(uint64(instant.Nanosecond())<<32/1e9))
}

func encodeResponse(request *packet, receiveTime, transmitTime time.Time, behavior *Behavior) (response packet) {
	response[flagsOffset] = request[flagsOffset]&versionMask | modeServer
	if behavior.Unsynchronized || behavior.KissCode != "" {
		response[flagsOffset] |= leapUnsynchronized
	}
	referenceID := behavior.KissCode
	if referenceID == "" {
		response[stratumOffset], referenceID = 1, "XSIM"
	}
	copy(response[referenceIDOffset:referenceTimeOffset], referenceID)
	response[precisionOffset] = precisionMicrosecond
	binary.BigEndian.PutUint32(response[rootDispersionOffset:],
		uint32(math.Ceil(behavior.RootDispersion.Seconds()*(1<<16))))
	copy(response[originTimeOffset:receiveTimeOffset], request[transmitTimeOffset:])
	if behavior.KissCode != "" {
		return response // RFC 5905, section 7.4, leaves the other timestamps undefined.
	}
	response.putTimestamp(referenceTimeOffset, receiveTime.Add(-time.Second))
	response.putTimestamp(receiveTimeOffset, receiveTime)
	response.putTimestamp(transmitTimeOffset, transmitTime)
	return response
}
