package core_test

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/internal/exchange"
)

// failLookupAfterOneBatch fails the lookup in flight, with the progress of its first batch.
func (h *host) failLookupAfterOneBatch() {
	index := slices.IndexFunc(h.inFlight, func(c *call) bool { return c.Kind == exchange.LookUpValidators })
	response := newFailure(exchange.StatusTooManyRequests)
	response.RequestID, response.Progress = h.inFlight[index].ID, &exchange.Progress{IDCount: 1}
	h.inFlight = slices.Delete(h.inFlight, index, index+1)
	h.sendInput(response)
}

func TestResumedLookupIsRepeatedAfterAPossibleSwitch(t *testing.T) {
	for name, test := range map[string]struct {
		lines      []string
		isRepeated bool
	}{
		"no switch":     {[]string{"advance 20s"}, false},
		"closed stream": {[]string{"close-stream 0", "advance 20s"}, true},
		"other genesis": {
			[]string{"set 0 genesis=2 head=x340", "advance 20s", "set 0 genesis=1 head=a342", "advance 20s"}, true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := &host{}
			h.runLines("init 1", "validators 1,2,3,4,5:main", "hold validators", "validators 1,2,3,4,5,6:main")
			h.failLookupAfterOneBatch()
			h.runLines("reject 429 validators", "release")
			h.runLines(test.lines...)
			h.runLines("reset", "accept", "advance 20s", "expect-lookup 6 active,6")
			lookups := slices.DeleteFunc(h.requests, func(r exchange.Request) bool {
				return r.Kind != exchange.LookUpValidators
			})
			if len(lookups) == 0 || lookups[0].Progress == nil {
				t.Fatalf("the lookups are %+v, expected one that resumes the first batch", lookups)
			}
			isRepeated := slices.ContainsFunc(lookups, func(r exchange.Request) bool { return r.Progress == nil })
			if isRepeated != test.isRepeated {
				t.Errorf("the repetition of the first batch is %t, expected %t", isRepeated, test.isRepeated)
			}
		})
	}
}
