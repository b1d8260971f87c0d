package store

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/codec"
)

const (
	listExtension = ".list"
	setExtension  = ".set"
	copyExtension = ".copy"
	// manifestCopyCount files alternate, so that a torn write leaves the last synced manifest.
	manifestCopyCount = 2
	// manifestHeaderSize holds the block's length, its sequence number and the head slot.
	manifestHeaderSize = 3 * 8
)

func getListName(id record.ListID) string { return fmt.Sprintf("%016x%s", uint64(id), listExtension) }

func getSetCopyName(digest record.SetDigest) string {
	return hex.EncodeToString(digest[:]) + copyExtension
}

func getSetName(digest record.SetDigest) string { return hex.EncodeToString(digest[:]) + setExtension }

func getManifestName(sequence uint64) string {
	return fmt.Sprintf("manifest.%d", sequence%manifestCopyCount)
}

// manifest is the saved state without the content of its sets and its list.
type manifest struct {
	// sequence counts the versions. It and headSlot precede the JSON.
	sequence uint64
	headSlot duty.Slot

	Spec            *duty.ChainSpec  `json:"spec"`
	IsSpecConfirmed bool             `json:"spec_confirmed"`
	KeyTables       []uint64         `json:"key_tables"`
	Sets            []manifestSet    `json:"sets"`
	Lookup          manifestLookup   `json:"lookup,omitzero"`
	MaxDrift        time.Duration    `json:"max_drift,omitzero"`
	ClosedRange     record.TimeRange `json:"closed_range,omitzero"`
	// InvertsParity is set if an orphaned-sets file that could not be cleared has the parity of sequence.
	InvertsParity bool `json:"inverts_parity,omitempty"`
	// RaisesPruneLimit is false if the writer is release 0.4.0 or older, which prunes without raising that limit.
	RaisesPruneLimit bool `json:"raises_prune_limit,omitempty"`

	StalledBranches     []stored.LaggingBranch `json:"stalled_branches,omitempty"`
	HasRefutedClaim     bool                   `json:"refuted_claim,omitempty"`
	SlotTime            record.SlotTime        `json:"slot_time,omitzero"`
	HasScheduleConflict bool                   `json:"schedule_conflict,omitempty"`
	ProvenChangeEpoch   duty.Epoch             `json:"proven_change_epoch,omitzero"`
}

// manifestLookup dates the lookup results of one list.
type manifestLookup struct {
	List        record.ListID `json:"list"`
	Epoch       duty.Epoch    `json:"epoch"`
	SourceEpoch duty.Epoch    `json:"source_epoch"`
}

type manifestSet struct {
	Endpoint     dutyset.Endpoint `json:"endpoint"`
	Epoch        duty.Epoch       `json:"epoch"`
	Root         duty.Root        `json:"root"`
	IsFinal      bool             `json:"final"`
	IsOrphaned   bool             `json:"orphaned"`
	IsOfDowntime bool             `json:"of_downtime,omitempty"`
	Digest       duty.Root        `json:"digest"`
}

// manifestWriter holds what the last write stored.
type manifestWriter struct {
	// syncedSequence names the copy that must not be overwritten.
	syncedSequence uint64
	syncedParity   int64
	// syncedBody is nil until this process has synced a manifest, and after a failed write, which a start can still
	// read.
	syncedBody     []byte
	syncedHeadSlot duty.Slot
	// syncedSets is that of the copy that must not be overwritten. Their files must stay.
	syncedSets    []manifestSet
	isEntrySynced [manifestCopyCount]bool
}

// findSyncedDigest returns the digest that the last manifest has for the endpoint, epoch and root of set.
func (w *manifestWriter) findSyncedDigest(set *stored.Set) (digest record.SetDigest, isFound bool) {
	for _, synced := range w.syncedSets {
		if synced.Endpoint == set.Endpoint && synced.Epoch == set.Epoch && synced.Root == set.Root {
			return record.SetDigest(synced.Digest), true
		}
	}
	return digest, false
}

// writeManifest makes m durable, unless it equals the last manifest. orphanedSetsLength does not refer to the result.
func (w *manifestWriter) writeManifest(directory *dataDirectory, m *manifest, orphanedSetsLength int64) error {
	sequence := w.syncedSequence + 1
	m.sequence, m.InvertsParity = sequence, orphanedSetsLength != 0 && orphanedSetsLength&1 == int64(sequence&1)
	body, err := json.Marshal(m)
	if err != nil || m.headSlot == w.syncedHeadSlot && bytes.Equal(body, w.syncedBody) {
		return err
	}
	writer, err := directory.openWriter(getManifestName(sequence))
	if err != nil {
		return err
	}
	header := codec.AppendUint64s(nil, uint64(manifestHeaderSize+len(body)+codec.ChecksumSize), sequence,
		uint64(m.headSlot))
	w.syncedBody = nil
	if err = writer.WriteBuffers(0, codec.AppendChecksum(append(header, body...), 0)); err == nil {
		err = writer.Sync()
	}
	if isEntrySynced := &w.isEntrySynced[sequence%manifestCopyCount]; err == nil && !*isEntrySynced {
		err = directory.syncEntries()
		*isEntrySynced = err == nil
	}
	if err = errors.Join(err, writer.Close()); err == nil {
		w.syncedSequence, w.syncedBody, w.syncedHeadSlot, w.syncedSets = sequence, body, m.headSlot, m.Sets
		w.syncedParity = m.getParity()
	}
	return err
}

// readManifest returns the newest valid copy, or the zero value.
func readManifest(directory *dataDirectory) (newest manifest, err error) {
	for copyIndex := range uint64(manifestCopyCount) {
		m, err := directory.readManifestCopy(getManifestName(copyIndex))
		if ignoreCorruption(err) != nil {
			return manifest{}, err
		}
		if m.sequence > newest.sequence {
			newest = m
		}
	}
	return newest, nil
}

func (d *dataDirectory) readManifestCopy(name string) (m manifest, err error) {
	err = d.readFile(name, func(reader *fileReader) error {
		length := codec.NewDecoder(reader.readBytes(0, 8)).ReadUint64()
		block := reader.readBytes(0, int64(length))
		if len(block) < manifestHeaderSize+codec.ChecksumSize || codec.NewBlockDecoder(block).GetError() != nil ||
			json.Unmarshal(block[manifestHeaderSize:length-codec.ChecksumSize], &m) != nil {
			return codec.ErrCorrupt
		}
		m.sequence, m.headSlot = binary.LittleEndian.Uint64(block[8:]), duty.Slot(binary.LittleEndian.Uint64(block[16:]))
		return nil
	})
	return m, err
}
