package httpapi

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
)

// writeNotModified answers 304 if the header If-None-Match is "*" or has the tag of result. Only a request with that
// header gets an ETag, which takes 3 ms for a slot of 1,000,000 validators.
func (s *server) writeNotModified(
	writer http.ResponseWriter, request *http.Request, result duty.SetResult, isShared bool,
) (isWritten bool) {
	knownTags := request.Header.Get("If-None-Match")
	if knownTags == "" || result.Definitions.Len() <= maxInlineRowCount {
		return false
	}
	getTag := sync.OnceValue(func() string { return s.computeEntityTag(result) })
	if isShared {
		cached, isCached := s.entityTags.LoadOrStore(result, getTag)
		if !isCached {
			time.AfterFunc(cacheLifetime, func() { s.entityTags.Delete(result) })
		}
		getTag = cached.(func() string)
	}
	writer.Header().Set("ETag", getTag())
	if knownTags != "*" && !strings.Contains(knownTags, getTag()) {
		return false
	}
	writer.WriteHeader(http.StatusNotModified)
	return true
}

// computeEntityTag hashes every value of result, so that all processes give equal results equal tags.
func (s *server) computeEntityTag(result duty.SetResult) string {
	hash := sha256.New()
	hash.Write(fmt.Appendf(nil, "%q %q %s", result.Status, result.Reason, result.DependentRoot))
	var encoded []byte
	for key := (pageKey{result: result}); key.getRowCount() > 0; key.index++ {
		s.runBulkTask(func() {
			encoded = encoded[:0]
			for offset := range key.getRowCount() {
				encoded = appendDefinitionValues(encoded, result.Definitions.At(key.index*pageRowCount+offset))
			}
			hash.Write(encoded)
		})
	}
	return fmt.Sprintf(`"%x"`, hash.Sum(nil)[:sha256.Size/2])
}

// appendDefinitionValues appends a quarter of the bytes of the JSON.
func appendDefinitionValues(buffer []byte, definition duty.Definition) []byte {
	buffer = append(buffer, definition.PublicKey[:]...)
	for _, value := range [...]uint64{
		uint64(definition.ValidatorIndex), uint64(definition.Slot), definition.CommitteeIndex, definition.CommitteeLength,
		definition.CommitteesAtSlot, definition.ValidatorCommitteeIndex, uint64(len(definition.SyncCommitteeIndices)),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	for _, index := range definition.SyncCommitteeIndices {
		buffer = binary.AppendUvarint(buffer, uint64(index))
	}
	return buffer
}
