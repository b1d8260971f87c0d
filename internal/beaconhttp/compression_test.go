package beaconhttp_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

// pacedReader delivers bytesPerSecond.
type pacedReader struct {
	io.Reader
	bytesPerSecond float64
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	time.Sleep(time.Duration(float64(count) / r.bytesPerSecond * float64(time.Second)))
	return count, err
}

func compressText(t *testing.T, text string) []byte {
	var compressed bytes.Buffer
	writer, err := gzip.NewWriterLevel(&compressed, gzip.HuffmanOnly)
	require.NoError(t, err)
	_, err = writer.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.Bytes()
}

func newGzipResponse(statusCode int, body io.Reader) *http.Response {
	return &http.Response{
		StatusCode: statusCode, Header: http.Header{"Content-Encoding": {"gzip"}}, Body: io.NopCloser(body),
	}
}

func TestCompressionIsRequestedOnlyAfterASlowResponse(t *testing.T) {
	const rowCount, slowRate, fastRate = 4000, 12.5e6, 125e6
	body := formatResponse(formatRows(listIndices(rowCount), formatAttester))
	compressed, request := compressText(t, body), newDutyRequest(t, dutyset.AttesterEndpoint, rowCount)
	for configured, expected := range map[string][]string{
		"":         {"", "", "gzip", "gzip", ""},
		"identity": slices.Repeat([]string{"identity"}, 5),
	} {
		synctest.Test(t, func(t *testing.T) {
			rates, headers := []float64{fastRate, slowRate, slowRate, fastRate, fastRate}, http.Header{}
			if configured != "" {
				headers.Set("Accept-Encoding", configured)
			}
			var encodings []string
			transport := transportFunc(func(request *http.Request) (*http.Response, error) {
				rate, encoding := rates[len(encodings)], request.Header.Get("Accept-Encoding")
				encodings = append(encodings, encoding)
				if encoding == "gzip" {
					return newGzipResponse(http.StatusOK, pacedReader{bytes.NewReader(compressed), rate}), nil
				}
				return &http.Response{
					StatusCode: http.StatusOK, Body: io.NopCloser(pacedReader{strings.NewReader(body), rate}),
				}, nil
			})
			client := newClient(t, "http://node.test", headers, &http.Client{Transport: transport})
			for range rates {
				if count := executeRequest(t, client, request).Set.GetDutyCount(); count != rowCount {
					t.Errorf("%d duties, expected %d", count, rowCount)
				}
			}
			if !slices.Equal(encodings, expected) {
				t.Errorf("Accept-Encoding was %q, expected %q", encodings, expected)
			}
		})
	}
}

// emptyBlocks is an endless deflate stream without content.
type emptyBlocks struct{}

func (emptyBlocks) Read(buffer []byte) (int, error) {
	return copy(buffer, bytes.Repeat([]byte{0, 0, 0, 0xff, 0xff}, len(buffer)/5)), nil
}

func TestInvalidCompressedBodyFailsTheAttempt(t *testing.T) {
	const headerSize, trailerSize = 10, 8
	valid := compressText(t, formatResponse(formatRows(listIndices(4), formatAttester)))
	wrongChecksum := slices.Clone(valid)
	wrongChecksum[len(valid)-trailerSize]++
	for name, test := range map[string]struct {
		statusCode int
		body       io.Reader
		message    string
	}{
		"not gzip":        {200, strings.NewReader(formatResponse("")), "gzip header"},
		"no trailer":      {200, bytes.NewReader(valid[:len(valid)-trailerSize]), "EOF"},
		"wrong checksum":  {200, bytes.NewReader(wrongChecksum), "checksum"},
		"endless":         {200, io.MultiReader(bytes.NewReader(valid[:headerSize]), emptyBlocks{}), ""},
		"oversized":       {200, bytes.NewReader(compressText(t, strings.Repeat(" ", 4<<20))), "exceeds the limit"},
		"error":           {503, bytes.NewReader(compressText(t, `{"message":"syncing"}`)), "syncing"},
		"error, not gzip": {503, strings.NewReader("unavailable"), "503"},
	} {
		t.Run(name, func(t *testing.T) {
			client := newTransportClient(t, func(*http.Request) (*http.Response, error) {
				return newGzipResponse(test.statusCode, test.body), nil
			})
			response := client.Execute(t.Context(), newDutyRequest(t, dutyset.AttesterEndpoint, 4), nil)
			checkFailure(t, response, test.statusCode, test.message)
		})
	}
}

func TestConfiguredCompressionAppliesOnlyToResponsesWithRows(t *testing.T) {
	encodings := map[string]string{}
	transport := transportFunc(func(request *http.Request) (*http.Response, error) {
		encodings[path.Base(request.URL.Path)] = request.Header.Get("Accept-Encoding")
		return nil, io.ErrUnexpectedEOF
	})
	headers := http.Header{"Accept-Encoding": {"gzip"}}
	client := newClient(t, "http://node.test", headers, &http.Client{Transport: transport})
	request := newDutyRequest(t, dutyset.AttesterEndpoint, 4)
	client.Execute(t.Context(), request, nil)
	// Each call fails, because only its request matters.
	_, _ = client.GetGenesis(t.Context())
	_ = client.FollowEvents(t.Context(), []upstream.Topic{upstream.HeadTopic}, nil, nil)
	forwarded := beaconhttp.Forwarded{Method: http.MethodGet, Path: "/eth/v1/validator/attestation_data"}
	_, _ = client.Forward(t.Context(), transport, forwarded) //nolint:bodyclose // There is no response.
	expected := map[string]string{
		fmt.Sprint(request.Epoch): "gzip", "genesis": "identity", "events": "identity", "attestation_data": "identity",
	}
	if !maps.Equal(encodings, expected) {
		t.Errorf("Accept-Encoding was %v, expected %v", encodings, expected)
	}
}
