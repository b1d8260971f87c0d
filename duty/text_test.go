package duty_test

import (
	"encoding"
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// checkTextRoundTrip reports whether text decodes as a T, and checks that the value survives being encoded.
func checkTextRoundTrip[T comparable, P interface {
	*T
	encoding.TextMarshaler
	encoding.TextUnmarshaler
}](t *testing.T, text string) (encoded string, isValid bool) {
	t.Helper()
	var first, second T
	if P(&first).UnmarshalText([]byte(text)) != nil {
		return "", false
	}
	output, err := P(&first).MarshalText()
	if err != nil || P(&second).UnmarshalText(output) != nil || first != second {
		t.Fatalf("%T: %q decodes to %v, but its encoding %q decodes to %v", first, text, first, output, second)
	}
	return string(output), true
}

type textChecker func(*testing.T, string) (string, bool)

func FuzzDecimalText(f *testing.F) {
	for _, seed := range []string{
		"", "0", "007", "-1", "+1", "1e3", "0x10", "1_0", " 1", "18446744073709551615", "18446744073709551616",
	} {
		f.Add(seed)
	}
	pattern := regexp.MustCompile(`^0*([0-9]{1,20})$`)
	f.Fuzz(func(t *testing.T, text string) {
		match := pattern.FindStringSubmatch(text)
		isDecimal := match != nil && (len(match[1]) < 20 || match[1] <= "18446744073709551615")
		for _, check := range []textChecker{
			checkTextRoundTrip[duty.Slot], checkTextRoundTrip[duty.Epoch], checkTextRoundTrip[duty.ValidatorIndex],
		} {
			if encoded, isValid := check(t, text); isValid != isDecimal || isValid && encoded != match[1] {
				t.Fatalf("%q decodes to %q, valid: %t", text, encoded, isValid)
			}
		}
	})
}

func FuzzHexText(f *testing.F) {
	for _, digitCount := range []int{0, 62, 64, 66, 96, 98} {
		for _, prefix := range []string{"", "0x", "0X", "0x0", "0xzz", "zz"} {
			f.Add(prefix + strings.Repeat("aB", digitCount/2))
		}
	}
	checkers := map[*regexp.Regexp]textChecker{
		regexp.MustCompile(`^(?:0[xX])?([[:xdigit:]]{64})$`): checkTextRoundTrip[duty.Root],
		regexp.MustCompile(`^(?:0[xX])?([[:xdigit:]]{96})$`): checkTextRoundTrip[duty.PublicKey],
	}
	f.Fuzz(func(t *testing.T, text string) {
		for pattern, check := range checkers {
			match := pattern.FindStringSubmatch(text)
			encoded, isValid := check(t, text)
			if isValid != (match != nil) || isValid && encoded != "0x"+strings.ToLower(match[1]) {
				t.Fatalf("%q decodes to %q, valid: %t, expected pattern %s", text, encoded, isValid, pattern)
			}
		}
	})
}

func FuzzEventIDText(f *testing.F) {
	for _, seed := range []string{
		"", "1-a-0", "1-0-0", "1-a", "1-a-0-0", "-1-a-0", "1-a-4294967296",
		"18446744073709551615-ffffffffffffffff-4294967295",
	} {
		f.Add(seed)
	}
	pattern := regexp.MustCompile(`^0*([0-9]+-)0*([1-9a-f][0-9a-f]*-)0*([0-9]+)$`)
	f.Fuzz(func(t *testing.T, text string) {
		lowerCase := strings.ToLower(text)
		encoded, isValid := checkTextRoundTrip[duty.EventID](t, text)
		if isValid && (!pattern.MatchString(lowerCase) || encoded != pattern.ReplaceAllString(lowerCase, "$1$2$3")) {
			t.Fatalf("%q decodes to %q", text, encoded)
		}
	})
}

func TestEventIDsSortInLogOrder(t *testing.T) {
	var ids []duty.EventID
	require.NoError(t, json.Unmarshal([]byte(`["1-b-0", "1-a-1", "1-a-2", "1-b-1", "2-a-0"]`), &ids))
	for index, id := range ids {
		if slices.ContainsFunc(ids[index+1:], func(later duty.EventID) bool {
			return id.Compare(later) >= 0 || later.Compare(id) <= 0
		}) {
			t.Errorf("%s does not precede all of %s", id, ids[index+1:])
		}
	}
	if other := (duty.EventID{Slot: 1, Incarnation: 1}); ids[0].Compare(other) != 0 {
		t.Errorf("slot events %s and %s differ, expected equal", ids[0], other)
	}
}

func TestTypeNamesRoundTrip(t *testing.T) {
	for expected, name := range []string{
		"proposer", "attester", "aggregator", "sync_message", "sync_contribution", "payload_attester",
	} {
		if encoded, _ := checkTextRoundTrip[duty.Type](t, name); encoded != name || duty.Type(expected).String() != name {
			t.Errorf("%q encodes to %q, and type %d is %s", name, encoded, expected, duty.Type(expected))
		}
	}
	if _, err := duty.ParseType("sync"); err == nil || !strings.Contains(err.Error(), `"sync", expected one of proposer`) {
		t.Errorf("error = %v, expected the value and the valid names", err)
	}
}

func TestDefinitionIsTheBeaconAPIObject(t *testing.T) {
	prefix := `{"pubkey":"0x` + strings.Repeat("ab", 48) + `","validator_index":"7",`
	for suffix, expected := range map[string]duty.Definition{
		`"slot":"0"}`: {},
		`"validator_sync_committee_indices":["0","511"]}`: {SyncCommitteeIndices: []duty.SyncCommitteeIndex{0, 511}},
		`"committee_index":"1","committee_length":"4","committees_at_slot":"3","validator_committee_index":"2","slot":"5"}`: {
			CommitteeIndex: 1, CommitteeLength: 4, CommitteesAtSlot: 3, ValidatorCommitteeIndex: 2, Slot: 5,
		},
	} {
		expected.PublicKey, expected.ValidatorIndex = duty.PublicKey(slices.Repeat([]byte{0xab}, 48)), 7
		var decoded duty.Definition
		if err := json.Unmarshal([]byte(prefix+suffix), &decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
		}
		if encoded, err := json.Marshal(expected); err != nil || string(encoded) != prefix+suffix {
			t.Errorf("encoded %s with error %v, expected %s", encoded, err, prefix+suffix)
		}
	}
}
