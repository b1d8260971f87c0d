package validatorfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
)

// maxTitleLines bounds the lines before the first row that are neither comments nor a header.
const maxTitleLines = 5

// textParser reads one validator per line.
type textParser struct {
	list                    *validatorList
	splitter                fieldSplitter
	layout                  columnLayout
	line                    int
	hasValidator, hasHeader bool
	hasText                 bool
	titleCount              int
	// titleErr says why the first title line is not a validator.
	titleErr error
	// hasUnknownHeader is true after a line that can be a header but does not say which of two columns is the validator.
	hasUnknownHeader bool
	// cluster is the previous row's cluster ID, which consecutive rows share.
	cluster string
}

func parseText(reader io.Reader, list *validatorList, logger *slog.Logger) error {
	parser := textParser{list: list, layout: getDefaultLayout()}
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxLineLength)
	scanner.Split(splitLines)
	for scanner.Scan() {
		parser.line++
		if err := parser.parseLine(scanner.Text()); err != nil {
			return list.locateError(parser.line, err)
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return list.locateError(parser.line+1, fmt.Errorf("line exceeds the limit of %d bytes; expected one validator per line", maxLineLength))
	case err != nil:
		return list.locateError(parser.line+1, err)
	case !parser.hasText:
		// A failed export or a shell redirection in progress leaves this, and a reload must not remove its validators.
		return list.locateError(1, errors.New("file is empty; for a list without validators, write a comment line such as \"# none\""))
	case !parser.hasRow() && parser.titleErr != nil:
		return parser.titleErr
	case !parser.hasValidator:
		list.warnOfEmptyFile(logger)
	case parser.titleCount > 0:
		logger.Info("skipped title lines", "file", list.getCurrentPath(), "count", parser.titleCount)
	}
	return nil
}

// splitLines is bufio.ScanLines that also ends a line at a lone CR, as spreadsheets on macOS write it.
func splitLines(data []byte, atEOF bool) (int, []byte, error) {
	advance, line, err := bufio.ScanLines(data, atEOF)
	searched := line
	if advance == 0 {
		searched = bytes.TrimSuffix(data, []byte("\r"))
	}
	if index := bytes.IndexByte(searched, '\r'); index >= 0 {
		return index + 1, data[:index], nil
	}
	return advance, line, err
}

// hasRow reports whether a header or a validator has been read. Title lines can only precede both.
func (p *textParser) hasRow() bool { return p.hasHeader || p.hasValidator }

func (p *textParser) parseLine(line string) error {
	p.hasText = p.hasText || strings.TrimFunc(line, isPadding) != ""
	fields, err := p.splitter.splitFields(line)
	if err != nil || len(fields) == 0 {
		p.hasUnknownHeader = p.hasUnknownHeader || !p.hasRow() && isRowNumberHeader(line)
		return err
	}
	row := fields
	if !p.hasHeader && p.splitter.delimiter == "\t" && slices.Contains(fields, "") {
		// Without a header, repeated tabs are indentation or alignment.
		row = slices.DeleteFunc(slices.Clone(fields), func(field string) bool { return field == "" })
	}
	validator, err := ParseValidator(getField(row, p.layout.validatorColumn))
	if err != nil {
		return p.parseHeading(fields, err)
	}
	p.hasValidator = true
	cluster, err := p.layout.getCluster(row)
	if err != nil {
		return err
	}
	if p.hasUnknownHeader && cluster != "" && strings.Trim(cluster, "0123456789") == "" {
		return fmt.Errorf("either %s or %s can be the validator index; name the columns in a header row such as \"validator,cluster\"", row[0], cluster)
	}
	if cluster != p.cluster {
		p.cluster = strings.Clone(cluster) // A substring would retain the whole line.
	}
	validator.Cluster = p.cluster
	return p.list.addValidator(validator, p.line)
}

// parseHeading accepts fields as a header or a title, and otherwise returns validatorErr.
func (p *textParser) parseHeading(fields []string, validatorErr error) error {
	if layout, isHeader := parseHeader(fields); isHeader {
		p.layout, p.hasHeader, p.hasUnknownHeader = layout, true, len(fields) == 1
		return nil
	}
	if fields[0] == "[" || strings.HasPrefix(fields[0], "{") {
		return errors.New("JSON after other text; remove the lines before it")
	}
	if p.hasRow() || !isTitle(fields) {
		return validatorErr
	}
	if p.titleCount++; p.titleCount > maxTitleLines {
		return fmt.Errorf("no validator or header in the first %d rows: %w", p.titleCount, validatorErr)
	}
	p.hasUnknownHeader = len(fields) > 1
	if p.titleErr == nil {
		p.titleErr = p.list.locateError(p.line, validatorErr)
	}
	return nil
}

// isRowNumberHeader reports whether a comment line is a header whose first column is named "#".
func isRowNumberHeader(line string) bool {
	rest, found := strings.CutPrefix(strings.ReplaceAll(line, `"`, ""), "#")
	return found && strings.IndexAny(rest, ",;\t") == 0
}
