package conformance_test

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/tmaxmax/go-sse"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// loadDocument forbids undocumented properties. The file allows them, so that clients accept later additions.
func (f *fixture) loadDocument() *openapi3.T {
	document, err := openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml")
	require.NoError(f.t, err)
	require.NoError(f.t, document.Validate(f.t.Context()))
	for _, schema := range document.Components.Schemas {
		if schema.Value.OneOf == nil {
			schema.Value.WithoutAdditionalProperties()
		}
	}
	return document
}

func (f *fixture) expectSchema(schema *openapi3.SchemaRef, text string) {
	f.t.Helper()
	var value any
	require.NoError(f.t, json.Unmarshal([]byte(text), &value))
	if err := schema.Value.VisitJSON(value); err != nil {
		f.t.Errorf("%s does not match its schema: %v", text, err)
	}
}

func (f *fixture) sendExampleRequest(
	method, path string, operation *openapi3.Operation, headers ...string,
) harness.Response {
	query := url.Values{}
	for _, parameter := range operation.Parameters {
		name, example := parameter.Value.Name, strings.Trim(fmt.Sprint(parameter.Value.Example), "[]")
		switch parameter.Value.In {
		case openapi3.ParameterInPath:
			path = strings.Replace(path, "{"+name+"}", example, 1)
		case openapi3.ParameterInQuery:
			query.Set(name, example)
		default:
			headers = append(headers, name, example)
		}
	}
	if body := operation.RequestBody; body != nil {
		if text := body.Value.Content.Get("text/plain"); text != nil {
			return harness.SendBody(f.t, http.DefaultClient, method, f.url+path, strings.NewReader(fmt.Sprint(text.Example)),
				headers...)
		}
		example, err := json.Marshal(body.Value.Content.Get("application/json").Example)
		require.NoError(f.t, err)
		return harness.SendBody(f.t, http.DefaultClient, method, f.url+path, bytes.NewReader(example), headers...)
	}
	return f.sendRequest(method, path+"?"+query.Encode(), headers...)
}

func (f *fixture) expectDocumentedResponse(operation *openapi3.Operation, response harness.Response, expectedCode int) {
	documented := cmp.Or(operation.Responses.Status(response.Code), operation.Responses.Default())
	contentType := response.Header.Get("Content-Type")
	content, body := documented.Value.Content.Get(contentType), f.readText(response.Body)
	if response.Code != expectedCode || content == nil {
		f.t.Errorf("%s returned %d %s %s, expected %d with a documented type",
			operation.OperationID, response.Code, contentType, body, expectedCode)
	} else if contentType == "application/json" {
		f.expectSchema(content.Schema, body)
	}
}

func TestOpenAPIDescribesEveryResponse(t *testing.T) {
	f := newFixture(t)
	f.Guard = &access.Guard{}
	f.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{"secret": {Role: access.Admin}}))
	paths := f.startServer().loadDocument().Paths.Map()
	for path, item := range paths {
		for method, operation := range item.Operations() {
			codeWithoutToken := http.StatusUnauthorized
			if operation.Security != nil {
				codeWithoutToken = http.StatusOK
			}
			f.expectDocumentedResponse(operation, f.sendExampleRequest(method, path, operation), codeWithoutToken)
			f.expectDocumentedResponse(operation,
				f.sendExampleRequest(method, path, operation, "Authorization", "Bearer secret"), http.StatusOK)
		}
	}
}

// The stream is parsed by go-sse, which implements the WHATWG specification independently of the client package.
func TestOpenAPIDescribesEvents(t *testing.T) {
	f := newFixture(t).startServer()
	document := f.loadDocument()
	f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(100, 2, 1))
	f.node.PublishSlot(101)
	f.node.PublishDuty(duty.Proposer, nil)
	lastID := f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(101, 2, 1))
	var ids []string
	for event, err := range sse.Read(f.sendRequest(http.MethodGet, "/v1/events?from_slot=100").Body, nil) {
		require.NoError(f.t, err)
		f.expectStreamEvent(document, event)
		if ids = append(ids, event.LastEventID); event.LastEventID == lastID.String() {
			break
		}
	}
	if expected := []string{"100-1-0", "100-1-1", "101-1-0", "101-1-1", "101-1-2"}; !slices.Equal(ids, expected) {
		t.Errorf("event IDs %v, expected %v", ids, expected)
	}
}

func TestOpenAPIDescribesNotices(t *testing.T) {
	f := newFixture(t).startServer()
	document := f.loadDocument()
	f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(100, 2, 1))
	f.node.Log.SetNotices(&f.node.Spec, []eventlog.Notice{
		{Kind: duty.EpochNotice, Slot: 96, Status: duty.Unresolved, Reason: duty.ReasonReorg},
		{Kind: duty.HeadNotice, Slot: 100, Root: duty.Root{2}},
		{Kind: duty.UpcomingNotice, Slot: 101, Type: duty.Attester},
	}, func(dutyType duty.Type, slot duty.Slot, _ string) duty.SetResult {
		return f.node.QueryFilteredDuties(dutyType, slot, nil)
	})
	var received []string
	for event, err := range sse.Read(f.sendRequest(http.MethodGet,
		"/v1/events?from_slot=100&notices=epoch,upcoming,head,batch_end").Body, nil) {
		require.NoError(t, err)
		f.expectStreamEvent(document, event)
		if received = append(received, event.Type+" "+event.LastEventID); event.Type == "upcoming" {
			break
		}
	}
	// An EventSource keeps the last ID, so a notice does not move its cursor.
	expected := []string{
		"slot 100-1-0", "duty 100-1-1", "batch_end 100-1-1", "epoch 100-1-1", "head 100-1-1", "upcoming 100-1-1",
	}
	if !slices.Equal(received, expected) {
		t.Errorf("received %q, expected %q", received, expected)
	}
}

func (f *fixture) expectStreamEvent(document *openapi3.T, event sse.Event) {
	f.t.Helper()
	schema := document.Paths.Find(
		"/v1/events",
	).Get.Responses.Status(
		http.StatusOK,
	).Value.Content.Get(
		"text/event-stream",
	).Schema
	f.expectSchema(schema, fmt.Sprintf(`{"event":%q,"data":%s}`, event.Type, event.Data))
}

func TestCursorInTheFutureIsReportedByHeartbeatStatusAndLog(t *testing.T) {
	t.Parallel() // The heartbeat takes real time, because the connection is a socket.
	f := newFixture(t)
	var logs bytes.Buffer
	f.Logger = slog.New(slog.NewTextHandler(&logs, nil))
	response := f.startServer().sendRequest(http.MethodGet,
		"/v1/events?notices=heartbeat&subscriber=signer&lastEventId=5100-1-0")
	for event, err := range sse.Read(response.Body, nil) {
		require.NoError(t, err)
		f.expectStreamEvent(f.loadDocument(), event)
		if event.Type != "heartbeat" || event.LastEventID != "" || !strings.Contains(event.Data, `"ahead_slots":5000`) {
			t.Errorf("received %+v, expected a heartbeat without an ID that is 5000 slots ahead", event)
		}
		break
	}
	status, err := f.newClient().GetStatus(t.Context())
	expected := []duty.SubscriberStatus{{Name: "signer", Slot: 5100, AheadSlots: 5000}}
	if err != nil || !slices.Equal(status.Subscribers, expected) {
		t.Errorf("subscribers %+v with error %v, expected %+v", status.Subscribers, err, expected)
	}
	if f.stopServer(); !strings.Contains(logs.String(), "subscriber=signer slot=5100 ahead_slots=5000") {
		t.Errorf("logs %q, expected a warning about the subscriber", logs.String())
	}
}

func TestOpenAPIDescribesEveryField(t *testing.T) {
	schemas := newFixture(t).loadDocument().Components.Schemas
	compareFields(t, reflect.TypeFor[duty.NodeStatus](), schemas["NodeStatus"].Value)
	delete(schemas["Result"].Value.Properties, "cluster") // Only a request header adds it.
	compareFields(t, reflect.TypeFor[duty.Result](), schemas["Result"].Value)
	delete(schemas["DutyEvent"].Value.Properties, "id") // Event.ID has no struct tag.
	schemas["DutyEvent"].Value.Properties["block_root"] = schemas["Notice"].Value.Properties["block_root"]
	compareFields(t, reflect.TypeFor[duty.Event](), schemas["DutyEvent"].Value)
}

func compareFields(t *testing.T, goType reflect.Type, schema *openapi3.Schema) {
	switch kind := goType.Kind(); {
	case goType.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
	case kind == reflect.Pointer:
		compareFields(t, goType.Elem(), schema)
	case kind == reflect.Slice:
		compareFields(t, goType.Elem(), schema.Items.Value)
	case kind == reflect.Struct:
		properties := maps.Clone(schema.Properties)
		for field := range goType.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if property := properties[name]; property != nil {
				compareFields(t, field.Type, property.Value)
			} else if name != "-" {
				t.Errorf("docs/openapi.yaml lacks property %q of %s", name, goType)
			}
			delete(properties, name)
		}
		for name := range properties {
			t.Errorf("docs/openapi.yaml has property %q, which %s lacks", name, goType)
		}
	}
}
