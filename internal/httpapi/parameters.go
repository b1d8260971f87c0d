package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

func parseDutyPath(request *http.Request) (dutyType duty.Type, slot duty.Slot, err error) {
	if dutyType, err = duty.ParseType(request.PathValue("type")); err == nil {
		err = slot.UnmarshalText([]byte(request.PathValue("slot")))
	}
	return dutyType, slot, err
}

// parseQuery refuses unknown and repeated parameters: an ignored filter would deliver other clusters' duties.
func parseQuery(request *http.Request, names ...string) (url.Values, error) {
	if request.URL.RawQuery == "" {
		return nil, nil
	}
	var query url.Values
	var err error
	if len(request.URL.RawQuery) <= maxTargetBytes {
		query, err = parseParameters(request.URL.RawQuery)
	} else { // A form of 10,000 clusters takes milliseconds.
		getConnection(request).server.selectionWork.RunFlowTask(getFlow(request), func() {
			query, err = parseParameters(request.URL.RawQuery)
			slices.Sort(query["cluster"])
		})
	}
	if err != nil {
		return nil, fmt.Errorf("parse query string: %w", err)
	}
	for name, values := range query {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("unknown parameter %.40q, expected %s", name, cmp.Or(strings.Join(names, ", "), "none"))
		}
		if len(values) > 1 && name != "types" && name != "cluster" {
			return nil, fmt.Errorf("parameter %s occurs %d times, expected once", name, len(values))
		}
	}
	return query, nil
}

// maxClusterCount bounds the cluster parameters of one request.
const maxClusterCount = 10_000

// parseParameters is url.ParseQuery, whose own limit of 10,000 would count the other parameters with the clusters.
func parseParameters(text string) (url.Values, error) {
	const maxOtherCount = 100
	if count := strings.Count(text, "&") + 1; count > maxClusterCount+maxOtherCount {
		return nil, fmt.Errorf("it has %d parameters, expected at most %d clusters and %d others",
			count, maxClusterCount, maxOtherCount)
	}
	query := url.Values{}
	for pair := range strings.SplitSeq(text, "&") {
		parsed, err := url.ParseQuery(pair)
		if err != nil {
			return nil, err
		}
		for name, values := range parsed {
			query[name] = append(query[name], values...)
		}
	}
	if count := len(query["cluster"]); count > maxClusterCount {
		return nil, fmt.Errorf("it has %d clusters, expected at most %d", count, maxClusterCount)
	}
	return query, nil
}

// streamOptions holds the parameters of an event stream.
type streamOptions struct {
	duty.SubscribeOptions
	// hasHeartbeatEvents turns the heartbeat comment into an event. EventSource hides comments from its caller. It is
	// off by default because a client can take every event for a slot or a duty. See journal/cursor-log.md.
	hasHeartbeatEvents bool
	access             streamAccess
}

func parseStreamOptions(request *http.Request) (options streamOptions, err error) {
	query, err := parseQuery(request, "from_slot", "to_slot", "types", "cluster", "definitions", "subscriber",
		"lastEventId", "notices", "cluster_keys")
	if err != nil {
		return options, err
	}
	var errs [9]error
	var hasDefinitions bool
	options.FromSlot, errs[0] = parseSlot(query, "from_slot")
	options.ToSlot, errs[1] = parseSlot(query, "to_slot")
	options.Types, errs[2] = parseTypes(query["types"])
	options.Clusters, errs[3] = parseClusterIDs(query)
	hasDefinitions, errs[4] = parseBool(query, "definitions", true)
	options.OmitDefinitions = !hasDefinitions
	options.Name, errs[5] = parseName(query)
	options.Cursor, errs[6] = parseCursor(request.Header, query)
	options.Notices, options.hasHeartbeatEvents, errs[7] = parseNotices(query)
	options.ClusterKeys, errs[8] = parseBool(query, "cluster_keys", false)
	options.Name = cmp.Or(options.Name, request.RemoteAddr)
	return options, cmp.Or(errs[:]...)
}

func parseSlot(query url.Values, name string) (*duty.Slot, error) {
	if !query.Has(name) {
		return nil, nil
	}
	var slot duty.Slot
	if err := slot.UnmarshalText([]byte(query.Get(name))); err != nil {
		return nil, fmt.Errorf("parameter %s: %w", name, err)
	}
	return &slot, nil
}

func parseTypes(lists []string) ([]duty.Type, error) {
	var types []duty.Type
	for _, list := range lists {
		for name := range strings.SplitSeq(list, ",") {
			dutyType, err := duty.ParseType(name)
			if err != nil {
				return nil, fmt.Errorf("parameter types: %w", err)
			}
			types = append(types, dutyType)
		}
	}
	return types, nil
}

// parseClusterQuery is parseClusters for a query that can have no other parameter than cluster.
func parseClusterQuery(request *http.Request) ([]string, error) {
	query, err := parseQuery(request, "cluster")
	if err != nil {
		return nil, err
	}
	return parseClusters(request, query)
}

// parseClusters returns the clusters that a response may cover, or nil for all: those of the query, which the token
// must have, or else those of the token.
func parseClusters(request *http.Request, query url.Values) ([]string, error) {
	clusterIDs, err := parseClusterIDs(query)
	if err != nil {
		return nil, err
	}
	return getGrant(request).SelectClusters(clusterIDs)
}

// parseClusterIDs takes one ID from each parameter, because an ID can contain a comma.
func parseClusterIDs(query url.Values) ([]string, error) {
	for _, id := range query["cluster"] {
		if id == "" {
			return nil, errors.New("parameter cluster is empty: omit it to select every cluster")
		}
		if len(id) > dutyset.MaxClusterIDLength {
			return nil, fmt.Errorf("parameter cluster has %d bytes, the limit is %d", len(id), dutyset.MaxClusterIDLength)
		}
	}
	slices.Sort(query["cluster"])
	return slices.Compact(query["cluster"]), nil
}

// getMaxFormLength returns the number of bytes that moveFormToQuery reads at most.
func getMaxFormLength(request *http.Request) int {
	if request.ContentLength < 0 {
		return maxFormBytes
	}
	return int(min(request.ContentLength, maxFormBytes))
}

func readBody(writer http.ResponseWriter, request *http.Request, maxBytes int) ([]byte, error) {
	content, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, int64(maxBytes)))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newError(http.StatusRequestEntityTooLarge, "the body exceeds the limit of %d bytes", maxBytes)
	} else if err != nil {
		return nil, fmt.Errorf("read the body: %w", err)
	}
	return content, nil
}

// moveFormToQuery appends the parameters in the body of a POST request to its query.
func moveFormToQuery(writer http.ResponseWriter, request *http.Request) error {
	form, err := readBody(writer, request, maxFormBytes)
	if err != nil {
		return err
	}
	request.URL.RawQuery = strings.Trim(request.URL.RawQuery+"&"+string(form), "&")
	return nil
}

// parseName accepts only printable UTF-8, so the name is safe in a log or a terminal.
func parseName(query url.Values) (string, error) {
	name, err := parseText(query, "subscriber", maxNameBytes)
	if !utf8.ValidString(name) ||
		strings.ContainsFunc(name, func(character rune) bool { return !unicode.IsGraphic(character) }) {
		return "", fmt.Errorf("parameter subscriber is %+q, expected printable UTF-8", name)
	}
	return name, err
}

func parseBool(query url.Values, name string, defaultValue bool) (bool, error) {
	if !query.Has(name) {
		return defaultValue, nil
	}
	value, err := strconv.ParseBool(query.Get(name))
	if err != nil {
		return false, fmt.Errorf("parameter %s is %.40q, expected true or false", name, query.Get(name))
	}
	return value, nil
}

func parseText(query url.Values, name string, maxBytes int) (string, error) {
	value := query.Get(name)
	if len(value) > maxBytes {
		return "", fmt.Errorf("parameter %s has %d bytes, the limit is %d", name, len(value), maxBytes)
	}
	return value, nil
}

// parseCursor prefers the header: an EventSource reconnects to its first URL, whose parameter is then out of date.
func parseCursor(header http.Header, query url.Values) (cursor duty.EventID, err error) {
	source, text := "header Last-Event-ID", header.Get("Last-Event-ID")
	if text == "" {
		source, text = "parameter lastEventId", query.Get("lastEventId")
	}
	if text == "" {
		return cursor, nil
	}
	if err := cursor.UnmarshalText([]byte(text)); err != nil {
		return cursor, fmt.Errorf("%s: %w", source, err)
	}
	return cursor, nil
}

func parseNotices(query url.Values) (kinds []duty.EventKind, hasHeartbeatEvents bool, err error) {
	if !query.Has("notices") {
		return nil, false, nil
	}
	for name := range strings.SplitSeq(query.Get("notices"), ",") {
		if name == "heartbeat" {
			hasHeartbeatEvents = true
		} else if err := duty.EventKind(name).CheckNotice(); err != nil {
			return nil, false, fmt.Errorf("parameter notices: %w or heartbeat", err)
		} else {
			kinds = append(kinds, duty.EventKind(name))
		}
	}
	return kinds, hasHeartbeatEvents, nil
}
