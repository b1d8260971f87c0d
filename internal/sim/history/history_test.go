package history

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newSampleRecords(index int) []Record {
	at := time.Duration(index-1) * 1234567 * time.Microsecond
	outcome := Outcome{
		Slot: duty.Slot(100 - index), Type: duty.Aggregator, Status: duty.Missed, Reason: duty.ReasonDeadline, Voided: true,
		DependentRoot: duty.Root{31: byte(index % 2)}, Validators: []duty.ValidatorIndex{9, 1 << 63, 3}[:index%4],
		Digest: 1<<32 - 1, NodeFiredAt: at,
	}
	return []Record{
		&Event{index, at, duty.DutyEvent, duty.EventID{Slot: 7, Incarnation: 1 << 63, Sequence: 2}, outcome},
		&StoreRead{index, at, 5}, &Subscription{index, 3, 1<<64 - 1}, &Readiness{index, at, at, true},
		&Stored{index, at, duty.EventID{Slot: 3, Incarnation: 1 << 63, Sequence: 2}, outcome},
		&Query{
			index, duty.Attester, 8, 77, true, false, at, at + time.Millisecond, at + time.Second, fmt.Sprint("error ", index),
			duty.Unresolved, duty.ReasonReorg, duty.Root{1}, 42,
		},
		&Process{index, at, ProcessExited, -1},
		&Fault{index, 3, at, true}, &Notice{2, 1, at, 7, duty.Root{9}, true},
		&Resources{index, at, time.Second, 1, 2, 3, 4, 5},
		&UpstreamRequests{index, at, 9, 1},
		&Lateness{at, time.Millisecond},
		&ClockOffset{at, -time.Millisecond, time.Microsecond},
	}
}

// writeFile returns a closed file with the records that write appended.
func writeFile(t *testing.T, write func(*Writer)) File {
	t.Helper()
	directory := t.TempDir()
	manifest := Manifest{
		Scenario: "name: test", Seed: 1<<64 - 1, GenesisTime: time.Unix(1e9, 0).UTC(), Shard: "a/b", StartedAt: 3,
	}
	writer, err := Create(directory, manifest)
	require.NoError(t, err)
	write(writer)
	require.NoError(t, writer.Close())
	files, err := FindFiles(directory)
	if err != nil || len(files) != 1 || files[0].Manifest != manifest {
		t.Fatalf("FindFiles returned %+v, %v; expected one file with manifest %+v", files, err, manifest)
	}
	return files[0]
}

func formatRecords(file File) (lines []string, err error) {
	err = file.ReadRecords(func(record Record) error {
		lines = append(lines, fmt.Sprintf("%T%+[1]v", record))
		return nil
	})
	return lines, err
}

func writeBlocks(t *testing.T) (file File, expected []string) {
	file = writeFile(t, func(writer *Writer) {
		for index := range 5 {
			for _, record := range newSampleRecords(index) {
				writer.Append(record)
				expected = append(expected, fmt.Sprintf("%T%+[1]v", record))
			}
			time.Sleep(FlushInterval + time.Millisecond)
		}
	})
	return file, expected
}

func TestRecordsRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, expected := writeBlocks(t)
		if actual, err := formatRecords(file); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("read %q, %v; expected %q", actual, err, expected)
		}
	})
}

func TestTruncatedFileYieldsPrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, expected := writeBlocks(t)
		content, err := os.ReadFile(file.Path)
		require.NoError(t, err)
		prefixLengths := map[int]bool{}
		for size := 0; size < len(content)-20; size += 13 {
			for _, tail := range [][]byte{nil, make([]byte, 4096)} {
				require.NoError(t, os.WriteFile(file.Path, slices.Concat(content[:size], tail), 0o600))
				actual, err := formatRecords(file)
				if !slices.Equal(actual, expected[:len(actual)]) || len(actual) < len(expected) && !errors.Is(err, ErrTruncated) {
					t.Fatalf("size %d, %d trailing zeros: read %q, %v; expected a prefix and ErrTruncated",
						size, len(tail), actual, err)
				}
				prefixLengths[len(actual)] = true
			}
		}
		if len(prefixLengths) < 5 {
			t.Errorf("prefix lengths are %v, expected one per block", prefixLengths)
		}
	})
}

func TestConcurrentAppendKeepsSubscriberOrder(t *testing.T) {
	const subscriberCount, slotCount = 8, 8192
	file := writeFile(t, func(writer *Writer) {
		var group sync.WaitGroup
		for subscriber := range subscriberCount {
			group.Go(func() {
				for slot := range duty.Slot(slotCount) {
					writer.Append(&Event{Subscriber: subscriber, Outcome: Outcome{Slot: slot, Reason: duty.Reason(fmt.Sprint(slot))}})
				}
			})
		}
		group.Wait()
	})
	var nextSlots [subscriberCount]duty.Slot
	err := file.ReadRecords(func(record Record) error {
		event := record.(*Event)
		if expected := nextSlots[event.Subscriber]; event.Slot != expected || string(event.Reason) != fmt.Sprint(expected) {
			return fmt.Errorf("read %+v, expected slot %d", event, expected)
		}
		nextSlots[event.Subscriber]++
		return nil
	})
	if err != nil || slices.Min(nextSlots[:]) != slotCount {
		t.Fatalf("read %v slots per subscriber, %v; expected %d", nextSlots, err, slotCount)
	}
}

func TestDigestCoversEveryField(t *testing.T) {
	definitions := []duty.Definition{
		{}, {PublicKey: duty.PublicKey{47: 1}}, {ValidatorIndex: 1}, {Slot: 1}, {CommitteeIndex: 1}, {CommitteeLength: 1},
		{CommitteesAtSlot: 1}, {ValidatorCommitteeIndex: 1}, {SyncCommitteeIndices: []duty.SyncCommitteeIndex{0}},
	}
	digests := map[Digest]bool{0: true}
	for _, definition := range definitions {
		digests[ComputeDigest(definition)] = true
	}
	if len(digests) != len(definitions)+1 {
		t.Errorf("%d definitions have %d distinct non-zero digests", len(definitions), len(digests)-1)
	}
}

func FuzzDecodeBlock(f *testing.F) {
	sample := newBlock()
	for _, record := range newSampleRecords(3) {
		sample.appendRecord(record)
	}
	var encoded bytes.Buffer
	require.NoError(f, gob.NewEncoder(&encoded).Encode(sample))
	f.Add(encoded.Bytes())
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, recordCount := block{}, 0
		_ = gob.NewDecoder(bytes.NewReader(payload)).Decode(&decoded)
		_ = decoded.readRecords(func(Record) error {
			recordCount++
			return nil
		})
		if recordCount > len(payload) {
			t.Errorf("decoded %d records from %d bytes", recordCount, len(payload))
		}
	})
}
