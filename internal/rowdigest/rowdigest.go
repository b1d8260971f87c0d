// Package rowdigest lets a gateway compare two replicas' whole events while it receives only a few clusters' rows. The
// replica sends every duty event of the slot, with those rows and one more, the digest row, which stands for all rows
// of the event. See journal/gateway-replays.md.
package rowdigest

import (
	"crypto/sha256"
	"encoding/binary"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// RequestHeader asks for digest rows with the value "true". A server that does not know it sends none.
const RequestHeader = "Dutyd-Row-Digests"

// digestFlag is set in the validator index of a digest row, which so follows every validator's.
const digestFlag duty.ValidatorIndex = 1 << 63

// AppendRow adds the digest of rows to an event that has cluster keys and no definitions.
func AppendRow(event *duty.Event, rows *record.Rows) {
	digest := sha256.New()
	var array [4 << 10]byte
	buffer := array[:0]
	for rowIndex, validator := range rows.Validators {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(validator))
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(rows.Clusters[rowIndex]))
		if len(buffer) == len(array) {
			digest.Write(buffer)
			buffer = buffer[:0]
		}
	}
	digest.Write(buffer)
	value := duty.ValidatorIndex(binary.LittleEndian.Uint64(digest.Sum(nil)))
	event.Validators = append(event.Validators, digestFlag|value)
	event.ClusterKeys = append(event.ClusterKeys, 0)
}

// HasRow reports whether the event's last row is a digest row.
func HasRow(event *duty.Event) bool {
	return len(event.Validators) > 0 && event.Validators[len(event.Validators)-1] >= digestFlag
}

// RemoveRow returns the rows before the last one. They can be empty.
func RemoveRow(rows *record.Rows) *record.Rows {
	rowCount := rows.Len() - 1
	return &record.Rows{Validators: rows.Validators[:rowCount], Clusters: rows.Clusters[:rowCount]}
}
