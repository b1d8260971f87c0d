package validatorfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/textfile"
)

// IsURL reports whether the value of --validators names a URL and not a path.
func IsURL(source string) bool {
	scheme, _, hasScheme := strings.Cut(strings.ToLower(source), "://")
	return hasScheme && (scheme == "http" || scheme == "https")
}

// ParseResponse returns the list in a response, sorted, and a digest of it. Signers list their keys in no fixed order.
// Errors name the URL without its credentials, path and query.
func ParseResponse(
	ctx context.Context,
	response *http.Response,
	logger *slog.Logger,
) ([]duty.Validator, Digest, error) {
	name := response.Request.URL.Scheme + "://" + response.Request.URL.Host
	body, err := readBody(ctx, response)
	if err != nil {
		return nil, Digest{}, fmt.Errorf("%s %w", name, err)
	}
	list := newValidatorList(ctx)
	list.startFile(response.Request.URL.Hostname() + " response")
	reader := bufio.NewReaderSize(textfile.NewDecoder(pacing.NewReader(ctx, bytes.NewReader(body))), maxLineLength)
	switch {
	case isJSON(reader):
		err = parseJSON(reader, list, logger)
	case hasKnownEnd(response):
		err = parseText(reader, len(body), list, logger)
	default:
		err = fmt.Errorf("%s has sent text without a Content-Length or chunks, so it can be cut off", name)
	}
	if err != nil {
		return nil, Digest{}, err
	}
	pacing.SortFunc(ctx, list.validators, func(a, b duty.Validator) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), bytes.Compare(a.PublicKey[:], b.PublicKey[:]))
	})
	return list.validators, computeListDigest(ctx, list.validators), nil
}

func readBody(ctx context.Context, response *http.Response) ([]byte, error) {
	switch code := response.StatusCode; {
	case code == http.StatusUnauthorized || code == http.StatusForbidden:
		return nil, fmt.Errorf("has refused the request with status %d: check the token, and the hosts that it allows", code)
	case code != http.StatusOK:
		return nil, fmt.Errorf("has answered with status %d, expected 200", code)
	case response.ContentLength > maxFileSize:
		return nil, errResponseSize
	case strings.HasPrefix(response.Header.Get("Content-Type"), "text/html"):
		return nil, errors.New("has answered with a web page, expected a list of keys")
	}
	body, err := io.ReadAll(io.LimitReader(pacing.NewReader(ctx, response.Body), maxFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("has sent an incomplete response: %w", err)
	}
	if len(bytes.TrimSpace(body)) == 0 {
		return nil, errors.New("has sent an empty response")
	}
	if len(body) > maxFileSize {
		return nil, errResponseSize
	}
	return body, nil
}

var errResponseSize = fmt.Errorf("has a response over the limit of %d MiB", maxFileSize>>20)

// hasKnownEnd is false if only the end of the connection ends the body.
func hasKnownEnd(response *http.Response) bool {
	hasFraming := response.ContentLength >= 0 || len(response.TransferEncoding) > 0
	return hasFraming || response.Uncompressed || response.ProtoMajor > 1
}

func computeListDigest(ctx context.Context, validators []duty.Validator) Digest {
	hash := sha256.New()
	var row []byte
	for validator := range pacing.PaceValues(ctx, slices.Values(validators)) {
		row = binary.AppendUvarint(append(row[:0], validator.PublicKey[:]...), uint64(validator.Index))
		hash.Write(append(append(row, validator.Cluster...), '\n'))
	}
	return Digest(hash.Sum(nil))
}
