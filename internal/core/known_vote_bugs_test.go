package core_test

import (
	"testing"

	"bifrost.internal/dutyd/test/knownbug"
)

func TestKnownBugsOfTheVote(t *testing.T) {
	failurePatterns := map[string]string{
		"incorrect-root-without-headers":           `actual \[assigned  a255\]`,
		"balancers-outvote-a-healthy-upstream":     `actual \[343=b287,`,
		"forked-second-costs-duties-after-restart": `at 343\+0s: actual \[\]`,
		"stall-inside-a-gap":                       `at 352\+5s: actual \[\]`,
		"last-block-of-a-dead-second":              `at 353\+2s: actual \[\]`,
		"reorg-back-without-a-head-event":          `at 341\+4s: actual \[\]`,
		"frozen-and-slow-first-delays-a-reorg":     `at 346\+0s: actual \[\]`,
		"fork-wins-beside-impaired-upstreams":      `actual \[assigned  b287\]`,
		"lower-head-in-a-reconnect":                `at 341\+2s: actual \[unresolved unverified\]`,
		"stored-suspension-outlives-another-chain": `at 343\+0s: actual \[\]`,
		"absent-majority-suspends-a-split":         `actual \[343=a287,verified\]`,
		"restart-on-an-orphaned-last-block":        `at 343\+0s: actual \[\]`,
		"reorg-looks-like-a-replay":                `at 343\+0s: actual \[\]`,
		"silent-return-to-older-head":              `actual \[unresolved unverified\], expected a350`,
		"unresolved-without-headers":               `at 352\+600ms: actual \[unresolved unverified\]`,
		"first-sync-committee-is-late":             `at 352\+10s: actual \[unresolved fetching\]`,
		"vote-on-rows-outlasts-a-deadline":         `at 342\+0s: actual \[\]`,
		"forked-majority-fails":                    `at 346\+2s: actual \[\]`,
	}
	for _, s := range readScripts("testdata/known_bugs/vote.txt") {
		t.Run(s.name, func(t *testing.T) {
			knownbug.ExpectFailure(t, s.name, failurePatterns[s.name])
			runScript(t, s, nil, 0)
		})
	}
}
