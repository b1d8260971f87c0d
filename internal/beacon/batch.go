package beacon

import (
	"bytes"
	"context"
	"encoding/hex"
	"iter"
	"net/http"
	"strconv"

	"bifrost.internal/dutyd/duty"
)

const (
	// lookupBatchBytes holds 41,000 public keys. A larger batch costs memory in each concurrent attempt.
	lookupBatchBytes = 4 << 20
	// dutyBatchBytes holds 1,677,000 seven-digit indices. Lodestar refuses bodies above 20 MiB.
	dutyBatchBytes = 16 << 20
	// minBatchBytes is the size up to which status 413 is an error instead of a reason to split the batch.
	minBatchBytes = 8 << 10
	// maxElementBytes is the size of a quoted public key and its comma.
	maxElementBytes = len(`"0x",`) + 2*len(duty.PublicKey{})
)

// batchSender posts elements, the content of a JSON array of idCount validator IDs.
type batchSender func(elements []byte, idCount int) error

// sendBatches passes ids to send in as few batches as the server accepts, one after the other. No batch is empty.
func sendBatches(ctx context.Context, ids iter.Seq[duty.Validator], maxBatchBytes int, send batchSender) error {
	batchBytes := measureFirstBatch(ctx, ids, maxBatchBytes)
	splitter := batchSplitter{send: send, maxBytes: maxBatchBytes}
	var elements []byte
	for id := range ids {
		// Encoding a full batch takes tens of milliseconds.
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if elements == nil {
			// The transport can still be reading the previous buffer, so it is not reused.
			elements = make([]byte, 0, batchBytes)
		}
		if elements = appendElement(elements, id); len(elements) > maxBatchBytes-maxElementBytes {
			if err := splitter.sendElements(elements); err != nil {
				return err
			}
			elements = nil
		}
	}
	return splitter.sendElements(elements)
}

// batchSplitter halves the batch size whenever the server or a proxy answers 413.
type batchSplitter struct {
	send     batchSender
	maxBytes int
}

func (s *batchSplitter) sendElements(elements []byte) error {
	for len(elements) > 0 {
		size := bytes.LastIndexByte(elements[:min(len(elements), s.maxBytes)], ',') + 1
		switch err := s.send(elements[:size-1], bytes.Count(elements[:size], []byte(","))); {
		case err == nil:
			elements = elements[size:]
		case hasStatus(err, http.StatusRequestEntityTooLarge) && size > minBatchBytes:
			s.maxBytes = size/2 + maxElementBytes
		default:
			return err
		}
	}
	return nil
}

func measureFirstBatch(ctx context.Context, ids iter.Seq[duty.Validator], maxBatchBytes int) (byteCount int) {
	var buffer [maxElementBytes]byte
	for id := range ids {
		if byteCount += len(appendElement(buffer[:0], id)); byteCount >= maxBatchBytes || ctx.Err() != nil {
			return maxBatchBytes
		}
	}
	return byteCount
}

func appendElement(buffer []byte, id duty.Validator) []byte {
	return append(appendID(append(buffer, '"'), id), `",`...)
}

func appendID(buffer []byte, id duty.Validator) []byte {
	if id.PublicKey.IsZero() {
		return strconv.AppendUint(buffer, uint64(id.Index), 10)
	}
	return hex.AppendEncode(append(buffer, "0x"...), id.PublicKey[:])
}
