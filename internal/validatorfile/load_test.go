package validatorfile

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/test/require"
)

// expandKeys replaces the placeholders $a and $b with public keys, and $A with $a in upper case.
func expandKeys(text string) string {
	return strings.NewReplacer("$a", strings.Repeat("a1", 48), "$A", strings.Repeat("A1", 48), "$b",
		strings.Repeat("b2", 48)).Replace(text)
}

func formatValidators(validators []duty.Validator) string {
	var entries []string
	for _, validator := range validators {
		entries = append(entries, validator.String()+"="+validator.Cluster)
	}
	return strings.Join(entries, "|")
}

func writeFile(t testing.TB, directory, name, content string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(expandKeys(content)), 0o600))
	return path
}

func assertValidators(t *testing.T, path, expected string) {
	t.Helper()
	validators, err := Load(path, slog.New(slog.DiscardHandler))
	if actual := formatValidators(validators); err != nil || actual != expandKeys(expected) {
		t.Errorf("Load = %q, %v; expected %q", actual, err, expected)
	}
}

func assertError(t *testing.T, path string, expectedParts ...string) {
	t.Helper()
	validators, err := Load(path, slog.New(slog.DiscardHandler))
	for _, expected := range expectedParts {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Load = %.200q, %v; expected an error with %q", formatValidators(validators), err, expected)
		}
	}
}

func TestTextListsLoadAsPeopleSaveThem(t *testing.T) {
	for name, test := range map[string]struct{ content, expected string }{
		"only comments":         {"# none yet\n\n", ""},
		"only a header":         {"validator,cluster\n", ""},
		"indices":               {"0\n7,a\n007,a\n18446744073709551615", "0=|7=a|18446744073709551615="},
		"key spellings":         {"0x$a\n$A\n0X$A,c\n$b", "0x$a=c|0x$b="},
		"key of decimal digits": {strings.Repeat("0", 95) + "7", "0x" + strings.Repeat("0", 95) + "7="},
		"BOM and CRLF":          {"\ufeff1,a\r\n2,b\r\n", "1=a|2=b"},
		"UTF-16":                {"\xff\xfe1\x00\t\x00\xfc\x00\r\x00\n\x00", "1=ü"},
		"CR":                    {"1,a\r2,b\r", "1=a|2=b"},
		"delimiters":            {"1;a,b\n2\tc\n3 , d ,,\n,,\n\t4\n", "1=a,b|2=c|3=d|4="},
		"padding":               {" \u00a01\u200b ,\ta\u00a0\n", "1=a"},
		"aligned with tabs":     {"1\t\ta\n1048576\tb\n", "1=a|1048576=b"},
		"quotes":                {`"1","a,""b"""` + "\n" + `"2"; "c # d" ` + "\n\"\",\"\"\n", `1=a,"b"|2=c # d`},
		"comments": {
			"// x\n  # y\n\"# z, w\",\n1 # it's 5\" wide, first\n2,a #second\n3,Cluster #3\n", "1=|2=a|3=Cluster #3",
		},
		"title and header":      {"Q3 validators (2027);;\nSheet1\n\nValidator Index;Cluster ID\n1;a\n", "1=a"},
		"unknown header":        {"Nummer,Gruppe\n1,a\n", "1=a"},
		"unknown cluster name":  {"index,group\n1,a\n", "1=a"},
		"reordered columns":     {"notes,cluster,index\nx,a,1\n,b,2\n", "1=a|2=b"},
		"empty first TSV field": {"cluster\tindex\tbalance\n\t1\t32\n", "1="},
		"empty first column":    {",index,cluster\n,1,a\n", "1=a"},
		"key before row number": {"index,pubkey\n1,0x$a\n", "0x$a="},
		"row number header":     {"#,Validator\n1,500\n", "500="},
		"row numbers first":     {"Index,Validator,Cluster\n0,500,a\n1,7,b\n", "500=a|7=b"},
		"keys beside indices":   {"Validator,Index\n$a,500\n", "0x$a="},
		"number sign in header": {"Validator #,Node #,Cluster # the name\n1,x #y,a # z, w\n", "1=a"},
		"comments in a table":   {"note,index\n# x,1\n#,,\n//y\n#N/A,2\n//z,4\n## z,5\ntag,3\n#only text\n", "2=|3="},
		"quoted comments":       {"index,cluster\n\"# a, b\",\n\"# 1\",\"a\"\n2,b\n", "2=b"},
		"quoted comment cell":   {"note,index\n\"# a, b\",\nx,2\n", "2="},
		"numbered rows":         {"name,index\n#1,500\n#2,7\n", "500=|7="},
		"commented-out row":     {"index,cluster\n#1,a\n#,\"\n2,b\n", "2=b"},
		"cluster before index":  {"cluster,index\n#a,1\nteam #blue,2\n", "2=team #blue"},
		"line break in header":  {"\"Notes\r\n(optional)\";\"Validator\r\nIndex\"\r\n\"a\r\n\r\n7\";1\r\n", "1="},
		"repeated header":       {"name,index\nx,1\nname,index\ny,2\n", "1=|2="},
		"title before header":   {"Validator\nname,index\nx,1\n", "1="},
		"title in column B":     {",Our keys\nindex,cluster\n1,a\n", "1=a"},
		"concatenated files":    {"index,cluster\n1,a\n\ufeffcluster,index\nb,2\n", "1=a|2=b"},
	} {
		t.Run(name, func(t *testing.T) {
			assertValidators(t, writeFile(t, t.TempDir(), "list", test.content), test.expected)
		})
	}
}

func TestSampleFilesOfOtherToolsLoad(t *testing.T) {
	lockHash, owner := "0x"+strings.Repeat("d4", 32), "0x"+strings.Repeat("ef", 20)
	assertValidators(t, "testdata/list.txt", "12=alpha|1048576=alpha|0x$a=beta|99=")
	assertValidators(t, "testdata/spreadsheet.csv", "12=alpha|1048576=Zürich 2|0x$a=beta|4321=beta")
	assertValidators(t, "testdata/cluster-lock.json", "0x$a="+lockHash+"|0x$b="+lockHash)
	assertValidators(t, "testdata/keyshares.json", "0x$a="+owner+"-1-2-3-10|0x$b="+owner+"-1-2-3-4")
	assertValidators(t, "testdata/deposit-data.json", "0x$a=|0x$b=")
	paddedOwner := `{"shares":[{"data":{"ownerAddress ":" ` + owner +
		`"},"payload":{"publicKey":"$a","operatorIds":["1",2.0]}}]}`
	assertValidators(t, writeFile(t, t.TempDir(), "list", paddedOwner), "0x$a="+owner+"-1-2")
	ownerInPayload := `{"data":{"publicKey":"$a"},"payload":{"ownerAddress":"` + owner +
		`","publicKey":"$a","operatorIds":[1,2]}}`
	assertValidators(t, writeFile(t, t.TempDir(), "list", ownerInPayload), "0x$a="+owner+"-1-2")
}

func TestErrorNamesFileAndLine(t *testing.T) {
	for name, test := range map[string]struct{ content, location, cause string }{
		"only white space":     {" \r\n\n", "list:1:", "file is empty"},
		"empty":                {"", "list:1:", "file is empty"},
		"word after a row":     {"1\r\n\r\nseven\r\n", "list:3:", "column 1: expected a decimal validator index"},
		"only prose":           {"\nnot a validator\n", "list:2:", "column 1: expected a decimal validator index"},
		"n/a in the first row": {"n/a,alpha\n2,beta\n", "list:1:", "expected a decimal"},
		"too many title lines": {strings.Repeat("title\n", 6) + "1\n", "list:6:", "no validator or header"},
		"mistyped first index": {"12x\n1\n", "list:1:", "column 1: expected a decimal validator index"},
		"letter before digits": {"l23\n1\n", "list:1:", "column 1: expected a decimal validator index"},
		"negative index":       {"-1\n1\n", "list:1:", "format the column as text"},
		"index overflow":       {"18446744073709551616\n", "list:1:", "format the column as text"},
		"scientific notation":  {"1.05E+06\n", "list:1:", "format the column as text"},
		"truncated first key":  {strings.Repeat("abc1", 23) + "\n1\n", "list:1:", "92 hex digits"},
		"mistyped first key": {
			"zz" + strings.Repeat("a1", 47) + "\n1\n", "list:1:", "column 1: expected a decimal validator index",
		},
		"zero key":              {"0x" + strings.Repeat("0", 96), "list:1:", "all zeros"},
		"swapped columns":       {"alpha,0x$a\n1\n", "list:1:", "column 1: expected a decimal validator index"},
		"indices on one line":   {"1,2,3\n", "list:1:", "3 fields"},
		"unknown row numbers":   {"#,Nummer\n1,500\n", "list:2:", "either column"},
		"two index columns":     {"Validator,Index\n7,500\n", "list:2:", "either column 1 or 2"},
		"failed lookup":         {"index,cluster\n1,a\n#N/A,a\n", "list:3:", "column 1"},
		"failed first lookup":   {"#N/A,a\n2,b\n", "list:1:", "column 1"},
		"quoted failed lookup":  {"1,a\n\"#REF!\",a\n", "list:2:", "column 1"},
		"empty first cell":      {",a\n2,b\n", "list:1:", "column 1"},
		"missing first value":   {"NaN,a\n2,b\n", "list:1:", "column 1"},
		"text in the first row": {"validator 1,a\n2,b\n3,a\n", "list:1:", "column 1"},
		"numbered name, no key": {
			"name,pubkey\nValidator #1,$a\nValidator #2,#N/A\nValidator #3,$b\n", "list:3:", "column 2",
		},
		"role, no first key":      {"role,pubkey\nvalidator,pending\nvalidator,$b\n", "list:2:", "column 2"},
		"role, empty key":         {"role,pubkey\nvalidator,$a\nvalidator,\nvalidator,$b\n", "list:3:", "column 2"},
		"row or comment":          {"name,index\n#x,1\n", "list:2:", "a comment or a row"},
		"numbered row or comment": {"row,validator index\n1,500\n#2,7\n", "list:3:", "a comment or a row"},
		"first row or comment":    {"row,validator index\n#1,500\n2,7\n", "list:3:", "a comment or a row"},
		"open quote in a note":    {"index,cluster,note\n1,a,\"x\n2,b,\"y\"\n", "list:2:", "quote"},
		"line after a long cell":  {"index,cluster,note\n1,a,\"x\ny\"\nz\n", "list:4:", "column 1"},
		"unknown header":          {"cluster,validators\n1,500\n", "list:2:", "either column"},
		"thousands separator":     {"validator\n48,576\n", "list:2:", "either column"},
		"index and key":           {"1,0x$a\n", "list:1:", "header row"},
		"open quote":              {"1\n2,\"a\n", "list:2:", "quote"},
		"conflicting clusters":    {"1,a\n2\n1,b\n", "list:3:", "list:1)"},
		"Latin-1 cluster":         {"1,Z\xfcrich\n", "list:1:", "UTF-8"},
		"control character":       {"1,a\x1b[0m\n", "list:1:", "control character"},
		"long cluster":            {"1," + strings.Repeat("z", 257), "list:1:", "limit of 256"},
		"long line":               {"1\n" + strings.Repeat("z", maxLineLength+1), "list:2:", "limit of 16384"},
		"binary":                  {"PK\x03\x04\x00\x00", "list:1:", "CSV"},
		"truncated JSON":          {"[\n{\"pubkey\":\"$a\"},\n", "list:2:", "invalid JSON"},
		"concatenated JSON":       {"[]\n[]", "list:2:", "after the end"},
		"text after JSON":         {"[]\nx", "list:2:", "after the end"},
		"short key in JSON":       {"[\n{\"pubkey\":\"$a\"},\n{\"pubkey\":\"12\"}\n]", "list:3:", "element 1: pubkey"},
		"quoted # cell":           {"note,index\nx,1\n\"# 1 of 2\",2\n", "list:3:", "can be a comment or a row"},
		"quoted // cell":          {"cluster,index\nx,1\n\"//nas\",2\n", "list:3:", "can be a comment or a row"},
		"missing key":             {`[{"amount":1}]`, "list:1:", `no "pubkey"`},
		"tab in a CSV field":      {"1,a\n2\tx,b\n", "list:2:", "column 1: expected a decimal validator index"},
		"comment before JSON":     {"// lock\n{\n}", "list:2:", "JSON after other text"},
		"invalid owner": {
			`{"shares":[{"data":{"ownerAddress":"me"},"payload":{"publicKey":"$a","operatorIds":[1]}}]}`, "list:1:",
			"ownerAddress is not",
		},
		"keystore":              {`{"crypto":{},"pubkey":"$a"}`, "list:1:", "unknown JSON format"},
		"lock without hash":     {`{"distributed_validators":[]}`, "list:1:", "lock_hash"},
		"share without payload": {`{"shares":[{"data":{}}]}`, "list:1:", "payload.publicKey"},
	} {
		t.Run(name, func(t *testing.T) {
			assertError(t, writeFile(t, t.TempDir(), "list", test.content), test.location, test.cause)
		})
	}
}

func TestDirectoryLoadsEveryListInIt(t *testing.T) {
	directory := t.TempDir()
	assertValidators(t, directory, "")
	for _, name := range []string{".hidden", "c.txt~", "c.txt.bak", "old/c.txt"} {
		writeFile(t, directory, name, "666\n")
	}
	assertValidators(t, directory, "")
	writeFile(t, directory, "a.json", `[{"pubkey":"$a"}]`)
	writeFile(t, directory, "b.json", `{"lock_hash":"0x01","distributed_validators":[{"distributed_public_key":"0x$a"}]}`)
	require.NoError(t, os.Symlink(writeFile(t, t.TempDir(), "target", "5,x\n"), filepath.Join(directory, "c.txt")))
	assertValidators(t, directory, "0x$a=0x01|5=x")
	writeFile(t, directory, "d.txt", "\n5,y\n")
	assertError(t, directory, "d.txt:2:", "c.txt:1")
}

func TestPipeIsRefused(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	fmt.Fprint(writer, "1,a\n2\n")
	writer.Close()
	assertError(t, fmt.Sprintf("/dev/fd/%d", reader.Fd()), "not a regular file")
}

func TestInputOverALimitIsRefused(t *testing.T) {
	path := writeFile(t, t.TempDir(), "list", "")
	require.NoError(t, os.Truncate(path, maxFileSize+1))
	assertError(t, path, "limit of 256 MiB")

	list := newValidatorList(context.Background())
	list.locations = make([]location, dutyset.MaxValidatorCount)
	if err := list.addValidator(duty.Validator{}, 1); err == nil || !strings.Contains(err.Error(), "limit of 2000000") {
		t.Errorf("addValidator to a full list = %v, expected the limit", err)
	}
}

// About ten pairs of 300,000 names have equal 32-bit hashes.
func TestCollidingNamesAreMergedExactly(t *testing.T) {
	const count = 300_000
	list := newValidatorList(context.Background())
	for index := range duty.ValidatorIndex(2 * count) {
		require.NoError(t, list.addValidator(duty.Validator{Index: index % count}, 1))
	}
	if len(list.validators) != count {
		t.Errorf("%d validators, expected %d", len(list.validators), count)
	}
}

// FuzzParseFile checks that the result does not depend on read boundaries, and that the scheduler accepts it.
func FuzzParseFile(f *testing.F) {
	paths, _ := filepath.Glob("testdata/*.*")
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(string(content))
	}
	f.Add("title\r\"cluster\";index\r\na;1 # comment\r")
	f.Fuzz(func(t *testing.T, content string) {
		list, bytewiseList, logger := newValidatorList(
			context.Background(),
		), newValidatorList(
			context.Background(),
		), slog.New(
			slog.DiscardHandler,
		)
		err := parseFile("list", bufio.NewReader(strings.NewReader(content)), list, logger)
		bytewiseErr := parseFile("list", bufio.NewReaderSize(iotest.OneByteReader(strings.NewReader(content)), 512),
			bytewiseList, logger)
		if (err == nil) != (bytewiseErr == nil) || !slices.Equal(list.validators, bytewiseList.validators) {
			t.Fatalf("result depends on read boundaries: %v, %v", err, bytewiseErr)
		}
		if _, err := dutyset.NewRegistry(list.validators); err != nil {
			t.Fatal(err)
		}
	})
}

func BenchmarkLoad(b *testing.B) {
	for name, format := range map[string]string{"indices": "%d,cluster-%d\n", "keys": "0xa%095x,cluster-%d\n"} {
		for _, count := range []int{40_000, 400_000} {
			b.Run(fmt.Sprint(name, "/", count), func(b *testing.B) {
				var content strings.Builder
				for index := range count {
					fmt.Fprintf(&content, format, index, index/4)
				}
				path := writeFile(b, b.TempDir(), "list", content.String())
				b.ReportAllocs()
				for b.Loop() {
					if validators, err := Load(path, slog.New(slog.DiscardHandler)); len(validators) != count {
						b.Fatal(len(validators), err)
					}
				}
			})
		}
	}
}

func TestFileWithoutValidatorsIsLogged(t *testing.T) {
	for _, content := range []string{"# none\n", "validator,cluster\n", "[]"} {
		var logs strings.Builder
		validators, err := Load(writeFile(t, t.TempDir(), "list", content), slog.New(slog.NewTextHandler(&logs, nil)))
		if err != nil || len(validators) > 0 || !strings.Contains(logs.String(), "file lists no validator") {
			t.Errorf("%q: validators %v, error %v and logs %q, expected only a warning", content, validators, err, &logs)
		}
	}
}

// The text is read in windows of 2 MiB.
func TestLargeListKeepsItsRecordsAndLineNumbers(t *testing.T) {
	const rowCount = 100_000
	var text strings.Builder
	text.WriteString("index,cluster,note\n")
	for index := range rowCount {
		fmt.Fprintf(&text, "%d,c%d,\"first line\n%d,of a note\"\n", index, index, index+rowCount)
	}
	directory := t.TempDir()
	validators, err := Load(writeFile(t, directory, "valid.csv", text.String()), slog.New(slog.DiscardHandler))
	if err != nil || len(validators) != rowCount {
		t.Fatalf("%d validators and error %v, expected %d", len(validators), err, rowCount)
	}
	for index, validator := range validators {
		expected := (duty.Validator{Index: duty.ValidatorIndex(index), Cluster: fmt.Sprint("c", index)})
		if validator != expected {
			t.Fatalf("row %d is %+v, expected %+v", index, validator, expected)
		}
	}
	for _, lastLine := range []string{"x,c\n", "\x00\n"} {
		assertError(t, writeFile(t, directory, "invalid.csv", text.String()+lastLine), fmt.Sprintf(":%d:", 2*rowCount+2))
	}
}
