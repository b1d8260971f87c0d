package beaconhttp

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	// secretFragmentBytes is the length from which a part of a secret is redacted. Servers and parsers truncate
	// the values that they quote, so matching whole secrets is not enough.
	secretFragmentBytes = 6
	maxMessageBytes     = 400
	// minURLSecretBytes is the length from which a path segment or a query value can be a credential, unlike "v1" or
	// "0".
	minURLSecretBytes = 3
)

// secretList holds every string that can be a credential, in each encoding in which it can be echoed.
type secretList []string

func listSecrets(baseURL *url.URL, headers http.Header) secretList {
	var values []string
	for segment := range strings.SplitSeq(baseURL.EscapedPath(), "/") {
		// EscapedPath always returns a valid encoding.
		unescaped, _ := url.PathUnescape(segment)
		values = append(values, segment, unescaped)
	}
	for parameter := range strings.SplitSeq(baseURL.RawQuery, "&") {
		value := parameter[strings.IndexByte(parameter, '=')+1:]
		// A value with an invalid escape sequence has only its raw form.
		unescaped, _ := url.QueryUnescape(value)
		values = append(values, value, unescaped)
	}
	values = slices.DeleteFunc(values, func(value string) bool { return len(value) < minURLSecretBytes })
	if user := baseURL.User; user != nil {
		password, _ := user.Password()
		values = append(values, user.Username(), password,
			base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	for _, headerValues := range headers {
		for _, value := range headerValues {
			values = append(values, strings.Fields(value)...)
			if encoded, isBasic := strings.CutPrefix(value, "Basic "); isBasic {
				userinfo, _ := base64.StdEncoding.DecodeString(encoded)
				values = append(values, strings.SplitN(string(userinfo), ":", 2)...)
			}
		}
	}
	var secrets secretList
	for _, value := range values {
		if quoted := strconv.Quote(value); value != "" {
			secrets = append(secrets, value, url.QueryEscape(value), url.PathEscape(value), quoted[1:len(quoted)-1])
		}
	}
	slices.Sort(secrets)
	return slices.Compact(secrets)
}

// redactText truncates text to maxMessageBytes and replaces each run of secret fragments.
func (secrets secretList) redactText(text string) string {
	return secrets.redactPrefix(text, maxMessageBytes)
}

// jsonStringPattern includes the colon after a key.
var jsonStringPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"(?:\s*:)?`)

// redactDocument redacts all of text. In JSON, it replaces a secret of under secretFragmentBytes only in string values,
// because one such as "1" also occurs in numbers, keys and escape sequences.
func (secrets secretList) redactDocument(text string) string {
	longSecrets := slices.DeleteFunc(slices.Clone(secrets), func(s string) bool { return len(s) < secretFragmentBytes })
	if len(longSecrets) == len(secrets) || !json.Valid([]byte(text)) {
		return secrets.redactPrefix(text, len(text))
	}
	text = jsonStringPattern.ReplaceAllStringFunc(text, func(token string) string {
		var value string
		if json.Unmarshal([]byte(token), &value) != nil { // It is a key.
			return token
		}
		encoded, _ := json.Marshal(secrets.redactPrefix(value, len(value))) // A string always encodes.
		return string(encoded)
	})
	return longSecrets.redactPrefix(text, len(text))
}

func (secrets secretList) redactPrefix(text string, maxBytes int) string {
	var redacted strings.Builder
	secretEnd := -1
	for offset := range min(len(text), maxBytes) {
		if length := secrets.matchPrefix(text[offset:]); length > 0 {
			if offset > secretEnd {
				redacted.WriteString("[redacted]")
			}
			secretEnd = max(secretEnd, offset+length)
		}
		if offset >= secretEnd {
			redacted.WriteByte(text[offset])
		}
	}
	return strings.ToValidUTF8(redacted.String(), "?")
}

// matchPrefix returns the length of the fragment or short secret at the start of text, or 0.
func (secrets secretList) matchPrefix(text string) int {
	length := 0
	for _, secret := range secrets {
		size := min(len(secret), secretFragmentBytes)
		if size <= len(text) && strings.Contains(secret, text[:size]) {
			length = max(length, size)
		}
	}
	return length
}
