//go:build linux

// Command exit measures the time from SIGTERM to the exit of a process that only holds TCP connections, for several
// ways to close them. See journal/exit-time.md.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"bifrost.internal/dutyd/internal/fatal"
)

var (
	connectionCount = flag.Int("connections", 10_000, "number of loopback connections")
	serverDesign    = flag.String("server", "", "run as the server with this `design`")
)

func main() {
	if flag.Parse(); *serverDesign != "" {
		runServer(*serverDesign)
		return
	}
	for range 3 {
		for _, design := range []string{"exit", "reset-exit", "parallel", "reset-parallel"} {
			fmt.Printf("%s\t%.0f ms\n", design, 1000*measureExit(design).Seconds())
		}
	}
}

func measureExit(design string) time.Duration {
	server := exec.Command(os.Args[0], "-server", design, "-connections", fmt.Sprint(*connectionCount))
	server.Env = append(os.Environ(), "GOMAXPROCS=2")
	output := bufio.NewScanner(fatal.RequireValue(server.StdoutPipe()))
	fatal.ExitOnError(server.Start())
	output.Scan()
	var readers sync.WaitGroup
	for range *connectionCount {
		connection := fatal.RequireValue(net.Dial("tcp", output.Text()))
		readers.Go(func() {
			defer connection.Close()
			_, _ = io.ReadFull(connection, make([]byte, 1))
		})
	}
	output.Scan()
	time.Sleep(200 * time.Millisecond)
	start := time.Now()
	fatal.ExitOnError(server.Process.Signal(syscall.SIGTERM))
	fatal.ExitOnError(server.Wait())
	defer readers.Wait()
	return time.Since(start)
}

func runServer(design string) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	listener := fatal.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Println(listener.Addr())
	connections := make([]*net.TCPConn, *connectionCount)
	for index := range connections {
		connections[index] = fatal.RequireValue(listener.Accept()).(*net.TCPConn)
		if strings.HasPrefix(design, "reset") {
			fatal.ExitOnError(connections[index].SetLinger(0))
		}
	}
	fmt.Println("accepted")
	<-signals
	if strings.HasSuffix(design, "parallel") {
		var closers sync.WaitGroup
		for part := range slices.Chunk(connections, 1+len(connections)/runtime.GOMAXPROCS(0)) {
			closers.Go(func() {
				for _, connection := range part {
					connection.Close()
				}
			})
		}
		closers.Wait()
	}
	runtime.KeepAlive(connections)
}
