// Package lint checks the structural rules in docs/architecture.md, and the links of the documentation. "make lint"
// also runs the tests that need golangci-lint.
package lint

import (
	"go/scanner"
	"go/token"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bifrost.internal/dutyd/test/require"
)

// hasConcurrency reports whether source uses a goroutine or a channel. Neither needs an import that depguard could
// deny.
func hasConcurrency(source []byte) bool {
	var tokens scanner.Scanner
	tokens.Init(token.NewFileSet().AddFile("", -1, len(source)), source, nil, 0)
	for {
		switch _, kind, _ := tokens.Scan(); kind {
		case token.GO, token.CHAN, token.SELECT, token.ARROW:
			return true
		case token.EOF:
			return false
		}
	}
}

func TestConcurrencyIsDetected(t *testing.T) {
	for _, source := range []string{"go f()", "var c chan int", "select {}", "<-c"} {
		if !hasConcurrency([]byte(source)) {
			t.Errorf("hasConcurrency(%q) is false, expected true", source)
		}
	}
}

func TestPurePackagesHaveNoConcurrency(t *testing.T) {
	patterns := []string{"../../internal/core/*.go", "../../internal/clock/*.go", "../../internal/replicas/*.go"}
	for _, pattern := range patterns {
		paths, err := filepath.Glob(pattern)
		require.NoError(t, err)
		if len(paths) == 0 {
			t.Errorf("no file matches %s", pattern)
		}
		for _, path := range paths {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			if !strings.HasSuffix(path, "_test.go") && hasConcurrency(source) {
				t.Errorf("%s uses a goroutine or a channel", path)
			}
		}
	}
}
