//go:build linux

package main

import (
	"io"
	"net"
	"time"
)

const (
	echoInterval = 10 * time.Millisecond
	echoTimeout  = time.Second
)

func serveEcho(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			_, _ = io.Copy(connection, connection)
		}()
	}
}

// measureEcho times the round trips of single bytes. It reconnects after an error, since a simulation stops machines.
func measureEcho(address string, duration time.Duration) error {
	var connection net.Conn
	return printDelays(address, duration, func() (roundTrip time.Duration, err error) {
		time.Sleep(echoInterval)
		if connection == nil {
			if connection, err = net.DialTimeout("tcp", address, echoTimeout); err != nil {
				return 0, err
			}
		}
		if roundTrip, err = measureRoundTrip(connection); err != nil {
			connection.Close()
			connection = nil
		}
		return roundTrip, err
	})
}

func measureRoundTrip(connection net.Conn) (time.Duration, error) {
	start, message := time.Now(), []byte{0}
	if err := connection.SetDeadline(start.Add(echoTimeout)); err != nil {
		return 0, err
	}
	if _, err := connection.Write(message); err != nil {
		return 0, err
	}
	_, err := connection.Read(message)
	return time.Since(start), err
}
