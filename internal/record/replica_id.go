package record

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// NewReplicaID returns an ID that ends with its creation time, because the store's earlier records can be a copy.
// randomText has no hyphen.
func NewReplicaID(randomText string, now time.Time) string {
	return fmt.Sprint(randomText, "-", now.Unix())
}

// ParseReplicaCreationTime returns the time of NewReplicaID, rounded down to seconds. An ID of release 0.4.0 has
// none, and yields the Unix epoch.
func ParseReplicaCreationTime(id string) time.Time {
	_, text, _ := strings.Cut(id, "-")
	seconds, _ := strconv.ParseInt(text, 10, 64)
	return time.Unix(seconds, 0)
}
