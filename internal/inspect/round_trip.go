package inspect

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http/httptrace"
	"time"

	"bifrost.internal/dutyd/duty"
)

var errNoAnswer = errors.New("no answer")

// fetchFirstStatus is fetchStatus under QuorumOptions.RoundTripTimeout, and sets IsUnknown. The timeout starts again
// after the lookup and each handshake, so it does not depend on how many round trips a distant node needs.
func (n *nodeState) fetchFirstStatus(ctx context.Context, roundTripTimeout time.Duration) (duty.NodeStatus, error) {
	if roundTripTimeout == 0 {
		return n.fetchStatus(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(roundTripTimeout, func() { cancel(errNoAnswer) })
	defer timer.Stop()
	restartTimer := func() { timer.Reset(roundTripTimeout) }
	status, err := n.fetchStatus(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSDone:              func(httptrace.DNSDoneInfo) { restartTimer() },
		ConnectDone:          func(string, string, error) { restartTimer() },
		TLSHandshakeDone:     func(tls.ConnectionState, error) { restartTimer() },
		GotFirstResponseByte: func() { timer.Stop() },
	}))
	if err != nil && errors.Is(context.Cause(ctx), errNoAnswer) {
		n.IsUnknown = true
		err = fmt.Errorf("%w within %s, so it is down or slow; set --timeout to wait longer", errNoAnswer,
			roundTripTimeout)
	}
	return status, err
}
