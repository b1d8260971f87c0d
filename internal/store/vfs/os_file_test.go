package vfs

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"bifrost.internal/dutyd/test/require"
)

func TestWriteBuffersExceedsTheLimitOfOneSystemCall(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	writer, err := OS{}.OpenWriter(path)
	require.NoError(t, err)
	var buffers [][]byte
	for index := range 3 * maxBufferCount {
		buffers = append(buffers, bytes.Repeat([]byte{byte(index)}, index%5))
	}
	require.NoError(t, errors.Join(writer.WriteBuffers(7, buffers...), writer.Sync(), writer.Close()))
	if content, err := os.ReadFile(path); err != nil || !bytes.Equal(content[7:], bytes.Join(buffers, nil)) {
		t.Fatalf("the file differs from the buffers, error %v", err)
	}
}

func TestSkipBytesResumesAShortWrite(t *testing.T) {
	buffers := [][]byte{[]byte("ab"), nil, []byte("cde")}
	for length := range 6 {
		if remaining := string(bytes.Join(skipBytes(buffers, length), nil)); remaining != "abcde"[length:] {
			t.Errorf("skipBytes(%d) = %q, expected %q", length, remaining, "abcde"[length:])
		}
	}
}
