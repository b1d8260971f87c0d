package httpapi

import "net"

// DisableListenerPacing keeps the congestion control from pacing the large responses of another server's listener, if
// that has a loopback address.
func DisableListenerPacing(listener net.Listener) {
	if tcpListener, isTCP := listener.(*net.TCPListener); isTCP {
		disableLoopbackPacing(tcpListener, listener.Addr())
	}
}
