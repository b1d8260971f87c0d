package beacontest

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

const (
	chunkBytes                 = 64 << 10
	withdrawabilityDelayEpochs = 256
)

// encoder writes a response of up to a million rows in chunks, without reflection.
type encoder struct {
	writer   io.Writer
	buffer   []byte
	rowCount int
	err      error
}

func (e *encoder) appendText(text string) { e.buffer = append(e.buffer, text...) }

func (e *encoder) appendUint(prefix string, value uint64) {
	e.buffer = strconv.AppendUint(append(e.buffer, prefix...), value, 10)
}

// beginRow starts an element of the response's only array.
func (e *encoder) beginRow() {
	if len(e.buffer) >= chunkBytes {
		e.flushBuffer()
	}
	if e.rowCount++; e.rowCount > 1 {
		e.appendText(",")
	}
}

func (e *encoder) flushBuffer() {
	if e.err == nil {
		_, e.err = e.writer.Write(e.buffer)
	}
	e.buffer = e.buffer[:0]
}

func newBodyDecoder(r *http.Request) *jx.Decoder {
	return jx.Decode(r.Body, int(min(uint64(r.ContentLength), chunkBytes))) // An unknown length is -1.
}

func decodeStrings(decoder *jx.Decoder, visit func([]byte) error) error {
	var text []byte
	return decoder.Arr(func(decoder *jx.Decoder) (err error) {
		if text, err = decoder.StrAppend(text[:0]); err != nil {
			return err
		}
		return visit(text)
	})
}

func (n *Node) newDutyParser(template dutyRequest) parseFunc {
	return func(r *http.Request) (int, encodeFunc, error) {
		request := template
		if r.Method == http.MethodPost {
			if err := decodeStrings(newBodyDecoder(r), func(text []byte) error {
				request.indices = append(request.indices, 0)
				return request.indices[len(request.indices)-1].UnmarshalText(text)
			}); err != nil {
				return 0, nil, fmt.Errorf("decode array of validator indices: %w", err)
			}
		}
		err := request.epoch.UnmarshalText([]byte(r.PathValue("epoch")))
		return request.countRows(n), request.encodeResponse, err
	}
}

func (r *dutyRequest) encodeResponse(e *encoder, s nodeState) error {
	root, err := s.getDependentRoot(r)
	if err != nil {
		return err
	}
	e.appendText(`{`)
	if r.endpoint != EndpointSync {
		e.appendText(`"dependent_root":"` + root.String() + `",`)
	}
	e.appendText(`"execution_optimistic":` + strconv.FormatBool(s.hasEffect(setsOptimistic)) + `,"data":[`)
	defer e.appendText(`]}`)
	return s.listDuties(r, func(row *duty.Definition) error {
		e.beginRow()
		if r.endpoint == EndpointSync && len(row.SyncCommitteeIndices) == 0 {
			e.buffer = fmt.Appendf(e.buffer, `{"pubkey":"%s","validator_index":"%d","validator_sync_committee_indices":[]}`, row.PublicKey, row.ValidatorIndex)
		} else {
			e.buffer = row.AppendJSON(e.buffer)
		}
		return e.err
	})
}

type lookupRequest struct {
	ids      []upstream.ValidatorID
	statuses []string
}

func (n *Node) parseLookup(r *http.Request) (int, encodeFunc, error) {
	var request lookupRequest
	parse := request.parseQuery
	if r.Method == http.MethodPost {
		parse = request.parseBody
	}
	err := parse(r)
	if len(request.ids) == 0 && err == nil {
		for index := range duty.ValidatorIndex(n.GetChain().config.ValidatorCount) {
			request.ids = append(request.ids, upstream.ValidatorID{Index: index})
		}
	}
	return len(request.ids), request.encodeResponse, err
}

func (l *lookupRequest) parseQuery(r *http.Request) error {
	l.statuses = getQueryList(r, "status")
	for _, id := range getQueryList(r, "id") {
		if err := l.addID([]byte(id)); err != nil {
			return err
		}
	}
	return validateQueryIDCount(len(l.ids))
}

func (l *lookupRequest) parseBody(r *http.Request) error {
	return newBodyDecoder(r).Obj(func(decoder *jx.Decoder, key string) error {
		switch isNull := decoder.Next() == jx.Null; {
		case key == "ids" && !isNull:
			return decodeStrings(decoder, l.addID)
		case key == "statuses" && !isNull:
			return decodeStrings(decoder, func(status []byte) error {
				l.statuses = append(l.statuses, string(status))
				return nil
			})
		}
		return decoder.Skip()
	})
}

func (l *lookupRequest) addID(text []byte) error {
	// The index is unknown to every chain, in case the key is zero.
	l.ids = append(l.ids, upstream.ValidatorID{Index: maxValidatorCount})
	if strings.HasPrefix(string(text), "0x") {
		return l.ids[len(l.ids)-1].PublicKey.UnmarshalText(text)
	}
	return l.ids[len(l.ids)-1].Index.UnmarshalText(text)
}

func (l *lookupRequest) encodeResponse(e *encoder, s nodeState) error {
	e.appendText(`{"execution_optimistic":` + strconv.FormatBool(s.hasEffect(setsOptimistic)) + `,"finalized":false,"data":[`)
	defer e.appendText(`]}`)
	return s.lookUpValidators(l.ids, func(row *upstream.Validator) error {
		withdrawableEpoch := min(row.ExitEpoch, duty.FarFutureEpoch-withdrawabilityDelayEpochs) + withdrawabilityDelayEpochs
		status := getValidatorStatus(row, withdrawableEpoch, s.chain.GetEpoch(s.head.Slot))
		if group, _, _ := strings.Cut(status, "_"); len(l.statuses) > 0 && !slices.Contains(l.statuses, status) && !slices.Contains(l.statuses, group) {
			return nil
		}
		e.beginRow()
		e.appendUint(`{"index":"`, uint64(row.Index))
		e.appendText(`","balance":"32000000000","status":"`)
		e.appendText(status)
		e.appendText(`","validator":{"pubkey":"0x`)
		e.buffer = hex.AppendEncode(e.buffer, row.PublicKey[:])
		e.appendText(`","withdrawal_credentials":"0x0100000000000000000000000000000000000000000000000000000000000001"`)
		e.appendUint(`,"effective_balance":"32000000000","slashed":false,"activation_eligibility_epoch":"`, uint64(s.chain.GetLifecycle(row.Index).DepositEpoch))
		e.appendUint(`","activation_epoch":"`, uint64(row.ActivationEpoch))
		e.appendUint(`","exit_epoch":"`, uint64(row.ExitEpoch))
		e.appendUint(`","withdrawable_epoch":"`, uint64(withdrawableEpoch))
		e.appendText(`"}}`)
		return e.err
	})
}

func getValidatorStatus(validator *upstream.Validator, withdrawableEpoch, epoch duty.Epoch) string {
	switch {
	case epoch < validator.ActivationEpoch:
		return "pending_queued"
	case validator.ExitEpoch == duty.FarFutureEpoch:
		return "active_ongoing"
	case epoch < validator.ExitEpoch:
		return "active_exiting"
	case epoch < withdrawableEpoch:
		return "exited_unslashed"
	}
	return "withdrawal_possible"
}
