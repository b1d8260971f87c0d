package core_test

import (
	"testing"

	"bifrost.internal/dutyd/test/knownbug"
)

func TestKnownBugsOfTheVote(t *testing.T) {
	failurePatterns := map[string]string{
		"incorrect-root-without-headers":           `got \[assigned  a255\]`,
		"balancers-outvote-a-healthy-upstream":     `got \[343=b287,unverified\]`,
		"forked-second-costs-duties-after-restart": `at 343\+0s: got \[\]`,
		"stall-inside-a-gap":                       `at 352\+5s: got \[\]`,
		"last-block-of-a-dead-second":              `at 353\+2s: got \[\]`,
		"reorg-back-without-a-head-event":          `at 341\+4s: got \[\]`,
		"frozen-and-slow-first-delays-a-reorg":     `at 346\+0s: got \[\]`,
		"fork-wins-beside-impaired-upstreams":      `got \[assigned  b287\]`,
		"lower-head-in-a-reconnect":                `at 341\+2s: got \[unresolved unverified\]`,
		"stored-suspension-outlives-another-chain": `at 343\+0s: got \[\]`,
		"absent-majority-suspends-a-split":         `got \[343=a287,verified\]`,
		"restart-on-an-orphaned-last-block":        `at 343\+0s: got \[\]`,
		"reorg-looks-like-a-replay":                `at 343\+0s: got \[\]`,
		"silent-return-to-older-head":              `got \[unresolved unverified\], expected a350`,
		"unresolved-without-headers":               `at 352\+600ms: got \[unresolved unverified\]`,
		"first-sync-committee-is-late":             `at 352\+10s: got \[unresolved fetching\]`,
		"empty-committee-of-a-lagging-backend":     `got \[not_assigned`,
		"forked-majority-fails":                    `at 346\+2s: got \[\]`,
	}
	for _, s := range readScripts("testdata/known_bugs/vote.txt") {
		t.Run(s.name, func(t *testing.T) {
			knownbug.ExpectFailure(t, s.name, failurePatterns[s.name])
			runScript(t, s, nil, 0)
		})
	}
}
