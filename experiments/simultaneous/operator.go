//go:build linux

package main

import (
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/internal/fatal"
)

const (
	pageSize      = 4096
	storedRowSize = 65
	jsonRowSize   = 270
)

type operator struct {
	*options
	index                  int
	startTime              time.Time
	lags                   *lagTable
	file, sender, receiver *os.File
	record, event          []byte
}

func newOperator(o *options, index int, startTime time.Time, lags *lagTable) *operator {
	// The exponent approximates the operator sizes of the scenario "aligned".
	rowCount := int(float64(o.rowCount) / math.Pow(float64(index+1), 0.75))
	result := &operator{
		options: o, index: index, startTime: startTime, lags: lags, event: make([]byte, 500+rowCount*jsonRowSize),
	}
	var err error
	result.record, err = unix.Mmap(-1, 0, (rowCount*storedRowSize/pageSize+1)*pageSize, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANON)
	fatal.ExitOnError(err)
	result.createFile()
	result.connectSockets()
	return result
}

func (o *operator) createFile() {
	path := filepath.Join(o.directory, strconv.Itoa(o.index), "log")
	fatal.ExitOnError(os.Mkdir(filepath.Dir(path), 0o700))
	fatal.ExitOnError(os.WriteFile(path, make([]byte, len(o.record)*o.firingCount), 0o600))
	flags := os.O_WRONLY
	if o.isDirect {
		flags |= unix.O_DIRECT
	}
	var err error
	o.file, err = os.OpenFile(path, flags, 0)
	fatal.ExitOnError(err)
	fatal.ExitOnError(o.file.Sync())
	for index := range o.record {
		o.record[index] = byte(index)
	}
}

// connectSockets opens a loopback connection whose ends block in the kernel.
func (o *operator) connectSockets() {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	fatal.ExitOnError(err)
	defer listener.Close()
	o.receiver = convertToBlockingFile(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
	o.sender = convertToBlockingFile(listener.AcceptTCP())
	if o.congestionControl != "" {
		fatal.ExitOnError(unix.SetsockoptString(int(o.sender.Fd()), unix.IPPROTO_TCP, unix.TCP_CONGESTION,
			o.congestionControl))
	}
}

func convertToBlockingFile(connection *net.TCPConn, err error) *os.File {
	fatal.ExitOnError(err)
	defer connection.Close()
	polled, err := connection.File()
	fatal.ExitOnError(err)
	defer polled.Close()
	descriptor, err := unix.Dup(int(polled.Fd()))
	fatal.ExitOnError(err)
	fatal.ExitOnError(unix.SetNonblock(descriptor, false))
	return os.NewFile(uintptr(descriptor), "socket")
}

func (o *operator) getDueTime(firing int) time.Time {
	return o.startTime.Add(time.Duration(firing) * o.period)
}

func (o *operator) recordLag(stage, firing int) {
	o.lags[stage][firing][o.index] = time.Since(o.getDueTime(firing))
}

func (o *operator) lockThread() {
	runtime.LockOSThread()
	fatal.ExitOnError(unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0))
	if o.isPinned {
		var set unix.CPUSet
		set.Set(o.index % runtime.NumCPU())
		fatal.ExitOnError(unix.SchedSetaffinity(0, &set))
	}
}

func (o *operator) sendEvents() {
	o.lockThread()
	for firing := range o.firingCount {
		o.waitUntil(o.getDueTime(firing))
		o.recordLag(stageWoken, firing)
		_, err := o.file.WriteAt(o.record, int64(firing*len(o.record)))
		fatal.ExitOnError(err)
		fatal.ExitOnError(unix.Fdatasync(int(o.file.Fd())))
		o.recordLag(stageSynced, firing)
		_, err = o.sender.Write(o.event)
		fatal.ExitOnError(err)
	}
}

func (o *operator) waitUntil(dueTime time.Time) {
	wakeTime := unix.NsecToTimespec(dueTime.Add(-o.lead).UnixNano())
	for time.Now().Before(dueTime) {
		_ = unix.ClockNanosleep(unix.CLOCK_REALTIME, unix.TIMER_ABSTIME, &wakeTime,
			nil) // The loop repeats an interrupted sleep.
	}
}

func (o *operator) receiveEvents() {
	o.lockThread()
	buffer := make([]byte, len(o.event))
	for firing := range o.firingCount {
		_, err := io.ReadFull(o.receiver, buffer)
		fatal.ExitOnError(err)
		o.recordLag(stageReceived, firing)
	}
}
