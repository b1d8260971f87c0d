package beaconnode

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/chain"
)

const maxQueryIDCount = 64

func newBodyDecoder(r *http.Request) *jx.Decoder {
	if r.ContentLength > 0 && r.ContentLength < chunkBytes {
		return jx.Decode(r.Body, int(r.ContentLength))
	}
	return jx.Decode(r.Body, chunkBytes)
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

func parseEpoch(r *http.Request, p *parameters) error {
	return p.epoch.UnmarshalText([]byte(r.PathValue("epoch")))
}

func parseDutyRequest(r *http.Request, p *parameters) error {
	if err := decodeStrings(newBodyDecoder(r), p.addIndex); err != nil {
		return fmt.Errorf("decode array of validator indices: %w", err)
	}
	if len(p.indices) == 0 {
		return errors.New("array of validator indices is empty")
	}
	return parseEpoch(r, p)
}

func parseLookupBody(r *http.Request, p *parameters) error {
	p.selectsAll = true
	return newBodyDecoder(r).Obj(func(decoder *jx.Decoder, key string) error {
		switch isNull := decoder.Next() == jx.Null; {
		case key == "ids" && !isNull:
			return decodeStrings(decoder, p.addID)
		case key == "statuses" && !isNull:
			return decodeStrings(decoder, func(status []byte) error {
				p.statuses = append(p.statuses, string(status))
				return nil
			})
		}
		return decoder.Skip()
	})
}

func parseLookupQuery(r *http.Request, p *parameters) error {
	p.selectsAll, p.statuses = true, getQueryList(r, "status")
	ids := getQueryList(r, "id")
	if len(ids) > maxQueryIDCount {
		return fmt.Errorf("query has %d ids, expected at most %d", len(ids), maxQueryIDCount)
	}
	for _, id := range ids {
		if err := p.addID([]byte(id)); err != nil {
			return err
		}
	}
	return nil
}

// getQueryList returns the values of a query parameter that is repeated, comma-separated or both.
func getQueryList(r *http.Request, name string) (values []string) {
	for _, value := range r.URL.Query()[name] {
		values = append(values, strings.Split(value, ",")...)
	}
	return values
}

func (p *parameters) addIndex(text []byte) error {
	p.indices = append(p.indices, 0)
	return p.indices[len(p.indices)-1].UnmarshalText(text)
}

// addID adds an index or a public key. It omits a key that belongs to no validator.
func (p *parameters) addID(text []byte) error {
	p.selectsAll = false
	if !bytes.HasPrefix(text, []byte("0x")) {
		return p.addIndex(text)
	}
	var key duty.PublicKey
	if err := key.UnmarshalText(text); err != nil {
		return err
	}
	if index, ok := chain.GetValidatorIndex(key); ok {
		p.indices = append(p.indices, index)
	}
	return nil
}
