package httpapi

import (
	"crypto/tls"
	"errors"
	"io"
)

// plainRequestResponse tells a client that has sent plain HTTP to a TLS listener what to change.
const plainRequestResponse = "HTTP/1.0 400 Bad Request\r\nContent-Type: application/json\r\n\r\n" +
	`{"code":400,"message":"this listener has TLS: use an https URL"}` + "\n"

// answerPlainRequest does what net/http does for a connection that it knows to have TLS.
func answerPlainRequest(readErr error) {
	if header, isHeaderError := errors.AsType[tls.RecordHeaderError](readErr); isHeaderError && header.Conn != nil {
		_, _ = io.WriteString(header.Conn, plainRequestResponse) // An error means that the client has disconnected.
		header.Conn.Close()
	}
}
