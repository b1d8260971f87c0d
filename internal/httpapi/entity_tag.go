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
	"bifrost.internal/dutyd/internal/lowpriority"
)

// findEntityTag reports whether the header If-None-Match is "*" or has the tag of result. Only a request with that
// header gets an ETag, which takes 3 ms for a slot of 1,000,000 validators.
func (s *server) findEntityTag(
	request *http.Request, result duty.SetResult, isShared bool,
) (entityTag string, isKnown bool) {
	knownTags := request.Header.Get("If-None-Match")
	if knownTags == "" || result.Definitions.Len() <= maxInlineRowCount {
		return "", false
	}
	getTag := sync.OnceValue(func() string { return s.computeEntityTag(getFlow(request), result) })
	if isShared {
		cached, isCached := s.entityTags.LoadOrStore(result, getTag)
		if !isCached {
			time.AfterFunc(cacheLifetime, func() { s.entityTags.Delete(result) })
		}
		getTag = cached.(func() string)
	}
	return getTag(), knownTags == "*" || strings.Contains(knownTags, getTag())
}

// writeEntityTag takes the results of findEntityTag, and answers 304 if isKnown.
func writeEntityTag(writer http.ResponseWriter, entityTag string, isKnown bool) (isWritten bool) {
	if entityTag != "" {
		writer.Header().Set("ETag", entityTag)
	}
	if isKnown {
		writer.WriteHeader(http.StatusNotModified)
	}
	return isKnown
}

// computeEntityTag hashes every value of result, so that all processes give equal results equal tags.
func (s *server) computeEntityTag(flow lowpriority.Flow, result duty.SetResult) string {
	hash := sha256.New()
	hash.Write(fmt.Appendf(nil, "%q %q %s", result.Status, result.Reason, result.DependentRoot))
	var encoded []byte
	for key := (pageKey{result: result}); key.getRowCount() > 0; key.index++ {
		s.Budget.RunBulkTask(flow, func() {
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
