//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/internal/record"
)

// endComment is the last line of a stream with to_slot.
const endComment = ": end\n"

// floorWrite is an encoded event, and the stream that receives it.
type floorWrite struct {
	stream *net.Conn
	data   []byte
}

// floorBroadcast is the least work at one instant: a synced write unless storedSize is 0, and one write per stream.
type floorBroadcast struct {
	dueAt      time.Time
	storedSize int
	writes     []floorWrite
}

// peakFloor serves the peak load without a scheduler. It encodes every event before the measurement, and answers each
// query with a constant.
type peakFloor struct {
	*worker
	clusters []string
	// streams has a key for each of clusters.
	streams map[string]*net.Conn
	// opened counts the streams that are not connected yet.
	opened sync.WaitGroup
	// headStreamCount counts the connected streams that name no cluster.
	headStreamCount atomic.Int64
}

func runPeakFloor(config peakConfig) {
	f := &peakFloor{worker: newLoadWorker(config.Instance, config.Chain), streams: map[string]*net.Conn{}}
	for _, stream := range f.listPeakStreams() {
		f.clusters, f.streams[stream.cluster] = append(f.clusters, stream.cluster), new(net.Conn)
	}
	f.opened.Add(len(f.streams))
	mux := http.NewServeMux()
	mux.Handle("/", newConstantHandler(nil))
	mux.HandleFunc("/v1/events", f.acceptStream)
	mux.HandleFunc(headStreamPath, f.acceptStream)
	server := &http.Server{Handler: mux, ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
		selectReno(connection)
		return ctx
	}}
	go func() { fatal.ExitOnError(server.Serve(f.wrapListener(openInheritedListener()))) }()
	if f.PeakServer == beaconAPIServer {
		f.sendBroadcasts(f.listHeadBroadcasts(config.getLastSlot()))
	} else {
		f.sendBroadcasts(f.listBroadcasts(config.getLastSlot()))
	}
	select {}
}

// selectReno avoids the pacing of BBR, as the daemon does on a loopback address.
func selectReno(connection net.Conn) {
	if encrypted, hasTLS := connection.(*tls.Conn); hasTLS {
		connection = encrypted.NetConn()
	}
	fatal.ExitOnError(fatal.RequireValue(connection.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
		fatal.ExitOnError(unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
	}))
}

func (f *peakFloor) acceptStream(writer http.ResponseWriter, request *http.Request) {
	connection, _, err := http.NewResponseController(writer).Hijack()
	fatal.ExitOnError(err)
	cluster := request.FormValue("cluster")
	if request.URL.Path == headStreamPath {
		cluster = f.clusters[f.headStreamCount.Add(1)-1]
	}
	*f.streams[cluster] = connection
	fatal.RequireValue(io.WriteString(connection, "HTTP/1.0 200 OK\r\n\r\n"))
	f.opened.Done()
}

func (f *peakFloor) listBroadcasts(lastSlot duty.Slot) (broadcasts []floorBroadcast) {
	validators := f.listValidators()
	for slot := duty.Slot(peakFirstSlot); slot <= lastSlot; slot++ {
		slotEvent := record.NewHeader(f.chain.GetSpec(), duty.SlotEvent, duty.EventID{Slot: slot, Incarnation: 1})
		slotEvent.Status, slotEvent.Deadline = duty.OnTime, slotEvent.SlotEnd.Add(-f.getMaxDrift())
		// The proposer's stream is served first, with its slot event in the same write.
		proposal := f.newFiring(slotEvent, []duty.Type{duty.Proposer}, validators)
		all := f.newBroadcast(proposal.dueAt, appendEvent(nil, &slotEvent))
		for index, write := range proposal.writes {
			proposal.writes[index].data = append(appendEvent(nil, &slotEvent), write.data...)
			all.writes = slices.DeleteFunc(all.writes, func(other floorWrite) bool { return other.stream == write.stream })
		}
		broadcasts = append(broadcasts, proposal, all)
		for _, dutyTypes := range [][]duty.Type{{duty.Attester, duty.SyncMessage}, {duty.Aggregator, duty.SyncContribution}} {
			broadcasts = append(broadcasts, f.newFiring(slotEvent, dutyTypes, validators))
		}
	}
	return append(broadcasts, f.newBroadcast(f.getDueTime(duty.Proposer, lastSlot+1), []byte(endComment)))
}

func (f *peakFloor) newBroadcast(dueAt time.Time, data []byte) floorBroadcast {
	all := floorBroadcast{dueAt: dueAt}
	for _, cluster := range f.clusters {
		all.writes = append(all.writes, floorWrite{f.streams[cluster], data})
	}
	return all
}

// newFiring has one write for each stream with a duty of dutyTypes, which are due together.
func (f *peakFloor) newFiring(header duty.Event, dutyTypes []duty.Type, validators []duty.Validator) floorBroadcast {
	firing, texts := floorBroadcast{
		dueAt: f.getDueTime(dutyTypes[0], header.Slot), storedSize: storedHeaderSize,
	}, map[string][]byte{}
	header.Kind, header.Status = duty.DutyEvent, duty.Fired
	header.DueAt, header.FiredAt, header.ClockEarliest, header.ClockLatest = firing.dueAt, firing.dueAt, firing.dueAt, firing.dueAt
	for _, header.Type = range dutyTypes {
		header.ID.Sequence, header.DependentRoot = uint32(header.Type)+1, getFinalRoot(f.chain, header.Type, header.Slot)
		duties, events := f.chain.GetDuties(header.Type, header.Epoch, header.DependentRoot), map[string]*duty.Event{}
		for _, index := range listAssigned(f.chain, header.Type, header.Slot, header.DependentRoot) {
			cluster := validators[index].Cluster
			if events[cluster] == nil {
				events[cluster] = new(header)
			}
			events[cluster].Validators = append(events[cluster].Validators, index)
			events[cluster].Definitions = append(events[cluster].Definitions, duties.GetDefinition(header.Slot, index))
			if header.Type != duty.Aggregator { // An aggregation's record refers to the attestation's rows.
				firing.storedSize += storedRowSize
			}
		}
		for cluster, event := range events {
			if f.PeakServer == gatewayServer {
				texts[cluster] = appendValidatorEvents(texts[cluster], event)
			} else {
				texts[cluster] = appendEvent(texts[cluster], event)
			}
		}
	}
	for cluster, text := range texts {
		if stream := f.streams[cluster]; stream != nil {
			firing.writes = append(firing.writes, floorWrite{stream, slices.Clone(text)})
		}
	}
	return firing
}

func appendEvent(buffer []byte, event *duty.Event) []byte {
	return append(event.AppendJSON(fmt.Appendf(buffer, "id: %s\nevent: %s\ndata: ", event.ID, event.Kind)), "\n\n"...)
}

func (f *peakFloor) sendBroadcasts(broadcasts []floorBroadcast) {
	file := fatal.RequireValue(os.Create(filepath.Join(f.Directory, "floor")))
	defer file.Close()
	zeros := make([]byte, storedHeaderSize+f.getRowsPerSlot()*2*storedRowSize)
	for _, next := range broadcasts {
		fatal.RequireValue(file.Write(zeros[:next.storedSize]))
	}
	fatal.ExitOnError(file.Sync())
	runtime.GC()
	if f.opened.Wait(); time.Now().After(broadcasts[0].dueAt) {
		fatal.ExitOnError(fmt.Errorf("the floor was ready %s after its first due time", time.Since(broadcasts[0].dueAt)))
	}
	offset := 0
	for _, next := range broadcasts {
		sleepInKernel(next.dueAt)
		if next.storedSize > 0 {
			offset += fatal.RequireValue(file.WriteAt(zeros[:next.storedSize], int64(offset)))
			fatal.ExitOnError(unix.Fdatasync(int(file.Fd())))
		}
		writeOnAllProcessors(next.writes)
	}
}

func writeOnAllProcessors(writes []floorWrite) {
	var takenCount atomic.Int64
	var writers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		writers.Go(func() {
			for count := takenCount.Add(1); count <= int64(len(writes)); count = takenCount.Add(1) {
				fatal.RequireValue((*writes[count-1].stream).Write(writes[count-1].data))
			}
		})
	}
	writers.Wait()
}
