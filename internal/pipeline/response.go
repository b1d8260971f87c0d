package pipeline

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"

	"bifrost.internal/dutyd/duty"
)

// readResponse discards the body unless needsBody is true. After isLast or an error, the connection is unusable.
func readResponse(reader *bufio.Reader, maxBodyBytes int, needsBody bool) (_ Response, isLast bool, err error) {
	if _, err := peekHeader(reader); err != nil {
		return Response{}, false, err
	}
	parsed, err := http.ReadResponse(reader, nil) //nolint:bodyclose // Close would read an oversized body.
	if err != nil {
		return Response{}, false, err
	}
	if parsed.StatusCode < http.StatusOK { // The next request would receive this one's final response.
		return Response{}, false, fmt.Errorf("the response has status %d, expected a final one", parsed.StatusCode)
	}
	response := Response{
		StatusCode: parsed.StatusCode, ReplicaID: parsed.Header.Get(duty.ReplicaIDHeader),
		requestID: parsed.Header.Get(duty.RequestIDHeader), IsRedirect: parsed.Header.Get("Location") != "",
	}
	if length := parsed.ContentLength; length >= 0 && length <= int64(maxBodyBytes) {
		response.length = int(length)
		if !needsBody {
			_, err = reader.Discard(int(length))
			return response, parsed.Close, err
		}
		response.Body = make([]byte, length)
		_, err = io.ReadFull(reader, response.Body)
	} else {
		response.Body, err = io.ReadAll(http.MaxBytesReader(nil, parsed.Body, int64(maxBodyBytes)))
		response.length = len(response.Body)
	}
	return response, parsed.Close, err
}

// peekHeader returns the status line and the fields, with the empty line. The reader's size bounds them.
func peekHeader(reader *bufio.Reader) ([]byte, error) {
	const end = "\r\n\r\n"
	for {
		buffered, _ := reader.Peek(reader.Buffered()) // That count cannot fail.
		if index := bytes.Index(buffered, []byte(end)); index >= 0 {
			return buffered[:index+len(end)], nil
		}
		if _, err := reader.Peek(len(buffered) + 1); err != nil {
			return nil, err
		}
	}
}
