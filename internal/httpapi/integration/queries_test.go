package integration

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	benchmarkValidatorCount = 40_000
	queryConnectionCount    = 64
)

// queryLoad sends attester queries for Zipf-distributed validators over keep-alive connections.
type queryLoad struct {
	node    *daemon
	address string
	// interval is the time between one connection's requests. Zero sends each as soon as the last is answered.
	interval time.Duration
	// expectedText must occur in every response body.
	expectedText string
	count        atomic.Int64
}

// newQueryLoad accepts assigned and not_assigned.
func newQueryLoad(node *daemon, interval time.Duration) *queryLoad {
	return &queryLoad{node: node, address: node.address, interval: interval, expectedText: `assigned","dependent_root"`}
}

func (q *queryLoad) runConnections(ctx context.Context) {
	var group sync.WaitGroup
	for index := range queryConnectionCount {
		group.Go(func() {
			if err := q.sendQueries(ctx, index); err != nil {
				q.node.tb.Error(err)
			}
		})
	}
	group.Wait()
}

// sendQueries avoids net/http, whose client needs more CPU than the server under test.
func (q *queryLoad) sendQueries(ctx context.Context, connectionIndex int) error {
	connection, err := net.Dial("tcp", q.address)
	if err != nil {
		return err
	}
	defer connection.Close()
	reader := bufio.NewReader(connection)
	validators := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, benchmarkValidatorCount-1)
	sendAt := time.Now().Add(q.interval * time.Duration(connectionIndex) / queryConnectionCount)
	for ; ctx.Err() == nil; sendAt = sendAt.Add(q.interval) {
		time.Sleep(time.Until(sendAt))
		_, err := fmt.Fprintf(connection, "GET /v1/duties/attester/%d/%d HTTP/1.1\r\nHost: %s\r\n\r\n", q.node.getSlot(), validators.Uint64(), q.address)
		var line []byte
		for err == nil && !bytes.HasPrefix(line, []byte("{")) {
			line, err = reader.ReadSlice('\n')
		}
		if err != nil {
			return err
		}
		if !bytes.Contains(line, []byte(q.expectedText)) {
			return fmt.Errorf("response %s, expected %s", line, q.expectedText)
		}
		q.count.Add(1)
	}
	return nil
}

// BenchmarkQueries saturates the daemon and a trivial handler alternately, for one second each per iteration.
func BenchmarkQueries(b *testing.B) {
	node := newDaemon(b, benchmarkValidatorCount)
	queries, trivial := newQueryLoad(node, 0), &queryLoad{node: node, address: findFreeAddress(b), expectedText: trivialBody}
	startProcess(b, exec.Command(os.Args[0]), trivialAddressVariable+"="+trivial.address)
	waitUntilReady(b, trivial.address)
	for b.Loop() {
		for _, load := range []*queryLoad{queries, trivial} {
			ctx, cancel := context.WithTimeout(b.Context(), time.Second)
			load.runConnections(ctx)
			cancel()
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(queries.count.Load())/float64(b.N), "queries/s")
	b.ReportMetric(float64(trivial.count.Load())/float64(b.N), "trivial/s")
	b.ReportMetric(100*float64(queries.count.Load())/float64(trivial.count.Load()), "percent")
}
