package main

import (
	"strings"
	"testing"
)

func TestEscapeCharacterInANameDoesNotReachTheTerminal(t *testing.T) {
	var output strings.Builder
	root := newRootCommand(&output, &output)
	root.SetArgs([]string{"check", t.TempDir() + "/\x1b[2J"})
	err := root.Execute()
	if err == nil || !strings.Contains(output.String(), `\u001b[2J`) || strings.Contains(output.String(), "\x1b") {
		t.Errorf("error %v and output %q, expected the name with an escaped ESC", err, &output)
	}
}
