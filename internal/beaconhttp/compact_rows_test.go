package beaconhttp_test

import (
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"bifrost.internal/dutyd/internal/dutyset"
)

// FuzzCompactRows requires the same result as from the decoder alone, which reads every row of a body that arrives
// one byte at a time.
func FuzzCompactRows(f *testing.F) {
	row := formatAttester(1)
	for _, edit := range [][2]string{
		{"", ""}, {`"17"`, `17`}, {`"17"`, `"\u00317"`}, {`"17"`, `"17\""`}, {`"17"`, `""`}, {`"17"`, `"400"`}, {`"17"`, `"1}"`}, {`"17"`, ` "17"`},
		{`"3"`, `"3","committee_index":"4"`}, {`"committee_index":"3",`, ``}, {`}`, `,"other":{"slot":"2"}}`}, {`}`, `]`}, {`}`, `},`}, {`{`, `,{`},
		{`"committee_index":"3","committee_length":"400"`, `"committee_length":"400","committee_index":"3"`}, {`"slot":"1"`, `"slot":"32"`},
	} {
		f.Add(strings.Replace(row, edit[0], edit[1], 1))
	}
	request := newDutyRequest(f, dutyset.AttesterEndpoint, 4)
	f.Fuzz(func(t *testing.T, row string) {
		body := formatResponse(strings.Join([]string{formatAttester(0), row, formatAttester(2), formatAttester(3)}, ","))
		expected := newReaderClient(t, func() io.Reader { return iotest.OneByteReader(strings.NewReader(body)) }).Execute(t.Context(), request, nil)
		actual := newBodyClient(t, body).Execute(t.Context(), request, nil)
		if !reflect.DeepEqual(actual.Set, expected.Set) {
			t.Errorf("set %+v and error %v, expected %+v and %v", actual.Set, actual.Err, expected.Set, expected.Err)
		}
	})
}

// FuzzCompactLookupRows is FuzzCompactRows for rows with a nested object and unused members. The layout is that of the first row.
func FuzzCompactLookupRows(f *testing.F) {
	for _, edit := range [][2]string{
		{"", ""}, {`false`, `true`}, {`"status":"`, `"status":"\"`}, {`"status":"`, "\"status\":\"\n"}, {`"status":"`, `"status":"}}`},
		{`"status":"`, `"status":"\`}, {`"index":"1"`, `"index":1`}, {`"index":"1"`, `"index":{}`}, {`}}`, `,"exit_epoch":"7"}}`},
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
		body := formatResponse(strings.Join(rows, ","))
		slowClient := newReaderClient(t, func() io.Reader { return iotest.OneByteReader(strings.NewReader(body)) })
		expected, actual := slowClient.Execute(t.Context(), request, nil), newBodyClient(t, body).Execute(t.Context(), request, nil)
		if !reflect.DeepEqual(actual.Registry, expected.Registry) {
			t.Errorf("registry %+v and error %v, expected %+v and %v", actual.Registry, actual.Err, expected.Registry, expected.Err)
		}
	})
}
