package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/directjson"
	"bifrost.internal/dutyd/internal/pipeline"
	"bifrost.internal/dutyd/internal/replicas"
)

// maxPipelinedPathBytes is half of a node's limit on a path and its query, and leaves the rest to a URL's own path.
const maxPipelinedPathBytes = 1 << 10

func (g *Gateway) newPipeline(baseURL string) *pipeline.Client {
	parsed := parseURL(baseURL)
	dial, defaultPort := (&net.Dialer{Timeout: dialTimeout}).DialContext, "80"
	if parsed.Scheme == "https" {
		dial, defaultPort = g.dialTLS, "443"
	}
	address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPort))
	return pipeline.NewClient(func(ctx context.Context) (net.Conn, error) { return dial(ctx, "tcp", address) })
}

// requestTemplate is the text of a GET request before and after its path.
type requestTemplate struct{ prefix, suffix string }

func newRequestTemplate(baseURL *url.URL, token string) *requestTemplate {
	header := http.Header{"Host": {baseURL.Host}}
	if token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	var fields bytes.Buffer
	_ = header.Write(&fields) // It replaces line breaks in a value, and a buffer returns no error.
	return &requestTemplate{prefix: "GET " + baseURL.EscapedPath(), suffix: " HTTP/1.1\r\n" + fields.String() + "\r\n"}
}

func formatDutyPath(dutyType duty.Type, slot duty.Slot, validator duty.Validator, clusterIDs []string) string {
	path := fmt.Sprintf("/v1/duties/%s/%d/%s", dutyType, slot, validator)
	if len(clusterIDs) > 0 {
		path += "?" + url.Values{"cluster": clusterIDs}.Encode()
	}
	return path
}

// canUsePipelines is false with Config.HTTPClient, whose transport must see every request.
func (g *Gateway) canUsePipelines(path string) bool {
	isRunning := g.hasStarted.Load() && g.lifetime.Err() == nil
	return isRunning && g.config.HTTPClient == nil && len(path) <= maxPipelinedPathBytes
}

// sendPipelined is sendSeparately through the replica's pipeline. It leaves a redirect to net/http.
func (r *request[T]) sendPipelined(
	g *Gateway, voter replicas.Voter, deadline time.Time, answers chan<- replicas.Answer[T],
) {
	target := g.replicas[voter.Index]
	template := target.requestTemplate.Load()
	handleResponse := func(response *http.Response, body []byte, err error) {
		answer := replicas.Answer[T]{Voter: replicas.Voter{Index: voter.Index}}
		switch {
		case err != nil:
		case response.Header.Get("Location") != "":
			r.sendSeparately(g.lifetime, g, voter, deadline, answers)
			return
		case response.StatusCode == http.StatusOK && directjson.Unmarshal(body, &answer.Value) == nil:
			answer.ID = response.Header.Get(duty.ReplicaIDHeader)
		}
		answers <- answer
	}
	target.pipeline.SendRequest(&pipeline.Request{
		Text: []byte(template.prefix + r.pipelinedPath + template.suffix), Deadline: deadline,
		HandleResponse: handleResponse,
	})
}
