package beaconhttp_test

import (
	"fmt"
	"testing"

	"bifrost.internal/dutyd/internal/dutyset"
)

func BenchmarkExecute(b *testing.B) {
	for _, rowCount := range []int{4, 40_000, 400_000} {
		b.Run(fmt.Sprint("attesters/", rowCount), func(b *testing.B) {
			body, request := formatResponse(formatRows(listIndices(rowCount), formatAttester)), newDutyRequest(b,
				dutyset.AttesterEndpoint, rowCount)
			client := newBodyClient(b, body)
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				if count := executeRequest(b, client, request).Set.GetDutyCount(); count != rowCount {
					b.Fatalf("%d duties, expected %d", count, rowCount)
				}
			}
		})
	}
	// The client returns one body for every request, so a lookup must fit into one batch.
	for _, rowCount := range []int{4, 40_000} {
		b.Run(fmt.Sprint("lookup/", rowCount), func(b *testing.B) {
			body, request := formatResponse(formatRows(listIndices(rowCount), formatValidator)), newLookupRequest(b, rowCount)
			client := newBodyClient(b, body)
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				if count := len(executeRequest(b, client, request).Registry.GetIndices()); count != rowCount {
					b.Fatalf("%d validators, expected %d", count, rowCount)
				}
			}
		})
	}
}
