package core_test

import (
	"strings"
	"testing"
)

func TestStreamIsClosedWhenTooManyEventsWaitForTheProofOfTheChain(t *testing.T) {
	s := &script{}
	for text := range strings.Lines("init 1\nhold all\nclose-stream 0\nadvance 1s\nreset\n" +
		strings.Repeat("send-head 0 x340\n", 256) +
		"expect-closed-streams 0\nsend-head 0 x340\nexpect-closed-streams 1\n") {
		s.lines = append(s.lines, scriptLine{text: text})
	}
	runScript(t, s, nil, 0)
}
