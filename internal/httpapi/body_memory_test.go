package httpapi

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/test/require"
)

func TestBodyAtBothLimitsAbortsItsOwnFlowsAndThenAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var memory bodyMemory
		var abortedTenants []string
		reserveBytes := func(tenant string, byteCount int) *bodyReservation {
			body := countedBody{flow: lowpriority.Flow{Tenant: tenant}, byteCount: byteCount, address: new(byte)}
			return memory.reserveBytes(body, func() { abortedTenants = append(abortedTenants, tenant) })
		}
		own := reserveBytes("own", maxFlowBodyBytes)
		reserveBytes("other", maxBodyMemoryBytes)
		memory.recordProgress([]*bodyReservation{own})
		time.Sleep(bodyEvictionAge)
		if reserveBytes("own", 1) == nil || !slices.Equal(abortedTenants, []string{"own", "other"}) {
			t.Errorf("the aborted tenants are %v, expected a reservation after own and other", abortedTenants)
		}
	})
}

func TestStalledBodiesKeepNoMemoryFromOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var memory bodyMemory
		var abortedTenants []string
		var reservations []*bodyReservation
		shared := new(byte)
		expectReservation := func(tenant string, address *byte, isExpected bool, expectedAborts ...string) {
			t.Helper()
			abortedTenants = nil
			body := countedBody{flow: lowpriority.Flow{Tenant: tenant}, byteCount: maxFlowBodyBytes, address: address}
			reservation := memory.reserveBytes(body, func() { abortedTenants = append(abortedTenants, tenant) })
			if (reservation != nil) != isExpected || !slices.Equal(abortedTenants, expectedAborts) {
				t.Fatalf("tenant %s has a reservation: %t, and aborted %v; expected %t and %v",
					tenant, reservation != nil, abortedTenants, isExpected, expectedAborts)
			}
			if reservation != nil {
				reservations = append(reservations, reservation)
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
		for _, reservation := range reservations {
			memory.releaseBytes(reservation)
		}
		if memory.totalBytes != 0 || len(memory.flowBytes)+len(memory.referenceCounts)+memory.reservations.Len() > 0 {
			t.Errorf("%d bytes of %d flows are counted after all releases, expected none",
				memory.totalBytes, len(memory.flowBytes))
		}
	})
}

// pipeWriter writes a response's body to a connection without a buffer.
type pipeWriter struct {
	http.ResponseWriter
	connection net.Conn
}

func (w pipeWriter) Write(data []byte) (int, error) { return w.connection.Write(data) }

func TestStalledBodyIsAbortedBeforeAnOlderOneThatProgresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partCount = 3
		s := newFixture(t).server
		startTransfer := func() net.Conn {
			reader, writer := net.Pipe()
			t.Cleanup(func() { reader.Close() })
			ctx := attachConnection(t.Context(), &connection{Conn: writer, server: s})
			go func() {
				defer writer.Close()
				body := make([]byte, partCount*bytesPerTask, maxFlowBodyBytes/2)
				request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
				if err := s.writeLargeBody(pipeWriter{httptest.NewRecorder(), writer}, request, body); err != nil {
					t.Errorf("writeLargeBody() = %v, expected nil", err)
				}
			}()
			synctest.Wait()
			return reader
		}
		active, stalled := startTransfer(), startTransfer()
		time.Sleep(bodyEvictionAge)
		_, err := io.CopyN(io.Discard, active, bytesPerTask)
		require.NoError(t, err)
		synctest.Wait()
		startTransfer()
		activeBytes, _ := io.Copy(io.Discard, active) // The end of either transfer is io.EOF.
		stalledBytes, _ := io.Copy(io.Discard, stalled)
		if expected := int64((partCount - 1) * bytesPerTask); activeBytes != expected || stalledBytes != 0 {
			t.Errorf("the active transfer had %d more bytes and the stalled one %d, expected %d and 0",
				activeBytes, stalledBytes, expected)
		}
	})
}
