package frame

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/test/require"
)

func newSampleMetadata() Metadata {
	changes := Changes{Fences: []record.Fence{{Indices: []duty.ValidatorIndex{2}}}, Locks: []record.Lock{{IsConfirmed: true}}, List: 3, Earliest: time.Unix(4, 0).UTC()}
	return Metadata{Changes: changes, Events: []Event{{Header: duty.Event{Kind: duty.DutyEvent, Status: duty.Missed, Reason: "any text"}, IsOutcome: true}},
		Checkpoint: &Checkpoint{State: State{Changes: changes}, EarlierSegments: []SegmentSummary{{Number: 1, Contents: Contents{KeyTables: []uint64{5}}}}}}
}

func TestEntryOfAnUnknownKindIsSkipped(t *testing.T) {
	expected := newSampleMetadata()
	block := AppendMetadata(nil, &expected)
	actual, err := DecodeMetadata(codec.AppendChecksum(codec.AppendEntry(block[:len(block)-codec.ChecksumSize], 200, []byte("later")), 0))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("DecodeMetadata = %+v, %v; expected %+v", actual, err, expected)
	}
}

// FuzzDecodeBlock gives the decoders content with a valid checksum. Accepted metadata must survive a round trip, and
// every row of accepted details must be readable.
func FuzzDecodeBlock(f *testing.F) {
	const rowCount = 2
	rows := &record.Rows{Validators: []duty.ValidatorIndex{1, 2}, Clusters: []record.ClusterKey{3, 1 << 63},
		Definitions: []duty.Definition{{CommitteeLength: 500}, {SyncCommitteeIndices: []duty.SyncCommitteeIndex{9, 4}}}}
	validatorBlock, detailBlock := EncodeRows(rows, nil).GetBlocks()
	for _, block := range [][]byte{validatorBlock, detailBlock, AppendMetadata(nil, new(newSampleMetadata()))} {
		f.Add(block[:len(block)-codec.ChecksumSize])
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		block := codec.AppendChecksum(slices.Clone(content), 0)
		if metadata, err := DecodeMetadata(block); err == nil {
			decoded, err := DecodeMetadata(AppendMetadata(nil, &metadata))
			if require.NoError(t, err); !reflect.DeepEqual(decoded, metadata) {
				t.Fatalf("metadata %+v became %+v", metadata, decoded)
			}
		}
		if validators, count, err := DecodeValidators(block); err == nil {
			codec.UnpackColumn(&validators, 0, make([]uint64, count))
		}
		if details, err := DecodeDetails(block, rowCount); err == nil {
			for rowIndex := range rowCount {
				details.FindInlineName(rowIndex)
				details.FillDefinition(&duty.Definition{}, rowIndex)
			}
		}
	})
}
