package validatorfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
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
		list.logEmptyFile(logger)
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
		err = p.decodeKeyArray("pubkey", "validating_pubkey")
	} else {
		err = p.decodeTopLevelObject()
	}
	if err == nil && (p.decoder.Next() != jx.Invalid || !errors.Is(p.decoder.Skip(), io.EOF)) {
		return errors.New("invalid JSON: data after the end of the document")
	}
	return err
}

func (p *jsonParser) decodeTopLevelObject() error {
	var isLock, isKeyshares, isKeyList bool
	var lockHash string
	// ssv-keys up to 1.0.4 writes one share at the top level. In the Keymanager API's list, "data" is an array.
	var single share
	decoders := p.newShareDecoders(&single)
	decodeShareData := decoders["data"]
	decoders["data"] = func() error {
		if isKeyList = p.decoder.Next() == jx.Array; isKeyList {
			return p.decodeKeyArray("validating_pubkey", "pubkey")
		}
		return decodeShareData()
	}
	decoders["lock_hash"] = p.newStringDecoder(&lockHash)
	decoders["distributed_validators"] = func() error {
		isLock = true
		return p.decodeKeyArray("distributed_public_key")
	}
	decoders["shares"] = func() error {
		isKeyshares = true
		return p.decodeArray(p.decodeShare)
	}
	if err := p.decodeObject(decoders); err != nil {
		return err
	}
	switch isOtherList := isKeyshares || isKeyList; {
	case single.line != 0 && !isLock && !isOtherList:
		return p.addShare(&single)
	case isLock == isOtherList: // The document has neither format, or both.
		return errors.New(
			`unknown JSON format, expected a cluster lock ("distributed_validators"), keyshares ("shares" or "payload"), a key list ("data"), or an array of keys or deposit data`,
		)
	case !isLock:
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

// decodeKeyArray decodes an array of public keys, or of objects that have one in a member of memberNames.
func (p *jsonParser) decodeKeyArray(memberNames ...string) error {
	var entry jsonEntry
	decodeKey, decoders := p.newKeyDecoder(&entry), memberDecoders{}
	for _, name := range memberNames {
		decoders[name] = decodeKey
	}
	return p.decodeArray(func() (err error) {
		entry = (jsonEntry{})
		if p.decoder.Next() == jx.String {
			err = decodeKey()
		} else {
			err = p.decodeObject(decoders)
		}
		if err != nil {
			return err
		} else if entry.line == 0 {
			return fmt.Errorf("object has no %q", memberNames[0])
		}
		p.entries = append(p.entries, entry)
		return nil
	})
}

// share is an SSV share. Its cluster ID is the owner's address and the sorted operator IDs.
type share struct {
	jsonEntry
	owner       string
	operatorIDs []uint64
}

func (p *jsonParser) newShareDecoders(s *share) memberDecoders {
	decodeOperatorID := func() error {
		number, err := p.decoder.Num()
		if err != nil {
			return wrapSyntaxError(err)
		}
		id, err := number.Uint64()
		s.operatorIDs = append(s.operatorIDs, id)
		return wrapSyntaxError(err)
	}
	return memberDecoders{
		"data": func() error { return p.decodeObject(memberDecoders{"ownerAddress": p.newStringDecoder(&s.owner)}) },
		"payload": func() error {
			return p.decodeObject(memberDecoders{
				"ownerAddress": p.newStringDecoder(&s.owner),
				"publicKey":    p.newKeyDecoder(&s.jsonEntry),
				"operatorIds":  func() error { return p.decodeArray(decodeOperatorID) },
			})
		},
	}
}

func (p *jsonParser) decodeShare() error {
	var s share
	if err := p.decodeObject(p.newShareDecoders(&s)); err != nil {
		return err
	}
	return p.addShare(&s)
}

func (p *jsonParser) addShare(s *share) error {
	if s.line == 0 || s.owner == "" || len(s.operatorIDs) == 0 {
		return errors.New("a share needs payload.publicKey, payload.operatorIds, and ownerAddress in data or payload")
	}
	if countHexDigits(s.owner) != addressDigitCount {
		return fmt.Errorf("ownerAddress is not an address of %d hex digits", addressDigitCount)
	}
	cluster := []byte(normalizeHex(s.owner))
	slices.Sort(s.operatorIDs)
	for _, id := range s.operatorIDs {
		cluster = strconv.AppendUint(append(cluster, '-'), id, 10)
	}
	s.validator.Cluster = string(cluster)
	p.entries = append(p.entries, s.jsonEntry)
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
		entry.validator, err = ParseValidator(strings.TrimSpace(text))
		if err != nil || entry.validator.PublicKey.IsZero() {
			return fmt.Errorf("the value is not a non-zero public key of %d hex digits", publicKeyDigitCount)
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

// wrapSyntaxError drops the decoder's text, which quotes the unexpected byte.
func wrapSyntaxError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, io.EOF):
		return errors.New("invalid JSON: the file ends inside a value")
	case errors.As(err, new(*fs.PathError)):
		return err
	}
	return errors.New("invalid JSON: a syntax error, or a value of another type than this format has")
}
