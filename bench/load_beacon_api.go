//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	beaconClientRole   = "beacon-client"
	beaconUpstreamRole = "beacon-upstream"

	statePath           = "/eth/v2/debug/beacon/states/head"
	versionPath         = "/eth/v1/node/version"
	headRootPath        = "/eth/v1/beacon/blocks/head/root"
	registrationPath    = "/eth/v1/validator/register_validator"
	attestationsPath    = "/eth/v2/beacon/pool/attestations"
	attestationDataPath = "/eth/v1/validator/attestation_data?committee_index=0&slot="
	// The upstream never answers a request with hangQuery.
	hangQuery = "?hang"

	stateBytes = 64 << 20
	// largeBodyBytes is the largest list of SSZ attestations or registrations that the Beacon API accepts.
	largeBodyBytes = 32 << 20 / 720 * 720
	floodSize      = 3000
)

// floodMode is what each connection of a flood does.
type floodMode int

const (
	closedLoop floodMode = iota
	// reconnectLoop opens a connection for each request.
	reconnectLoop
	// stalledReader sends one request and reads nothing. stalledWriter also omits the request's last byte.
	stalledReader
	stalledWriter
)

// beaconFlood is a group of connections that send the same request. They reconnect at once after an error.
type beaconFlood struct {
	mode            floodMode
	connectionCount int
	path            string
	// body is nil for a GET.
	body []byte
}

// beaconLoadPhase is a load on the Beacon API.
type beaconLoadPhase struct {
	name string
	// floods come from the validator client's address. foreignFloods come from another, because nothing else
	// distinguishes their requests from those of its duties.
	floods, foreignFloods []beaconFlood
}

func (w *worker) listBeaconLoadPhases() []beaconLoadPhase {
	one, all := []byte(`["1"]`), fatal.RequireValue(json.Marshal(w.drawIndices(w.ValidatorCount)))
	large := make([]byte, largeBodyBytes/w.Divisor/720*720)
	const exitsPath = "/eth/v1/beacon/pool/voluntary_exits"
	return []beaconLoadPhase{
		{name: "idle"},
		{name: "small", foreignFloods: []beaconFlood{{closedLoop, floodSize, attesterPath, one}}},
		{name: "all", foreignFloods: []beaconFlood{{closedLoop, 256, attesterPath, all}}},
		{name: "forwarded", floods: []beaconFlood{{closedLoop, floodSize, versionPath, nil}}},
		{name: "states", floods: []beaconFlood{{closedLoop, 128, statePath, nil}}},
		{name: "storm", floods: []beaconFlood{{reconnectLoop, floodSize, versionPath, nil}}},
		{name: "streams", foreignFloods: []beaconFlood{{closedLoop, floodSize, headStreamPath + "?topics=head", nil}}},
		{name: "stalled", foreignFloods: []beaconFlood{{stalledReader, 500, attesterPath, all}}, floods: []beaconFlood{
			{stalledReader, 500, statePath, nil},
			{stalledWriter, 500, registrationPath, large[:len(large)/4]},
			{stalledWriter, floodSize / 2, "/", nil},
		}},
		{name: "uploads", floods: []beaconFlood{
			{closedLoop, 24, registrationPath, large},
			{closedLoop, 24, attestationsPath, large},
			{closedLoop, 24, exitsPath, large},
		}},
		{name: "settings", floods: []beaconFlood{{closedLoop, floodSize / 3, registrationPath, large[:720]}}},
		{name: "signing", foreignFloods: []beaconFlood{
			{closedLoop, floodSize / 4, attestationDataPath, nil},
			{closedLoop, floodSize / 4, headRootPath, nil},
			{closedLoop, floodSize / 4, headRootPath + hangQuery, nil},
			{closedLoop, floodSize / 4, exitsPath + hangQuery, large[:112]},
		}},
		{
			name:   "hung",
			floods: []beaconFlood{{closedLoop, floodSize / 2, statePath + hangQuery, nil}},
			foreignFloods: []beaconFlood{
				{closedLoop, floodSize / 2, registrationPath + hangQuery, large[:720]},
			},
		},
	}
}

// newSigningUpstreamHandler adds the routes that the simulated beacon node lacks. Each answers with its own path.
func newSigningUpstreamHandler() http.Handler {
	node, state := newUpstreamHandler(), make([]byte, stateBytes)
	pattern := regexp.MustCompile(`/pool/|/beacon/blocks$|/root$|/attestation_data$|/register_validator$`)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch path := request.URL.Path; { // dutyd can cancel any of these requests, so errors are ignored.
		case request.URL.Query().Has(hangQuery[1:]):
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
		case path == statePath:
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(state))
		case pattern.MatchString(path):
			_, _ = io.Copy(io.Discard, request.Body)
			fmt.Fprint(writer, path)
		default:
			node.ServeHTTP(writer, request)
		}
	})
}

// beaconLoadConfig is the configuration of a process that acts until the end of LastSlot.
type beaconLoadConfig struct {
	Instance            instance
	Chain               beacontest.ChainConfig
	Address, PhaseName  string
	FirstSlot, LastSlot duty.Slot
}

// measureBeaconAPILoad applies each load to one daemon with the gate. Beside it, it measures the firings and queries of
// the HTTP API, and a validator client.
func measureBeaconAPILoad(w *worker) {
	w.upstreamAddress = startServer(newRoleCommand(beaconUpstreamRole, w.newUpstreamConfig(noLatency)))
	d := w.initDaemon(publicKeyList)
	d.arguments = append(d.arguments, "--beacon-api-listen", "127.0.0.1:0", "--beacon-api-gate")
	d.startUntilReady()
	d.waitForBeaconEpoch("")
	address := strings.TrimPrefix(d.readBeaconAPIURL(), "http://")
	process := fatal.RequireValue(procfs.NewProc(d.process.GetID()))
	for _, phase := range w.listBeaconLoadPhases() {
		if !regexp.MustCompile(w.PhasePattern).MatchString(phase.name) {
			continue
		}
		if w.chain.GetSpec().SlotStart(w.getCurrentSlot() + 1).Before(time.Now().Add(slotDuration / 2)) {
			time.Sleep(slotDuration / 2) // The load and the client start before the measured slots.
		}
		measured := &worker{instance: w.instance, chain: w.chain}
		measured.SlotCount = min(w.SlotCount/minSlotCount, 3)
		slots := measured.selectMeasuredSlots()
		config := beaconLoadConfig{w.instance, w.chain.GetConfig(), address, phase.name, *slots.FromSlot, *slots.ToSlot}
		var group sync.WaitGroup
		group.Go(func() { fatal.ExitOnError(measured.collectSamples("load_", beaconLoadRole, config)) })
		group.Go(func() { fatal.ExitOnError(measured.collectSamples("client_", beaconClientRole, config)) })
		group.Go(func() {
			peakCount := 0
			for ; w.getCurrentSlot() <= config.LastSlot; time.Sleep(slotDuration / 10) {
				peakCount = max(peakCount, fatal.RequireValue(process.FileDescriptorsLen()))
			}
			measured.addValues("peak_descriptors", float64(peakCount))
		})
		measured.measurePhase(d, nil, 0)
		group.Wait()
		w.addSeries(phase.name+"/", measured.series)
	}
	w.addDuration("exit", d.terminateProcess())
}

// floodRun is a flood in progress.
type floodRun struct {
	beaconFlood
	worker  *worker
	dialer  net.Dialer
	address string
	// checksum is that of every successful response's body, or zero before the first one.
	checksum                               atomic.Uint32
	servedCount, refusedCount, brokenCount *atomic.Int64
}

func runBeaconLoad(config beaconLoadConfig) {
	w := newLoadWorker(config.Instance, config.Chain)
	growDescriptorTable(2 * floodSize)
	start := w.chain.GetSpec().SlotStart(config.FirstSlot).Add(-slotDuration / 8)
	end := w.chain.GetSpec().SlotStart(config.LastSlot + 1)
	ctx, cancel := context.WithDeadline(context.Background(), end)
	defer cancel()
	var servedCount, refusedCount, brokenCount atomic.Int64
	var connections sync.WaitGroup
	phases := w.listBeaconLoadPhases()
	phase := phases[slices.IndexFunc(phases, func(p beaconLoadPhase) bool { return p.name == config.PhaseName })]
	time.Sleep(time.Until(start))
	for index, next := range slices.Concat(phase.floods, phase.foreignFloods) {
		run := &floodRun{
			beaconFlood: next, worker: w, address: config.Address,
			servedCount: &servedCount, refusedCount: &refusedCount, brokenCount: &brokenCount,
		}
		if index >= len(phase.floods) {
			run.dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
		}
		for range max(run.connectionCount/w.Divisor, 1) {
			connections.Go(func() { run.repeatConnections(ctx) })
		}
	}
	connections.Wait()
	w.addValues("served_per_s", float64(servedCount.Load())/end.Sub(start).Seconds())
	w.addValues("refused_per_s", float64(refusedCount.Load())/end.Sub(start).Seconds())
	w.addValues("broken_per_s", float64(brokenCount.Load())/end.Sub(start).Seconds())
	w.printSamples()
}

func (r *floodRun) repeatConnections(ctx context.Context) {
	reader := bufio.NewReader(nil)
	for ctx.Err() == nil {
		connection, err := r.dialer.DialContext(ctx, "tcp", r.address)
		if err == nil {
			_ = connection.(*net.TCPConn).SetLinger(0) // TIME_WAIT would use up the ports.
			stop := context.AfterFunc(ctx, func() { connection.Close() })
			reader.Reset(connection)
			for err = r.sendRequest(ctx, connection, reader); err == nil && r.mode == closedLoop; {
				err = r.sendRequest(ctx, connection, reader)
			}
			stop()
			connection.Close()
		}
		if err != nil && ctx.Err() == nil {
			r.brokenCount.Add(1)
		}
	}
}

var registrationCount atomic.Uint64

// sendRequest avoids net/http's client, which needs more CPU than the server under test.
func (r *floodRun) sendRequest(ctx context.Context, connection net.Conn, reader *bufio.Reader) error {
	path := r.path
	if path == attestationDataPath {
		path = fmt.Sprint(path, r.worker.getCurrentSlot())
	}
	head := fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", path, r.address)
	request := net.Buffers{head}
	if r.body != nil {
		head = fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n",
			path, r.address, getContentType(r.path), len(r.body))
		request = net.Buffers{head, r.body}
	}
	if strings.HasPrefix(r.path, registrationPath) { // Equal settings would share their memory.
		request = net.Buffers{binary.BigEndian.AppendUint64(head, registrationCount.Add(1)), r.body[8:]}
	}
	if last := &request[len(request)-1]; r.mode == stalledWriter {
		*last = (*last)[:len(*last)-1]
	}
	if _, err := request.WriteTo(connection); err != nil {
		return err
	}
	if r.mode == stalledReader {
		<-ctx.Done()
	}
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	checksum := crc32.NewIEEE()
	buffer := floodBuffers.Get().(*[64 << 10]byte)
	defer floodBuffers.Put(buffer)
	switch _, err := io.CopyBuffer(checksum, response.Body, buffer[:]); {
	case err != nil:
		return err
	case response.StatusCode == http.StatusServiceUnavailable:
		r.refusedCount.Add(1)
	case response.StatusCode == http.StatusBadRequest && r.path == attestationsPath: // None of their duties has fired.
		r.servedCount.Add(1)
	case response.StatusCode == http.StatusAccepted && strings.HasPrefix(r.path, registrationPath): // It is queued.
		r.servedCount.Add(1)
	case response.StatusCode != http.StatusOK:
		fatal.ExitOnError(fmt.Errorf("the response to %s has status %s", r.path, response.Status))
	case strings.HasPrefix(r.path, headStreamPath):
	case r.checksum.CompareAndSwap(0, checksum.Sum32()), r.checksum.Load() == checksum.Sum32():
		r.servedCount.Add(1)
	default:
		fatal.ExitOnError(fmt.Errorf("two responses to %s differ", r.path))
	}
	if response.Close {
		return net.ErrClosed
	}
	return nil
}

var floodBuffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

func getContentType(path string) string {
	if strings.Contains(path, "/duties/") {
		return "application/json"
	}
	return "application/octet-stream"
}
