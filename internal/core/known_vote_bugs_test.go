package core_test

import (
	"testing"

	"bifrost.internal/dutyd/test/knownbug"
)

func TestKnownBugsOfTheVote(t *testing.T) {
	failurePatterns := map[string]string{
		"silent-return-to-older-head":        `got \[unresolved unverified\], expected a350`,
		"balancer-routes-by-request":         "proposer duties of branch a are used under root b287",
		"lagging-backend-names-a-first-root": `got \[353=a346,verified\]`,
	}
	for _, s := range readScripts("testdata/known_bugs/vote.txt") {
		t.Run(s.name, func(t *testing.T) {
			knownbug.ExpectFailure(t, s.name, failurePatterns[s.name])
			runScript(t, s, nil, 0)
		})
	}
}
