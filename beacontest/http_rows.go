package beacontest

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"fmt"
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
	*bufio.Writer
	separator string
}

// beginRow returns a buffer for writeRow that starts an element of the response's only array.
func (e *encoder) beginRow() []byte { return append(e.AvailableBuffer(), e.separator...) }

func (e *encoder) writeRow(row []byte) error {
	_, err := e.Write(row)
	e.separator = ","
	return err
}

func appendUint(buffer []byte, prefix string, value uint64) []byte {
	return strconv.AppendUint(append(buffer, prefix...), value, 10)
}

// newBodyDecoder uses jx, because with encoding/json a request for 40,000 validators takes twice as long.
func newBodyDecoder(r *http.Request) *jx.Decoder {
	return jx.Decode(r.Body, int(min(uint64(r.ContentLength), chunkBytes))) // An unknown length is -1.
}

func (n *Node) newDutyParser(template dutyRequest) parseFunc {
	return func(r *http.Request) (int, encodeFunc, error) {
		request, text := template, []byte{}
		if r.Method == http.MethodPost {
			if err := newBodyDecoder(r).Arr(func(decoder *jx.Decoder) (err error) {
				request.indices = append(request.indices, 0)
				text, err = decoder.StrAppend(text[:0])
				return cmp.Or(err, request.indices[len(request.indices)-1].UnmarshalText(text))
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
	if r.endpoint != EndpointSync {
		fmt.Fprintf(e, `"dependent_root":"%s",`, root)
	}
	fmt.Fprintf(e, `"execution_optimistic":%t,"data":[`, s.hasEffect(setsOptimistic))
	defer fmt.Fprint(e, "]")
	return s.listDuties(r, func(row *duty.Definition) error {
		if r.endpoint == EndpointSync && len(row.SyncCommitteeIndices) == 0 {
			return e.writeRow(fmt.Appendf(e.beginRow(),
				`{"pubkey":"%s","validator_index":"%d","validator_sync_committee_indices":[]}`, row.PublicKey, row.ValidatorIndex))
		}
		return e.writeRow(row.AppendJSON(e.beginRow()))
	})
}

// parseLookup reads a request for the listed validators, or for all.
func (n *Node) parseLookup(r *http.Request) (rowCount int, encode encodeFunc, err error) {
	lists := map[string][]string{"ids": getQueryList(r, "id"), "statuses": getQueryList(r, "status")}
	if err = validateQueryIDCount(len(lists["ids"])); r.Method == http.MethodPost {
		clear(lists)
		err = newBodyDecoder(r).Obj(func(decoder *jx.Decoder, key string) error {
			if key != "ids" && key != "statuses" || decoder.Next() == jx.Null {
				return decoder.Skip()
			}
			return decoder.Arr(func(decoder *jx.Decoder) error {
				text, err := decoder.Str()
				lists[key] = append(lists[key], text)
				return err
			})
		})
	}
	texts := lists["ids"]
	ids := make([]upstream.ValidatorID, cmp.Or(uint64(len(texts)), n.GetChain().config.ValidatorCount))
	for index := 0; index < len(ids) && err == nil; index++ {
		switch id := &ids[index]; {
		case len(texts) == 0:
			id.Index = duty.ValidatorIndex(index)
		case strings.HasPrefix(texts[index], "0x"): // The index is unknown to every chain, in case the key is zero.
			id.Index, err = maxValidatorCount, id.PublicKey.UnmarshalText([]byte(texts[index]))
		default:
			err = id.Index.UnmarshalText([]byte(texts[index]))
		}
	}
	return len(ids), func(e *encoder, s nodeState) error { return encodeValidators(e, s, ids, lists["statuses"]) }, err
}

func (n *Node) parseStateLookup(r *http.Request) (int, encodeFunc, error) {
	var stateRoot duty.Root
	rowCount, encode, err := n.parseLookup(r)
	return rowCount, func(e *encoder, s nodeState) error {
		named, err := s.selectState(stateRoot)
		if err != nil {
			return err
		}
		return encode(e, named)
	}, cmp.Or(err, stateRoot.UnmarshalText([]byte(r.PathValue("root"))))
}

func encodeValidators(e *encoder, s nodeState, ids []upstream.ValidatorID, statuses []string) error {
	fmt.Fprintf(e, `"execution_optimistic":%t,"finalized":false,"data":[`, s.hasEffect(setsOptimistic))
	defer fmt.Fprint(e, "]")
	return s.lookUpValidators(ids, func(row *upstream.Validator) error {
		withdrawableEpoch := min(row.ExitEpoch, duty.FarFutureEpoch-withdrawabilityDelayEpochs) + withdrawabilityDelayEpochs
		status := getValidatorStatus(row, withdrawableEpoch, s.chain.GetEpoch(s.head.Slot))
		group, _, _ := strings.Cut(status, "_")
		if len(statuses) > 0 && !slices.Contains(statuses, status) && !slices.Contains(statuses, group) {
			return nil
		}
		buffer := append(append(appendUint(e.beginRow(), `{"index":"`, uint64(row.Index)),
			`","balance":"32000000000","status":"`...), status...)
		buffer = hex.AppendEncode(append(buffer, `","validator":{"pubkey":"0x`...), row.PublicKey[:])
		buffer = append(buffer,
			`","withdrawal_credentials":"0x0100000000000000000000000000000000000000000000000000000000000001"`...)
		buffer = appendUint(buffer, `,"effective_balance":"32000000000","slashed":false,"activation_eligibility_epoch":"`,
			uint64(s.chain.GetLifecycle(row.Index).DepositEpoch))
		buffer = appendUint(buffer, `","activation_epoch":"`, uint64(row.ActivationEpoch))
		buffer = appendUint(buffer, `","exit_epoch":"`, uint64(row.ExitEpoch))
		return e.writeRow(append(appendUint(buffer, `","withdrawable_epoch":"`, uint64(withdrawableEpoch)), `"}}`...))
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
