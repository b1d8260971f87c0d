package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/directjson"
	"bifrost.internal/dutyd/scheduler"
)

// maxHandoverBodyBytes holds a receipt of 1,000,000 validators.
const maxHandoverBodyBytes = 256 << 20

type ticketRequest struct {
	Key string `json:"key"`
}

func (s *server) listHandoverRoutes() []route {
	issueTicket := func(node duty.HandoverNode, ctx context.Context, body ticketRequest) (duty.HandoverTicket, error) {
		return node.IssueHandoverTicket(ctx, body.Key)
	}
	checkAcceptance := func(node duty.HandoverNode, ctx context.Context, draft duty.HandoverReceipt) (struct{}, error) {
		return struct{}{}, node.CheckAcceptance(ctx, draft)
	}
	return []route{
		newHandoverRoute(s, "/v1/handover/ticket", issueTicket),
		newHandoverRoute(s, "/v1/handover/check", checkAcceptance),
		newHandoverRoute(s, "/v1/handover/release", duty.HandoverNode.ReleaseValidators),
		newHandoverRoute(s, "/v1/handover/accept", duty.HandoverNode.AcceptValidators),
	}
}

// newHandoverRoute returns an admin route that passes its body to call. It answers 409 if the node has refused and is
// unchanged.
func newHandoverRoute[Argument, Result any](
	s *server, pattern string, call func(duty.HandoverNode, context.Context, Argument) (Result, error),
) route {
	return route{
		methods: []string{http.MethodPost},
		pattern: pattern,
		handle: func(writer http.ResponseWriter, request *http.Request) error {
			if s.GetHandoverNode == nil {
				return newError(http.StatusNotFound, "a gateway has no validators to hand over")
			}
			var argument Argument
			body, err := readHandoverBody(writer, request)
			if err != nil {
				return err
			}
			if err := directjson.Unmarshal(body, &argument); err != nil {
				return fmt.Errorf("decode the request body: %w", err)
			}
			node, err := s.GetHandoverNode()
			if err != nil {
				return newError(http.StatusServiceUnavailable, "%v", err)
			}
			result, err := call(node, request.Context(), argument)
			// A release can wait longer than writeTimeout. An error means that the client has disconnected.
			_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))
			switch {
			case errors.Is(err, duty.ErrHandoverIncomplete) || errors.Is(err, scheduler.ErrStopped):
				return newError(http.StatusServiceUnavailable, "%v", err)
			case err != nil:
				return newError(http.StatusConflict, "%v", err)
			}
			if body, err = directjson.Marshal(result); err == nil {
				writeBody(writer, http.StatusOK, body)
			}
			return err
		},
	}
}

// readHandoverBody answers 408 to an incomplete upload, which its client can repeat.
func readHandoverBody(writer http.ResponseWriter, request *http.Request) ([]byte, error) {
	// A receipt on a slow link takes longer than readTimeout. An error means that the client has disconnected.
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(writeTimeout))
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxHandoverBodyBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, fmt.Errorf("the request body exceeds %d bytes: move fewer validators at a time", maxHandoverBodyBytes)
	} else if err != nil {
		return nil, newError(http.StatusRequestTimeout, "read the request body: %v", err)
	}
	_ = controller.SetReadDeadline(time.Time{}) // Its expiry would cancel a release that waits for the list.
	return body, nil
}
