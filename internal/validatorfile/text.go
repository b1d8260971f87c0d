package validatorfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"slices"
	"strings"
)

// maxTitleLines bounds the lines before the first row that are neither comments nor a header.
const maxTitleLines = 5

// spreadsheetError matches a cell such as #N/A, #REF! or #NAME?, which is not a comment.
var spreadsheetError = regexp.MustCompile(`^#(N/A\b|[A-Z/0]+[!?])`)

// missingValue matches what tools write for a failed lookup, which is not a title.
var missingValue = regexp.MustCompile(`(?i)^(n/?a|nan|null|nil|none|undefined|unknown|not found|error|tbd|-|\?)$`)

// rowNumber matches a first cell such as #7.
var rowNumber = regexp.MustCompile(`^#\d+$`)

var errAmbiguousComment = errors.New(
	`a line that starts with # can be a comment or a row; write "# " before a comment, without quotes, and remove # or // from a row's first cell`,
)

// textParser reads a plain list or a CSV file.
type textParser struct {
	list    *validatorList
	records *recordReader
	layout  columnLayout
	// delimiter is that of the previous record, or 0.
	delimiter               byte
	line                    int
	hasValidator, hasHeader bool
	titleCount              int
	// hasRowNumbers is true if the first cell of each row so far matches rowNumber.
	hasRowNumbers bool
	// header holds the fields of the newest header.
	header []string
	// rowLikeTitles maps the second field of a title to its error, which applies if that field is a cluster ID.
	// The key of a title with an empty or missing first field is "".
	rowLikeTitles map[string]error
	// titleErr says why the first title line is not a validator.
	titleErr error
	// cluster is the previous row's cluster ID, which consecutive rows share.
	cluster string
	// clusterText holds the latest cluster IDs.
	clusterText strings.Builder
}

func parseText(reader io.Reader, size int, list *validatorList, logger *slog.Logger) error {
	window := newLineWindow(reader)
	text, err := window.extendText("")
	list.reserveCapacity(window.estimateLineCount(size))
	parser := textParser{
		list: list, records: newRecordReader(), layout: getDefaultLayout(), line: 1, rowLikeTitles: map[string]error{},
	}
	for ; text != "" || err != nil; text, err = window.extendText(text) {
		if err != nil {
			return list.locateError(parser.line+strings.Count(text, "\n"), err)
		}
		length, err := parser.parseRecord(text)
		if err != nil {
			return list.locateError(parser.line, err)
		}
		if err := parser.checkTitles(); err != nil {
			return err
		}
		parser.line, text = parser.line+strings.Count(text[:length], "\n"), text[length:]
	}
	switch {
	case !window.hasText:
		// A failed export or a shell redirection in progress leaves this, and a reload must not remove its validators.
		return list.locateError(1,
			errors.New("file is empty; for a list without validators, write a comment line such as \"# none\""))
	case !parser.hasRow() && parser.titleErr != nil:
		return parser.titleErr
	case !parser.hasValidator:
		list.logEmptyFile(logger)
	case parser.titleCount > 0:
		logger.Info("skipped title lines", "file", list.getCurrentPath(), "count", parser.titleCount)
	}
	return nil
}

// checkTitles fails if a skipped title is a damaged row of a list without a header.
func (p *textParser) checkTitles() error {
	if p.hasHeader || !p.hasValidator || p.titleCount == 0 {
		return nil
	}
	return cmp.Or(p.rowLikeTitles[""], p.rowLikeTitles[p.cluster])
}

// hasRow reports whether a header or a validator has been read. Title lines can only precede both.
func (p *textParser) hasRow() bool { return p.hasHeader || p.hasValidator }

// parseRecord reads the comment, title, header or row at the start of text, and returns its length.
func (p *textParser) parseRecord(text string) (length int, err error) {
	line, _, _ := strings.Cut(text, "\n")
	start, isQuoted := strings.CutPrefix(strings.TrimLeftFunc(line, isPadding), `"`)
	hasCommentPrefix := strings.HasPrefix(start, "#") || strings.HasPrefix(start, "//")
	// A spreadsheet quotes a comment that contains a delimiter, and a user can quote a cell in order to keep its row.
	mayBeComment := hasCommentPrefix && (!isQuoted || !p.hasHeader)
	if line == "" || (mayBeComment && !p.canBeRecord(start)) {
		return len(line) + 1, nil
	}
	delimiter := p.delimiter
	if delimiter == 0 || p.canChangeDelimiter(line) {
		delimiter = findDelimiter(cutComment(line, 0, func(int) bool { return true }), delimiter)
	}
	row := text
	uncommented := cutComment(line, cmp.Or(delimiter, ','), p.layout.canStartComment)
	if uncommented != line || !strings.Contains(line, `"`) {
		row = uncommented
	}
	fields, length, err := p.records.readRecord(row, cmp.Or(delimiter, ','))
	length = max(length, len(line)+1)
	if err == nil && len(fields) == 0 {
		return length, nil
	}
	if !p.hasHeader && delimiter == '\t' {
		// Without a header, repeated tabs are indentation or alignment.
		fields = slices.DeleteFunc(fields, func(field string) bool { return field == "" })
	}
	if err == nil {
		if err = p.parseRow(fields); !errors.Is(err, errNoValidator) {
			p.delimiter = delimiter
			return length, err
		}
	}
	return p.parseHeading(text, line, hasCommentPrefix, err)
}

// canChangeDelimiter is true for a line of a plain list in which the previous record's delimiter is absent or can be
// quoted.
func (p *textParser) canChangeDelimiter(line string) bool {
	return p.layout.columnCount <= 2 && (strings.IndexByte(line, p.delimiter) < 0 || strings.Contains(line, `"`))
}

// canBeRecord reports whether a line that starts like a comment can be a row whose ignored first column starts with #,
// or a header whose first column is named #.
func (p *textParser) canBeRecord(start string) bool {
	next, hasNumberSign := strings.CutPrefix(start, "#")
	if !hasNumberSign {
		return false
	}
	if strings.IndexAny(strings.TrimPrefix(next, `"`), delimiters) == 0 && !p.hasRow() {
		return true
	}
	return spreadsheetError.MatchString(start) ||
		(p.layout.isIgnored(0) && !strings.HasPrefix(strings.TrimLeft(next, "#"), " "))
}

func (p *textParser) parseRow(fields []string) error {
	validator, err := p.layout.getValidator(fields)
	if err != nil {
		return err
	}
	if err := p.checkFirstCell(fields[0]); err != nil {
		return err
	}
	if validator.Cluster != p.cluster {
		p.cluster = p.copyCluster(validator.Cluster)
	}
	validator.Cluster, p.hasValidator = p.cluster, true
	return p.list.addValidator(validator, p.line)
}

// copyCluster packs the IDs into shared blocks. A substring would retain the whole window, and an object per row would
// lengthen each garbage collection.
func (p *textParser) copyCluster(cluster string) string {
	const maxBlockBytes = 64 << 10
	if capacity := p.clusterText.Cap(); capacity-p.clusterText.Len() < len(cluster) {
		p.clusterText.Reset()
		p.clusterText.Grow(min(2*capacity, maxBlockBytes) + len(cluster))
	}
	p.clusterText.WriteString(cluster)
	return p.clusterText.String()[p.clusterText.Len()-len(cluster):]
}

// checkFirstCell refuses a row that can have been commented out: its validator may now run on another node.
func (p *textParser) checkFirstCell(cell string) error {
	if strings.HasPrefix(cell, "#") && spreadsheetError.MatchString(cell) {
		return nil
	}
	isRowNumber := strings.HasPrefix(cell, "#") && rowNumber.MatchString(cell)
	if !p.hasValidator {
		p.hasRowNumbers = isRowNumber
	}
	hasCommentPrefix := (!isRowNumber && strings.HasPrefix(cell, "#")) || strings.HasPrefix(cell, "//")
	if isRowNumber != p.hasRowNumbers || hasCommentPrefix {
		return errAmbiguousComment
	}
	return nil
}

// parseHeading accepts the record at the start of text as a header, a comment or a title, and otherwise returns rowErr.
func (p *textParser) parseHeading(text, line string, hasCommentPrefix bool, rowErr error) (length int, err error) {
	delimiter := findDelimiter(text, 0)
	fields, length, err := p.records.readRecord(text, cmp.Or(delimiter, ','))
	if layout, isHeader := parseHeader(fields); isHeader && (!hasCommentPrefix || !p.hasRow()) {
		// A line with one field before the first validator can be a title that precedes the real header.
		if (p.hasValidator || len(p.header) > 1) && !canFollowHeader(fields, p.header) {
			return 0, rowErr
		}
		p.layout, p.delimiter, p.hasHeader, p.header = layout, delimiter, true, slices.Clone(fields)
		return length, nil
	}
	switch {
	case hasCommentPrefix && !spreadsheetError.MatchString(getField(fields, 0)):
		p.layout.hasUnnamedCluster = p.layout.hasUnnamedCluster || !p.hasRow()
		return len(line) + 1, nil
	case err != nil || len(fields) == 0:
		return 0, rowErr
	case fields[0] == "[" || strings.HasPrefix(fields[0], "{"):
		return 0, errors.New("JSON after other text; remove the lines before it")
	case p.hasRow() || !isTitle(fields):
		return 0, rowErr
	}
	p.titleCount++
	if p.titleCount > maxTitleLines {
		return 0, fmt.Errorf("no validator or header in the first %d rows: %w", p.titleCount, rowErr)
	}
	p.layout.hasUnnamedCluster = len(fields) > 1
	rowErr = p.list.locateError(p.line, rowErr)
	p.titleErr = cmp.Or(p.titleErr, rowErr)
	if fields[0] == "" || missingValue.MatchString(fields[0]) {
		p.rowLikeTitles[""] = rowErr
	} else if len(fields) == 2 {
		p.rowLikeTitles[fields[1]] = rowErr
	}
	return length, nil
}
