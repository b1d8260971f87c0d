package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
)

const (
	// The files take turns, so they hold the latest signature's range of slotsPerSignatureFile slots and two more.
	signatureFileCount, slotsPerSignatureFile = 3, 32
	signatureLengthSize                       = 8
)

// signatureLog holds the first signature of each recent duty, in unsynced files of the runtime directory.
//
// Invariant: a file whose header is of this boot and this store has every accepted signature of its slots from
// firstSlot on, if signedLogs names the store's newest log. Without such a file, the slots of the earlier processes'
// records are unknown.
type signatureLog struct {
	// storeID, inheritedLogID and inheritedEndSlot are set by Open. inheritedLogID is that of the earlier processes' newest
	// log, and none of them has a record of inheritedEndSlot or later.
	storeID, inheritedLogID uint64
	inheritedEndSlot        duty.Slot
	signedLogs              signedLogRecord

	mutex    sync.Mutex
	isLoaded bool
	files    [signatureFileCount]signatureFile
}

type signatureFile struct {
	*runtimeFile
	// firstSlot is the first slot whose signatures are all known, and endSlot follows the last one that has any.
	firstSlot, endSlot duty.Slot
	digests            map[slotDuties]map[duty.ValidatorIndex]uint64
	// unreadBlocks holds the earlier processes' verified blocks until their slot is used, so that a start is fast.
	unreadBlocks map[duty.Slot][]*codec.Decoder
	// length is the number of valid bytes. It is zero while the file is deleted.
	length int64
}

type slotDuties struct {
	dutyType duty.Type
	slot     duty.Slot
}

func newSignatureLog(baseFile runtimeFile) *signatureLog {
	l := &signatureLog{signedLogs: signedLogRecord{file: baseFile.appendExtension(".signed-logs")}}
	for index := range l.files {
		l.files[index].runtimeFile = baseFile.appendExtension(fmt.Sprint(".signatures", index))
	}
	return l
}

func (l *signatureLog) setStore(storeID uint64, c *catalog) {
	l.storeID = storeID
	for _, s := range c.selectSegments(func(s *segment) bool { return !s.Slots.IsEmpty() }) {
		l.inheritedEndSlot = max(l.inheritedEndSlot, s.Slots.Last+1)
	}
	for _, s := range c.selectSegments(func(s *segment) bool { return s.FileID != 0 }) {
		l.inheritedLogID = s.FileID
	}
	l.signedLogs.committedID = l.inheritedLogID
}

// AddSignatures returns the status of each signature, and keeps the first of each duty for later processes. It never
// syncs, and does not touch the data directory. It returns an error only if a file can be neither written nor deleted.
//
// The first call loads or creates the files. Call it once without signatures at a start, because the next process
// cannot tell a missing file from a lost one.
func (s *Store) AddSignatures(signatures []record.Signature) (statuses []record.SignatureStatus, err error) {
	err = s.runWriter(func() error {
		l := s.signatures
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.loadFiles()
		for len(signatures) > 0 {
			slot, count := signatures[0].Slot, 1
			for count < len(signatures) && signatures[count].Slot == slot {
				count++
			}
			file := &l.files[slot/slotsPerSignatureFile%signatureFileCount]
			if statuses, err = file.addSignatures(l.storeID, statuses, signatures[:count]); err != nil {
				return fmt.Errorf("save the signatures of slot %d: %w", slot, err)
			}
			signatures = signatures[count:]
		}
		return nil
	})
	return statuses, err
}

func (l *signatureLog) loadFiles() {
	if l.isLoaded {
		return
	}
	l.isLoaded = true
	isComplete, hasAllHeaders := l.signedLogs.hasSavedLogID(l.inheritedLogID), true
	if isComplete {
		l.signedLogs.startSaving() // A kill while the files are read must not invalidate them.
	}
	for index := range l.files {
		file := &l.files[index]
		if !isComplete || file.readSignatures(l.storeID) != nil {
			file.resetFile(l.storeID, l.inheritedEndSlot)
		}
		hasAllHeaders = hasAllHeaders && file.length > 0
	}
	if !isComplete && hasAllHeaders { // A failed reset can leave the incomplete content.
		l.signedLogs.startSaving()
	}
}

func (f *signatureFile) readSignatures(storeID uint64) error {
	content, err := f.readContent(math.MaxInt64)
	if err != nil {
		return err
	}
	blocks := codec.NewDecoder(content)
	readBlock := func() *codec.Decoder {
		return codec.NewBlockDecoder(blocks.ReadSlice(int(min(blocks.ReadUint64(), uint64(len(content))))))
	}
	block := readBlock()
	block.RequireCondition(string(block.ReadSlice(len(f.bootDigest))) == string(f.bootDigest[:]))
	block.RequireCondition(block.ReadUint64() == storeID)
	f.firstSlot = duty.Slot(block.ReadUint64())
	f.digests = map[slotDuties]map[duty.ValidatorIndex]uint64{}
	f.unreadBlocks = map[duty.Slot][]*codec.Decoder{}
	f.length = int64(len(content))
	for err = block.CheckComplete(); err == nil && !blocks.IsAtEnd(); err = block.GetError() {
		block = readBlock()
		slot := duty.Slot(block.ReadUvarint())
		f.endSlot = max(f.endSlot, slot+1)
		f.unreadBlocks[slot] = append(f.unreadBlocks[slot], block)
	}
	return err
}

func (f *signatureFile) decodeBlocks(slot duty.Slot) {
	for _, block := range f.unreadBlocks[slot] {
		for block.GetError() == nil && !block.IsAtEnd() {
			dutyType, validator := duty.Type(block.ReadUvarint()), duty.ValidatorIndex(block.ReadUvarint())
			f.getDigests(dutyType, slot)[validator] = block.ReadUint64()
		}
	}
	delete(f.unreadBlocks, slot)
}

func (f *signatureFile) getDigests(dutyType duty.Type, slot duty.Slot) map[duty.ValidatorIndex]uint64 {
	key := slotDuties{dutyType, slot}
	if f.digests[key] == nil {
		f.digests[key] = map[duty.ValidatorIndex]uint64{}
	}
	return f.digests[key]
}

// resetFile drops all signatures. If the header cannot be written, length stays zero.
func (f *signatureFile) resetFile(storeID uint64, firstSlot duty.Slot) {
	*f = signatureFile{
		runtimeFile: f.runtimeFile, firstSlot: firstSlot, digests: map[slotDuties]map[duty.ValidatorIndex]uint64{},
	}
	if f.writeLength(0) == nil {
		_ = f.appendBlock(codec.AppendUint64s(f.bootDigest[:], storeID, uint64(firstSlot))) // saveBlock checks length.
	}
}

// addSignatures appends the status of each of signatures, which have one slot, to statuses.
func (f *signatureFile) addSignatures(
	storeID uint64, statuses []record.SignatureStatus, signatures []record.Signature,
) ([]record.SignatureStatus, error) {
	slot := signatures[0].Slot
	if f.endSlot > 0 && slot/slotsPerSignatureFile > (f.endSlot-1)/slotsPerSignatureFile {
		f.resetFile(storeID, max(f.firstSlot, f.endSlot))
	}
	f.decodeBlocks(slot)
	var added []record.Signature
	block := codec.AppendUvarints(nil, uint64(slot))
	for _, signature := range signatures {
		digests, status := f.getDigests(signature.Type, slot), record.SignatureFirst
		switch digest, exists := digests[signature.Validator]; {
		case slot < f.firstSlot:
			status = record.SignatureUnknown
		case !exists:
			digests[signature.Validator] = signature.Digest
			added = append(added, signature)
			block = codec.AppendUvarints(block, uint64(signature.Type), uint64(signature.Validator))
			block = codec.AppendUint64s(block, signature.Digest)
		case digest != signature.Digest:
			status = record.SignatureConflicting
		}
		statuses = append(statuses, status)
	}
	if len(added) == 0 {
		return statuses, nil
	}
	if err := f.saveBlock(block); err != nil {
		for _, signature := range added {
			delete(f.getDigests(signature.Type, slot), signature.Validator)
		}
		return nil, err
	}
	f.endSlot = max(f.endSlot, slot+1)
	return statuses, nil
}

// saveBlock deletes a file that cannot be appended to, which needs neither free space nor a file descriptor.
func (f *signatureFile) saveBlock(block []byte) error {
	if f.length > 0 && f.appendBlock(block) == nil {
		return nil
	}
	if err := f.fileSystem.RemoveFile(f.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.length = 0
	return nil
}

func (f *signatureFile) appendBlock(content []byte) error {
	encoded := codec.AppendUint64s(nil, uint64(len(content)+codec.ChecksumSize))
	encoded = codec.AppendChecksum(append(encoded, content...), signatureLengthSize)
	writer, err := f.openWriter()
	if err != nil {
		return err
	}
	if err := errors.Join(writer.WriteBuffers(f.length, encoded), writer.Close()); err != nil {
		return err
	}
	f.length += int64(len(encoded))
	return nil
}
