package workload

import (
	"bytes"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func readAllFrames(stream io.Reader, now func() time.Duration) (frames []frame) {
	reader := newFrameReader(stream, now, newFrameBuffers(64))
	for next, ok := reader.readFrame(); ok; next, ok = reader.readFrame() {
		frames = append(frames, next)
	}
	return frames
}

func TestFramesCarryTheTimeOfTheirLastRead(t *testing.T) {
	stream := io.MultiReader(
		strings.NewReader("retry: 1\n\nid: 1\nevent: slot\ndata: a\n\nid: 2\ndata: b\n"),
		strings.NewReader("\n: heartbeat\n\nevent: read_error\ndata: {}\n\nid: 3\ndata: c\n\n"),
		strings.NewReader("id: 4\ndata: truncated\n"),
	)
	var readCount time.Duration
	actual := readAllFrames(stream, func() time.Duration { readCount++; return readCount })
	expected := []frame{{"1", []byte("a"), 1}, {"2", []byte("b"), 2}, {"", []byte("{}"), 2}, {"3", []byte("c"), 2}}
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("frames are %v, expected %v", actual, expected)
	}
}

func FuzzFramesIgnoreReadBoundaries(f *testing.F) {
	f.Add([]byte("id: 1\ndata: a\n\n\n: comment\n\ndata: b\n\ndata: c"))
	now := func() time.Duration { return 0 }
	f.Fuzz(func(t *testing.T, stream []byte) {
		expected := readAllFrames(bytes.NewReader(stream), now)
		if actual := readAllFrames(iotest.OneByteReader(bytes.NewReader(stream)), now); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("one-byte reads give %v, expected %v", actual, expected)
		}
	})
}
