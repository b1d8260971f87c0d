package integration

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
)

// latencies keeps, per metric and event, the latency of the subscriber that was served last.
type latencies struct {
	mutex   sync.Mutex
	metrics map[string]map[duty.EventID]time.Duration
}

func (l *latencies) addSample(metric string, id duty.EventID, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.metrics[metric] == nil {
		l.metrics[metric] = map[duty.EventID]time.Duration{}
	}
	l.metrics[metric][id] = max(l.metrics[metric][id], latency)
}

func (l *latencies) reportMetrics(b *testing.B) {
	for metric, events := range l.metrics {
		var milliseconds []float64
		for _, latency := range events {
			milliseconds = append(milliseconds, latency.Seconds()*1000)
		}
		slices.Sort(milliseconds)
		b.ReportMetric(milliseconds[len(milliseconds)/2], metric+"-p50-ms")
		b.ReportMetric(slices.Max(milliseconds), metric+"-max-ms")
	}
}

// timedConnection records when the socket last returned data, which excludes the client's decoding.
type timedConnection struct {
	net.Conn
	lastReadAt atomic.Int64
}

func (c *timedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.lastReadAt.Store(time.Now().UnixNano())
	return count, err
}

// deliveryRun measures event latencies for one slot per iteration.
type deliveryRun struct {
	*daemon
	latencies
	b         *testing.B
	ctx       context.Context
	cancel    context.CancelFunc
	group     sync.WaitGroup
	measuring atomic.Bool
}

func newDeliveryRun(b *testing.B, validatorCount int) *deliveryRun {
	run := &deliveryRun{daemon: newDaemon(b, validatorCount), b: b}
	run.metrics = map[string]map[duty.EventID]time.Duration{}
	run.ctx, run.cancel = context.WithCancel(b.Context())
	b.Cleanup(run.group.Wait)
	return run
}

// readEvents checks that slots are consecutive, and passes events to observe during the measurement.
func (r *deliveryRun) readEvents(subscription *client.Subscription, observe func(*duty.Event)) {
	defer subscription.Close()
	for slot := duty.Slot(0); ; {
		event, err := subscription.Next(context.Background())
		if err != nil {
			if !errors.Is(err, io.EOF) && r.ctx.Err() == nil {
				r.b.Error(err)
			}
			return
		}
		if event.Kind == duty.SlotEvent && slot != 0 && event.Slot != slot+1 {
			r.b.Errorf("slot %d follows slot %d", event.Slot, slot)
		}
		if slot = event.Slot; r.measuring.Load() {
			observe(&event)
		}
	}
}

func (r *deliveryRun) startSubscriber(transport *http.Transport, options duty.SubscribeOptions, observe func(*duty.Event)) {
	subscription, err := r.newClient(transport).Subscribe(r.ctx, options)
	requireNoError(r.b, err)
	r.group.Go(func() { r.readEvents(subscription, observe) })
}

// measureDelivery adds one unfiltered subscriber to the load that the caller has started.
func (r *deliveryRun) measureDelivery() {
	socket, err := net.Dial("tcp", r.address)
	requireNoError(r.b, err)
	connection := &timedConnection{Conn: socket}
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil }}
	r.startSubscriber(transport, duty.SubscribeOptions{Types: []duty.Type{duty.Proposer, duty.Attester, duty.Aggregator}}, func(event *duty.Event) {
		if event.Kind == duty.DutyEvent {
			r.observeDuty(event, time.Unix(0, connection.lastReadAt.Load()), time.Now())
		}
	})
	time.Sleep(2 * slotDuration)
	r.measuring.Store(true)
	for r.b.Loop() {
		time.Sleep(slotDuration)
	}
	r.measuring.Store(false)
}

func (r *deliveryRun) observeDuty(event *duty.Event, receivedAt, decodedAt time.Time) {
	switch {
	case event.Status != duty.Fired || len(event.Definitions) != len(event.Validators):
		r.b.Errorf("event %s is %s %s with %d definitions, expected fired with %d", event.ID, event.Status, event.Reason, len(event.Definitions), len(event.Validators))
	case event.Type == duty.Proposer:
		r.addSample("proposal-due-to-received", event.ID, receivedAt.Sub(event.DueAt))
	default:
		r.addSample("due-to-durable", event.ID, event.FiredAt.Sub(event.DueAt))
		r.addSample("due-to-received", event.ID, receivedAt.Sub(event.DueAt))
		r.addSample("durable-to-received", event.ID, receivedAt.Sub(event.FiredAt))
		r.addSample("durable-to-decoded", event.ID, decodedAt.Sub(event.FiredAt))
	}
}

func (r *deliveryRun) reportResults() {
	r.cancel()
	r.group.Wait()
	r.b.ReportMetric(0, "ns/op")
	r.reportMetrics(r.b)
}

func BenchmarkOneSubscriber(b *testing.B) {
	for _, validatorCount := range []int{benchmarkValidatorCount, 1_000_000} {
		b.Run(fmt.Sprint(validatorCount), func(b *testing.B) {
			run := newDeliveryRun(b, validatorCount)
			run.measureDelivery()
			run.reportResults()
		})
	}
}

// BenchmarkQueriesAndReplay adds 20,000 queries/s and 32 subscribers that replay 100 slots in a loop.
// All of those slots have records from the 100th iteration on.
func BenchmarkQueriesAndReplay(b *testing.B) {
	run := newDeliveryRun(b, benchmarkValidatorCount)
	queries, start := newQueryLoad(run.daemon, time.Second*queryConnectionCount/20_000), time.Now()
	run.group.Go(func() { queries.runConnections(run.ctx) })
	apiClient := run.newClient(&http.Transport{})
	var replayedCount atomic.Int64
	for range 32 {
		run.group.Go(func() {
			for run.ctx.Err() == nil && !b.Failed() {
				slot := run.getSlot() - 2
				subscription, err := apiClient.Subscribe(run.ctx, duty.SubscribeOptions{FromSlot: new(slot - 99), ToSlot: &slot})
				if err == nil {
					run.readEvents(subscription, func(*duty.Event) { replayedCount.Add(1) })
				} else if run.ctx.Err() == nil {
					b.Error(err)
				}
			}
		})
	}
	run.measureDelivery()
	run.reportResults()
	b.ReportMetric(float64(queries.count.Load())/time.Since(start).Seconds(), "queries/s")
	b.ReportMetric(float64(replayedCount.Load())/b.Elapsed().Seconds(), "replayed-events/s")
}

// BenchmarkClusterSubscribers adds one subscriber for each of 10,000 clusters.
func BenchmarkClusterSubscribers(b *testing.B) {
	run, transport := newDeliveryRun(b, benchmarkValidatorCount), &http.Transport{}
	for clusterIndex := range benchmarkValidatorCount / clusterSize {
		run.startSubscriber(transport, duty.SubscribeOptions{Cluster: getClusterID(clusterIndex)}, func(event *duty.Event) {
			isForeign := func(index duty.ValidatorIndex) bool { return int(index)/clusterSize != clusterIndex }
			switch {
			case event.Kind == duty.SlotEvent:
				run.addSample("last-cluster-slot", event.ID, time.Since(event.SlotStart)-scheduler.DefaultMaxDrift)
			case event.Status != duty.Fired || slices.ContainsFunc(event.Validators, isForeign):
				b.Errorf("cluster %d received %s with validators %v", clusterIndex, event.Status, event.Validators)
			default:
				run.addSample("last-cluster-"+event.Type.String(), event.ID, time.Since(event.FiredAt))
			}
		})
	}
	run.measureDelivery()
	start := time.Now()
	requireNoError(b, errors.Join(run.process.Process.Signal(syscall.SIGTERM), run.process.Wait()))
	b.ReportMetric(time.Since(start).Seconds()*1000, "exit-ms")
	b.ReportMetric(float64(run.process.ProcessState.SysUsage().(*syscall.Rusage).Maxrss), "maxrss")

	exitSlot := run.getSlot()
	waitUntil(b, "the next slot starts", func() bool { return run.getSlot() > exitSlot })
	start = time.Now()
	run.startProcess()
	waitUntil(b, "every subscriber has resumed", func() bool {
		time.Sleep(100 * time.Millisecond) // A status with 10,000 subscribers takes milliseconds to encode.
		status, err := run.newClient(transport).GetStatus(run.ctx)
		return err == nil && len(status.Subscribers) >= benchmarkValidatorCount/clusterSize &&
			!slices.ContainsFunc(status.Subscribers, func(subscriber duty.SubscriberStatus) bool { return subscriber.Slot <= exitSlot })
	})
	b.ReportMetric(time.Since(start).Seconds()*1000, "resume-ms")
	run.reportResults()
}

// BenchmarkLoopbackWrite is the floor of durable-to-received: one write of an event's size to an idle reader.
func BenchmarkLoopbackWrite(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(b, err)
	defer listener.Close()
	receiver, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(b, err)
	defer receiver.Close()
	sender, err := listener.Accept()
	requireNoError(b, err)
	defer sender.Close()

	results := latencies{metrics: map[string]map[duty.EventID]time.Duration{}}
	payload, buffer, sentAt := make([]byte, 320_000), make([]byte, 320_000), make(chan time.Time, 1)
	for slot := duty.Slot(0); b.Loop(); slot++ {
		time.AfterFunc(slotDuration/3, func() {
			sentAt <- time.Now()
			_, _ = sender.Write(payload) // The read below reports a failure.
		})
		_, err := io.ReadFull(receiver, buffer)
		requireNoError(b, err)
		results.addSample("write-to-received", duty.EventID{Slot: slot}, time.Since(<-sentAt))
	}
	b.ReportMetric(0, "ns/op")
	results.reportMetrics(b)
}
