package httpapi

import (
	"net/http"
	"reflect"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/lowpriority"
)

func TestConditionalQueryOmitsAKnownSet(t *testing.T) {
	f := newFixture(t)
	f.node.rowCount = pageRowCount + 1
	f.startServer()
	sendQuery := func(target, knownTags string) (statusCode int, tag string) {
		response := f.sendRequest(http.MethodGet, target, "If-None-Match", knownTags)
		return response.Code, response.Header.Get("ETag")
	}
	const target = "/v1/duties/attester/5"
	_, tag := sendQuery(target, `""`)
	for _, c := range []struct {
		target, knownTags string
		statusCode        int
		hasSameTag        bool
	}{
		{target, `""`, http.StatusOK, true}, {target, "", http.StatusOK, false},
		{target, `"", ` + tag, http.StatusNotModified, true}, {target, "*", http.StatusNotModified, true},
		{"/v1/duties/attester/6", tag, http.StatusOK, false}, {target + "?cluster=a&cluster=b", tag, http.StatusOK, false},
	} {
		statusCode, actual := sendQuery(c.target, c.knownTags)
		if statusCode != c.statusCode || (actual == tag) != c.hasSameTag {
			t.Errorf("the response has status %d and tag %s beside %s, expected %+v", statusCode, actual, tag, c)
		}
	}
}

// The fields come from reflection, so that a new one cannot be left out of the tag.
func TestEntityTagDependsOnEveryValue(t *testing.T) {
	computeTag := func(root duty.Root, last duty.Definition) string {
		rows := append(make([]duty.Definition, pageRowCount), last)
		return newFixture(t).computeEntityTag(lowpriority.Flow{},
			duty.SetResult{Status: duty.Assigned, DependentRoot: root, Definitions: duty.WrapDefinitions(rows)})
	}
	base := computeTag(duty.Root{}, duty.Definition{})
	if other := computeTag(duty.Root{}, duty.Definition{}); other != base {
		t.Errorf("two servers give one set the tags %s and %s, expected equal ones", base, other)
	}
	tags := map[string]bool{base: true, computeTag(duty.Root{31: 1}, duty.Definition{}): true}
	fieldCount := reflect.TypeFor[duty.Definition]().NumField()
	for index := range fieldCount {
		var changed duty.Definition
		switch field := reflect.ValueOf(&changed).Elem().Field(index); field.Kind() {
		case reflect.Array:
			field.Index(field.Len() - 1).SetUint(1)
		case reflect.Slice:
			field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		default:
			field.SetUint(1)
		}
		tags[computeTag(duty.Root{}, changed)] = true
	}
	tags[computeTag(duty.Root{}, duty.Definition{SyncCommitteeIndices: []duty.SyncCommitteeIndex{1}})] = true
	if expected := fieldCount + 3; len(tags) != expected {
		t.Errorf("%d different sets have %d tags, expected one each", expected, len(tags))
	}
}

func TestCacheRetainsNoEvictedUnsharedSet(t *testing.T) {
	cache := pageCache{hasUnsharedSets: true}
	defer cache.clearPages()
	for range 100 {
		rows := duty.WrapDefinitions(make([]duty.Definition, pageRowCount))
		cache.readPage(pageKey{result: duty.SetResult{Status: duty.Assigned, Definitions: rows}}, func([]byte) {})
	}
	if len(cache.lengths) != len(cache.pages) || len(cache.pages) == 100 {
		t.Errorf("the cache refers to %d of 100 sets, expected the %d of its pages", len(cache.lengths), len(cache.pages))
	}
}
