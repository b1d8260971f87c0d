package validatorfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
)

const addressDigitCount = 40

// jsonParser decodes a stream, because a keyshares file has kilobytes of other data per validator.
type jsonParser struct {
	decoder *jx.Decoder
	input   *lineReader
	entries []jsonEntry
}

type jsonEntry struct {
	validator duty.Validator
	line      int
}

// memberDecoders maps an object's member names to the functions that consume their values.
type memberDecoders map[string]func() error

func parseJSON(reader *bufio.Reader, list *validatorList, logger *slog.Logger) error {
	input := &lineReader{reader: reader, line: 1}
	parser := jsonParser{decoder: jx.Decode(input, 4096), input: input}
	if err := parser.decodeDocument(); err != nil {
		return list.locateError(input.line, err)
	}
	if len(parser.entries) == 0 {
		list.warnOfEmptyFile(logger)
	}
	for _, entry := range parser.entries {
		if err := list.addValidator(entry.validator, entry.line); err != nil {
			return list.locateError(entry.line, err)
		}
	}
	return nil
}

func (p *jsonParser) decodeDocument() (err error) {
	if p.decoder.Next() == jx.Array {
		err = p.decodeKeyArray("pubkey")
	} else {
		err = p.decodeLockOrKeyshares()
	}
	if err == nil && (p.decoder.Next() != jx.Invalid || !errors.Is(p.decoder.Skip(), io.EOF)) {
		return errors.New("invalid JSON: data after the end of the document")
	}
	return err
}

func (p *jsonParser) decodeLockOrKeyshares() error {
	var isLock, isKeyshares bool
	var lockHash string
	err := p.decodeObject(memberDecoders{
		"lock_hash": p.newStringDecoder(&lockHash),
		"distributed_validators": func() error {
			isLock = true
			return p.decodeKeyArray("distributed_public_key")
		},
		"shares": func() error {
			isKeyshares = true
			return p.decodeArray(p.decodeShare)
		},
	})
	switch {
	case err != nil:
		return err
	case isLock == isKeyshares:
		return errors.New(`unknown JSON format, expected a cluster lock ("distributed_validators"), keyshares ("shares") or an array of deposit data`)
	case isKeyshares:
		return nil
	case lockHash == "":
		return errors.New(`cluster lock has no "lock_hash"`)
	}
	cluster := normalizeHex(lockHash)
	for index := range p.entries {
		p.entries[index].validator.Cluster = cluster
	}
	return nil
}

// decodeKeyArray decodes an array of objects that have a public key in memberName.
func (p *jsonParser) decodeKeyArray(memberName string) error {
	return p.decodeArray(func() error {
		var entry jsonEntry
		if err := p.decodeObject(memberDecoders{memberName: p.newKeyDecoder(&entry)}); err != nil {
			return err
		}
		if entry.line == 0 {
			return fmt.Errorf("object has no %q", memberName)
		}
		p.entries = append(p.entries, entry)
		return nil
	})
}

// decodeShare decodes an SSV share. Its cluster ID is the owner's address and the sorted operator IDs.
func (p *jsonParser) decodeShare() error {
	var entry jsonEntry
	var owner string
	var operatorIDs []uint64
	decodeOperatorID := func() error {
		number, err := p.decoder.Num()
		if err != nil {
			return wrapSyntaxError(err)
		}
		id, err := number.Uint64()
		operatorIDs = append(operatorIDs, id)
		return wrapSyntaxError(err)
	}
	err := p.decodeObject(memberDecoders{
		"data": func() error { return p.decodeObject(memberDecoders{"ownerAddress": p.newStringDecoder(&owner)}) },
		"payload": func() error {
			return p.decodeObject(memberDecoders{
				"publicKey":   p.newKeyDecoder(&entry),
				"operatorIds": func() error { return p.decodeArray(decodeOperatorID) },
			})
		},
	})
	if err != nil {
		return err
	}
	if entry.line == 0 || owner == "" || len(operatorIDs) == 0 {
		return errors.New("a share needs payload.publicKey, payload.operatorIds and data.ownerAddress")
	}
	if countHexDigits(owner) != addressDigitCount {
		return fmt.Errorf("data.ownerAddress %.60q is not an address of %d hex digits", owner, addressDigitCount)
	}
	cluster := []byte(normalizeHex(owner))
	slices.Sort(operatorIDs)
	for _, id := range operatorIDs {
		cluster = strconv.AppendUint(append(cluster, '-'), id, 10)
	}
	entry.validator.Cluster = string(cluster)
	p.entries = append(p.entries, entry)
	return nil
}

// normalizeHex returns hex in lower case with 0x, and any other text unchanged.
func normalizeHex(text string) string {
	if count := countHexDigits(text); count > 0 {
		return "0x" + strings.ToLower(text[len(text)-count:])
	}
	return text
}

func (p *jsonParser) newKeyDecoder(entry *jsonEntry) func() error {
	return func() error {
		text, err := p.decoder.Str()
		if err != nil {
			return wrapSyntaxError(err)
		}
		entry.line = p.input.line
		if entry.validator, err = ParseValidator(strings.TrimSpace(text)); err != nil || entry.validator.PublicKey.IsZero() {
			return fmt.Errorf("%.100q is not a non-zero public key of %d hex digits", text, publicKeyDigitCount)
		}
		return nil
	}
}

func (p *jsonParser) newStringDecoder(target *string) func() error {
	return func() error {
		text, err := p.decoder.Str()
		*target = strings.TrimSpace(text)
		return wrapSyntaxError(err)
	}
}

// decodeObject skips the members that have no decoder.
func (p *jsonParser) decodeObject(decoders memberDecoders) error {
	members, err := p.decoder.ObjIter()
	if err != nil {
		return wrapSyntaxError(err)
	}
	for members.Next() {
		// Keyshares files exist that spell "ownerAddress " with a trailing space.
		name := string(bytes.TrimSpace(members.Key()))
		if decode, found := decoders[name]; found {
			if err := decode(); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		} else if err := p.decoder.Skip(); err != nil {
			return wrapSyntaxError(err)
		}
	}
	return wrapSyntaxError(members.Err())
}

func (p *jsonParser) decodeArray(decodeElement func() error) error {
	elements, err := p.decoder.ArrIter()
	if err != nil {
		return wrapSyntaxError(err)
	}
	for index := 0; elements.Next(); index++ {
		if err := decodeElement(); err != nil {
			return fmt.Errorf("element %d: %w", index, err)
		}
	}
	return wrapSyntaxError(elements.Err())
}

func wrapSyntaxError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("invalid JSON: %w", err)
}
