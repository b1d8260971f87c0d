package duty

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/go-faster/jx"
)

// Upper estimates of encoded sizes on mainnet, used to allocate a buffer once.
const (
	validatorJSONBytes  = 11
	definitionJSONBytes = 264
)

// MarshalJSON encodes the data object of the HTTP event stream.
func (e Event) MarshalJSON() ([]byte, error) { return e.AppendJSON(nil), nil }

// AppendJSON appends the data object of the HTTP event stream to buffer. It contains no newline.
func (e *Event) AppendJSON(buffer []byte) []byte {
	return e.AppendJSONSuffix(e.AppendJSONPrefix(buffer))
}

// AppendJSONPrefix appends the part of AppendJSON's output that precedes Validators.
func (e *Event) AppendJSONPrefix(buffer []byte) []byte {
	buffer = e.appendHeader(buffer)
	if len(e.UnresolvedClusterKeys) > 0 {
		buffer = appendDecimals(append(buffer, `,"unresolved_cluster_keys":[`...), e.UnresolvedClusterKeys)
	}
	if len(e.ClusterKeys) > 0 {
		buffer = appendDecimals(append(buffer, `,"cluster_keys":[`...), e.ClusterKeys)
	}
	return buffer
}

func (e *Event) appendHeader(buffer []byte) []byte {
	buffer = appendDecimal(buffer, `{"slot":"`, uint64(e.Slot))
	buffer = append(appendDecimal(buffer, `","epoch":"`, uint64(e.Epoch)), '"')
	if e.Kind.IsNotice() {
		return e.appendNoticeFields(buffer)
	}
	if !e.ID.IsZero() {
		buffer, _ = e.ID.AppendText(append(buffer, `,"id":"`...))
		buffer = append(buffer, '"')
	}
	if e.Kind != SlotEvent {
		buffer = appendString(buffer, `,"type":`, e.Type.String())
	}
	buffer = appendStatus(append(buffer, ','), e.Status, e.Reason)
	buffer = appendTime(buffer, `,"slot_start":"`, e.SlotStart)
	buffer = appendTime(buffer, `,"slot_end":"`, e.SlotEnd)
	buffer = appendTime(buffer, `,"deadline":"`, e.Deadline)
	if e.Kind == SlotEvent {
		return buffer
	}
	return e.appendDutyFields(buffer)
}

func (e *Event) isGatewayFiring() bool {
	return (e.Status == Fired || e.Status == Expired) && e.FiredAt.IsZero()
}

func (e *Event) appendDutyFields(buffer []byte) []byte {
	if e.Late || e.Verified || !e.isGatewayFiring() {
		buffer = strconv.AppendBool(append(buffer, `,"late":`...), e.Late)
		buffer = strconv.AppendBool(append(buffer, `,"verified":`...), e.Verified)
	}
	if e.Voided {
		buffer = append(buffer, `,"voided":true`...)
	}
	buffer = appendTime(buffer, `,"due_at":"`, e.DueAt)
	buffer = appendTime(buffer, `,"fired_at":"`, e.FiredAt)
	if e.SyncDuration != 0 {
		buffer = strconv.AppendInt(append(buffer, `,"sync_duration_ns":`...), int64(e.SyncDuration), 10)
	}
	buffer = appendTime(buffer, `,"clock_earliest":"`, e.ClockEarliest)
	buffer = appendTime(buffer, `,"clock_latest":"`, e.ClockLatest)
	if len(e.Validators) > 0 || !e.DependentRoot.IsZero() {
		buffer = appendDependentRoot(buffer, &e.DependentRoot)
	}
	return buffer
}

// AppendJSONSuffix appends the rest of AppendJSON's output. In a duty event it depends only on Validators and
// Definitions, so a server can encode it once for all subscribers.
func (e *Event) AppendJSONSuffix(buffer []byte) []byte {
	if e.Kind == SlotEvent || (len(e.Validators) == 0 && e.Kind.IsNotice()) {
		return append(buffer, '}')
	}
	buffer = slices.Grow(buffer, len(e.Validators)*validatorJSONBytes+len(e.Definitions)*definitionJSONBytes)
	buffer = appendDecimals(append(buffer, `,"validators":[`...), e.Validators)
	if len(e.Definitions) > 0 {
		buffer = append(buffer, `,"definitions":[`...)
		for index := range e.Definitions {
			buffer = append(e.Definitions[index].AppendJSON(buffer), ',')
		}
		buffer = closeArray(buffer)
	}
	return append(buffer, '}')
}

// UnmarshalJSON decodes what MarshalJSON encodes and ignores unknown keys. An object with a type is a duty event,
// unless it names a notice.
func (e *Event) UnmarshalJSON(data []byte) error {
	decoder := jx.DecodeBytes(data)
	if decoder.Next() == jx.Null {
		return decoder.Null()
	}
	*e = Event{Kind: SlotEvent}
	return decodeWholeObject(decoder, func(decoder *jx.Decoder, key []byte) error {
		if err := e.decodeField(decoder, key); err != nil {
			return fmt.Errorf("decode event field %.40q: %w", key, err)
		}
		return nil
	})
}

func (e *Event) decodeField(decoder *jx.Decoder, key []byte) (err error) {
	switch string(key) {
	case "id":
		err = decodeText(decoder, &e.ID)
	case "slot":
		err = decodeText(decoder, &e.Slot)
	case "epoch":
		err = decodeText(decoder, &e.Epoch)
	case "type":
		if e.Kind == SlotEvent {
			e.Kind = DutyEvent
		}
		err = decodeText(decoder, &e.Type)
	case "notice":
		*(*string)(&e.Kind), err = decoder.Str()
	case "block_root":
		err = decodeText(decoder, &e.BlockRoot)
	case "status":
		*(*string)(&e.Status), err = decoder.Str()
	case "reason":
		*(*string)(&e.Reason), err = decoder.Str()
	case "slot_start":
		err = decodeText(decoder, &e.SlotStart)
	case "slot_end":
		err = decodeText(decoder, &e.SlotEnd)
	case "deadline":
		err = decodeText(decoder, &e.Deadline)
	case "late":
		e.Late, err = decoder.Bool()
	case "verified":
		e.Verified, err = decoder.Bool()
	case "voided":
		e.Voided, err = decoder.Bool()
	case "due_at":
		err = decodeText(decoder, &e.DueAt)
	case "fired_at":
		err = decodeText(decoder, &e.FiredAt)
	case "sync_duration_ns":
		*(*int64)(&e.SyncDuration), err = decoder.Int64()
	case "clock_earliest":
		err = decodeText(decoder, &e.ClockEarliest)
	case "clock_latest":
		err = decodeText(decoder, &e.ClockLatest)
	case "dependent_root":
		err = decodeText(decoder, &e.DependentRoot)
	case "validators":
		e.Validators, err = decodeDecimals[ValidatorIndex](decoder, "validator index")
	case "cluster_keys":
		e.ClusterKeys, err = decodeDecimals[ClusterKey](decoder, "cluster key")
	case "unresolved_cluster_keys":
		e.UnresolvedClusterKeys, err = decodeDecimals[ClusterKey](decoder, "cluster key")
	case "definitions":
		e.Definitions, err = decodeDefinitions(decoder, len(e.Validators))
	default:
		err = decoder.Skip()
	}
	return err
}
