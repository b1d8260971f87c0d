package store

import (
	"slices"
	"sync"

	"bifrost.internal/dutyd/internal/store/codec"
)

const signedLogRecordSize = 2*8 + codec.ChecksumSize

// signedLogRecord names the newest log of the last process that kept signatures. Each process writes its own logs, so
// another newest log shows that the signature files lack a process. It is safe for concurrent use.
type signedLogRecord struct {
	file *runtimeFile

	mutex    sync.Mutex
	isSaving bool
	// committedID is still the newest log after a kill or a failure of the first commit of currentID.
	committedID, currentID uint64
}

// confirmLogID follows each successful commit.
func (r *signedLogRecord) confirmLogID() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.committedID = r.currentID
}

// addLogID must precede the log's first frame.
func (r *signedLogRecord) addLogID(logID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if logID != r.currentID {
		r.currentID = logID
		r.writeFile()
	}
}

func (r *signedLogRecord) startSaving() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isSaving = true
	r.writeFile()
}

func (r *signedLogRecord) writeFile() {
	if r.isSaving { // After a failure, the next process takes the signatures for lost.
		_ = r.file.overwriteContent(codec.AppendUint64s(nil, r.committedID, r.currentID))
	}
}

func (r *signedLogRecord) hasSavedLogID(logID uint64) bool {
	content, _ := r.file.readContent(signedLogRecordSize) // The checksum rejects the result of a failed read.
	d := codec.NewBlockDecoder(content)
	return slices.Contains([]uint64{d.ReadUint64(), d.ReadUint64()}, logID) && d.CheckComplete() == nil
}
