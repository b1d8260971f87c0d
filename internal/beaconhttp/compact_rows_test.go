package beaconhttp_test

import (
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// FuzzCompactRows requires the same result as from the decoder alone, which reads every row that follows a space.
func FuzzCompactRows(f *testing.F) {
	row := formatAttester(1)
	for _, edit := range [][2]string{
		{"", ""}, {`"17"`, `17`}, {`"17"`, `"\u00317"`}, {`"17"`, `"17\""`}, {`"17"`, `""`}, {`"17"`, `"400"`},
		{`"17"`, `"1}"`}, {`"17"`, ` "17"`},
		{`"3"`, `"3","committee_index":"4"`}, {`"committee_index":"3",`, ``}, {`}`, `,"other":{"slot":"2"}}`}, {`}`, `]`},
		{`}`, `},`}, {`{`, `,{`},
		{`"committee_index":"3","committee_length":"400"`, `"committee_length":"400","committee_index":"3"`},
		{`"slot":"1"`, `"slot":"32"`},
	} {
		f.Add(strings.Replace(row, edit[0], edit[1], 1))
	}
	request := newDutyRequest(f, dutyset.AttesterEndpoint, 4)
	f.Fuzz(func(t *testing.T, row string) {
		expected, actual := executeBothDecoders(t, request, formatAttester(0), row, formatAttester(2), formatAttester(3))
		if !reflect.DeepEqual(actual.Set, expected.Set) {
			t.Errorf("set %+v and error %v, expected %+v and %v", actual.Set, actual.Err, expected.Set, expected.Err)
		}
	})
}

// executeBothDecoders returns the results of rows with and without a space before each comma. The latter must give one
// result whether they arrive at once or a byte at a time.
func executeBothDecoders(t *testing.T, request exchange.Request, rows ...string) (general, compact exchange.Response) {
	openCompactBody := func() io.Reader {
		return iotest.OneByteReader(strings.NewReader(formatResponse(strings.Join(rows, ","))))
	}
	general = newBodyClient(t, formatResponse(strings.Join(rows, " ,"))).Execute(t.Context(), request, nil)
	compact = newReaderClient(t, openCompactBody).Execute(t.Context(), request, nil)
	buffered := newBodyClient(t, formatResponse(strings.Join(rows, ","))).Execute(t.Context(), request, nil)
	if !reflect.DeepEqual(buffered.Set, compact.Set) || !reflect.DeepEqual(buffered.Registry, compact.Registry) {
		t.Errorf("the result of one read is %+v, expected %+v as of single bytes", buffered, compact)
	}
	return general, compact
}

// FuzzCompactLookupRows is FuzzCompactRows for rows with a nested object and unused members. The layout is that of the
// first row.
func FuzzCompactLookupRows(f *testing.F) {
	for _, edit := range [][2]string{
		{"", ""}, {`false`, `true`}, {`"status":"`, `"status":"\"`}, {`"status":"`, "\"status\":\"\n"},
		{`"status":"`, `"status":"}}`},
		{`"status":"`, `"status":"\`}, {`"index":"1"`, `"index":1`}, {`"index":"1"`, `"index":{}`},
		{`}}`, `,"exit_epoch":"7"}}`},
		{`"validator":{`, `"validator":"","other":{`}, {`}}`, `},"other":[{"index":"3"}]}`}, {`}}`, `}`},
	} {
		f.Add(strings.Replace(formatValidator(1), edit[0], edit[1], 1), false)
		f.Add(strings.Replace(formatValidator(1), edit[0], edit[1], 1), true)
	}
	request := newLookupRequest(f, 4)
	f.Fuzz(func(t *testing.T, row string, isFirst bool) {
		rows := []string{formatValidator(0), row, formatValidator(2), formatValidator(3)}
		if isFirst {
			rows[0], rows[1] = rows[1], rows[0]
		}
		expected, actual := executeBothDecoders(t, request, rows...)
		if !reflect.DeepEqual(actual.Registry, expected.Registry) {
			t.Errorf("registry %+v and error %v, expected %+v and %v",
				actual.Registry, actual.Err, expected.Registry, expected.Err)
		}
	})
}
