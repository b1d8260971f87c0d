package ntp_test

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"bifrost.internal/dutyd/internal/sim/ntpserver"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// serveRotatingName makes every name resolve to one of addresses, in turn.
func serveRotatingName(t *testing.T, addresses []netip.Addr) {
	connection, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	original := net.DefaultResolver
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", connection.LocalAddr().String())
	}}
	t.Cleanup(func() { net.DefaultResolver = original; connection.Close() })
	go func() {
		for lookupCount, buffer := 0, make([]byte, 1500); ; {
			var message dnsmessage.Message
			length, client, err := connection.ReadFrom(buffer)
			if err != nil || message.Unpack(buffer[:length]) != nil {
				return
			}
			message.Response, message.Authoritative = true, true
			if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
				message.Answers = []dnsmessage.Resource{{
					Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
					Body:   &dnsmessage.AResource{A: addresses[lookupCount%len(addresses)].As4()},
				}}
				lookupCount++
			}
			if response, err := message.Pack(); err == nil {
				_, _ = connection.WriteTo(response, client) // A lost response fails the test by its timeout.
			}
		}
	}()
}

func TestPoolStaysInUseAfterOneOfItsServersDeniesAccess(t *testing.T) {
	var servers []*ntpserver.Server
	var addresses []netip.Addr
	port := "0"
	for index, kissCode := range []string{"DENY", "", ""} {
		address := netip.AddrFrom4([4]byte{127, 0, 0, byte(2 + index)})
		server, err := ntpserver.Start(ntpserver.Config{
			ListenAddress: address.String() + ":" + port, Behavior: ntpserver.Behavior{KissCode: kissCode},
		})
		require.NoError(t, err)
		t.Cleanup(server.Close)
		servers, addresses, port = append(servers, server), append(addresses, address), strings.Split(server.GetURL(), ":")[2]
	}
	serveRotatingName(t, addresses)
	s := startScheduler(t, scheduler.Config{TimeSources: []string{"ntp://pool.test:" + port}})

	harness.WaitUntil(t, "two polls of the second server", func() bool {
		return servers[1].GetRequestCount() >= 2 && s.GetStatus().Clock.Synchronized
	})
	if denying, third := servers[0].GetRequestCount(), servers[2].GetRequestCount(); denying != 1 || third != 0 {
		t.Fatalf("the denying server got %d requests and the third %d, expected 1 and 0", denying, third)
	}
}
