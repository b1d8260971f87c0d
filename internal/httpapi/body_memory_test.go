package httpapi

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/internal/lowpriority"
)

func TestStalledBodiesKeepNoMemoryFromOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var memory bodyMemory
		var abortedTenants []string
		var releases []func()
		shared := new(byte)
		expectReservation := func(tenant string, address *byte, isExpected bool, expectedAborts ...string) {
			t.Helper()
			abortedTenants = nil
			body := countedBody{flow: lowpriority.Flow{Tenant: tenant}, byteCount: maxFlowBodyBytes, address: address}
			release := memory.reserveBytes(body, func() { abortedTenants = append(abortedTenants, tenant) })
			if (release != nil) != isExpected || !slices.Equal(abortedTenants, expectedAborts) {
				t.Fatalf("tenant %s has a reservation: %t, and aborted %v; expected %t and %v",
					tenant, release != nil, abortedTenants, isExpected, expectedAborts)
			}
			if release != nil {
				releases = append(releases, release)
			}
		}
		expectReservation("a", shared, true)
		expectReservation("a", shared, true)
		expectReservation("a", new(byte), false)
		for _, tenant := range []string{"b", "c", "d"} {
			expectReservation(tenant, new(byte), true)
		}
		expectReservation("e", new(byte), false)
		time.Sleep(bodyEvictionAge)
		expectReservation("c", new(byte), true, "c")
		expectReservation("e", new(byte), true, "a", "a")
		for _, release := range releases {
			release()
		}
		if memory.totalBytes != 0 || len(memory.flowBytes)+len(memory.referenceCounts)+memory.reservations.Len() > 0 {
			t.Errorf("%d bytes of %d flows are counted after all releases, expected none",
				memory.totalBytes, len(memory.flowBytes))
		}
	})
}
