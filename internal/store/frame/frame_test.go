package frame

import (
	"fmt"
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
	changes := Changes{
		Fences: []record.Fence{{Indices: []duty.ValidatorIndex{2}}}, Locks: []record.Lock{{IsConfirmed: true}}, List: 3,
		Earliest: time.Unix(4, 0).UTC(),
	}
	return Metadata{Changes: changes,
		Events: []Event{{Header: duty.Event{Kind: duty.DutyEvent, Status: duty.Missed, Reason: "any text"}, IsOutcome: true}},
		Checkpoint: &Checkpoint{
			State:           State{Changes: changes},
			EarlierSegments: []SegmentSummary{{Number: 1, Contents: Contents{KeyTables: []uint64{5}}}},
		}}
}

func TestEntryOfAnUnknownKindIsSkipped(t *testing.T) {
	expected := newSampleMetadata()
	block := AppendMetadata(nil, &expected)
	actual, err := DecodeMetadata(codec.AppendChecksum(codec.AppendEntry(block[:len(block)-codec.ChecksumSize], 200,
		[]byte("later")), 0))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("DecodeMetadata = %+v, %v; expected %+v", actual, err, expected)
	}
}

// FuzzDecodeBlock gives the decoders content with a valid checksum. Accepted metadata must survive a round trip, and
// every row of accepted details must be readable.
func decodeIndices(block []byte) ([]duty.ValidatorIndex, error) {
	column, count, err := DecodeValidators(block)
	if err != nil {
		return nil, err
	}
	indices := make([]duty.ValidatorIndex, count)
	codec.UnpackColumn(&column, 0, indices)
	return indices, nil
}

// decodeDetailRows returns the rows of validators that a detail block holds. A name that is not inline is zero.
func decodeDetailRows(block []byte, validators []duty.ValidatorIndex) (*record.Rows, error) {
	details, err := DecodeDetails(block, len(validators))
	if err != nil {
		return nil, err
	}
	rows := &record.Rows{
		Validators: validators, Clusters: make([]record.ClusterKey, len(validators)),
		Definitions: make([]duty.Definition, len(validators)),
	}
	for rowIndex := range validators {
		rows.Clusters[rowIndex], rows.Definitions[rowIndex].PublicKey, _ = details.FindInlineName(rowIndex)
		details.FillDefinition(&rows.Definitions[rowIndex], rowIndex)
	}
	return rows, nil
}

func FuzzDecodeBlock(f *testing.F) {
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
		validators, err := decodeIndices(block)
		if err == nil {
			encodedBlock, _ := EncodeRows(&record.Rows{
				Validators: validators, Clusters: make([]record.ClusterKey, len(validators)),
			}, nil).GetBlocks()
			decoded, err := decodeIndices(encodedBlock)
			if require.NoError(t, err); !slices.Equal(decoded, validators) {
				t.Fatalf("validators %v became %v", validators, decoded)
			}
		}
		if first, err := decodeDetailRows(block, rows.Validators); err == nil {
			_, encodedBlock := EncodeRows(first, nil).GetBlocks()
			second, err := decodeDetailRows(encodedBlock, rows.Validators)
			require.NoError(t, err)
			if fmt.Sprint(first.Clusters, first.Definitions) != fmt.Sprint(second.Clusters, second.Definitions) {
				t.Fatalf("rows %+v became %+v", first, second)
			}
		}
	})
}
