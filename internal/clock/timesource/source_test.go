package timesource

import (
	"slices"
	"strings"
	"testing"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestParseReturnsCanonicalNames(t *testing.T) {
	for value, expected := range map[string]string{
		"ntp://Time.Example.":      "ntp://time.example:123",
		"ntp://127.0.0.1:01123":    "ntp://127.0.0.1:1123",
		"ntp://[0:0:0:0:0:0:0:1]":  "ntp://[::1]:123",
		"ntp://[::ffff:127.0.0.1]": "ntp://127.0.0.1:123",
	} {
		if sources, err := Parse([]string{value}); err != nil || sources[0].GetName() != expected {
			t.Errorf("Parse(%q) = %v, %v, expected %q", value, sources, err, expected)
		}
	}
}

func TestParseRefusesInvalidValues(t *testing.T) {
	for _, test := range []struct {
		values   []string
		expected string
	}{
		{[]string{""}, "expected"},
		{[]string{"time.example"}, `"time.example": expected`},
		{[]string{"http://time.example"}, "expected"},
		{[]string{"ntp://time.example/path"}, "expected"},
		{[]string{"ntp://user@time.example"}, "expected"},
		{[]string{"ntp://"}, "not a DNS name"},
		{[]string{"ntp://a<b"}, "not a DNS name"},
		{[]string{"ntp://time.example:0"}, "port 0"},
		{[]string{"ntp://time.example:65536"}, "port 65536"},
		{[]string{"ntp://time.example", "ntp://TIME.example:123"}, "listed twice"},
		{slices.Repeat([]string{"kernel"}, 17), "limit of 16"},
	} {
		if _, err := Parse(test.values); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("Parse(%q) = %v, expected an error containing %q", test.values, err, test.expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, value := range []string{"kernel", "ntp://time.example", "ntp://[::1]:123"} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		sources, err := Parse([]string{value})
		if err != nil {
			return
		}
		if _, err := Parse([]string{value, sources[0].GetName()}); err == nil ||
			!strings.Contains(err.Error(), "listed twice") {
			t.Fatalf("%q and its name %q are not duplicates: %v", value, sources[0].GetName(), err)
		}
	})
}
