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
