package validatorfile

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"bifrost.internal/dutyd/duty"
)

// noColumn is the index of a column that the file lacks.
const noColumn = -1

// columnLayout says which fields of a row are read.
type columnLayout struct {
	validatorColumn, clusterColumn, columnCount int
	// alternateIndexColumn has a name that fits an index as well as that of validatorColumn does, as in
	// "Validator,Index".
	alternateIndexColumn int
	// hasUnnamedCluster is true after a line that can be a header but does not say which of two columns is the
	// validator.
	hasUnnamedCluster bool
	rowCount          uint64
}

func getDefaultLayout() columnLayout {
	return columnLayout{validatorColumn: 0, clusterColumn: 1, columnCount: 2, alternateIndexColumn: noColumn}
}

func (l *columnLayout) isIgnored(column int) bool {
	return column != l.validatorColumn && column != l.clusterColumn
}

// canStartComment is false where the rest of the line has a column that is read.
func (l *columnLayout) canStartComment(column int) bool {
	return column == l.validatorColumn || column >= max(l.validatorColumn, l.clusterColumn, l.alternateIndexColumn)
}

// getValidator reads the next row. The error wraps errNoValidator if fields can be a header or a title.
func (l *columnLayout) getValidator(fields []string) (duty.Validator, error) {
	validator, err := ParseValidator(getField(fields, l.validatorColumn))
	if err != nil {
		return validator, fmt.Errorf("column %d: %w", l.validatorColumn+1, err)
	}
	l.rowCount++
	validator.Cluster = getField(fields, l.clusterColumn)
	switch {
	case len(fields) > l.columnCount:
		return validator, fmt.Errorf(
			"%d fields, expected at most %d; list one validator per line, or add a header row that names every column",
			len(fields),
			l.columnCount,
		)
	case len(validator.Cluster) >= publicKeyDigitCount && countHexDigits(validator.Cluster) == publicKeyDigitCount:
		return validator, errors.New(
			`the cluster ID is a public key; list one validator per line, or add a header row such as "index,pubkey"`,
		)
	case l.hasUnnamedCluster && validator.Cluster != "" && strings.Trim(validator.Cluster, "0123456789") == "":
		return validator, errors.New(
			`either column can be the validator index; name the columns in a header row such as "validator,cluster"`,
		)
	case l.alternateIndexColumn != noColumn && validator.PublicKey.IsZero():
		validator.Index, err = l.selectIndex(uint64(validator.Index), getField(fields, l.alternateIndexColumn))
	}
	return validator, err
}

// selectIndex returns the value of validatorColumn or alternateIndexColumn: the right one, if only the left one numbers
// the rows.
func (l *columnLayout) selectIndex(index uint64, alternateText string) (duty.ValidatorIndex, error) {
	alternate, err := strconv.ParseUint(alternateText, 10, 64)
	if isNumber := err == nil; !isNumber || alternate == index {
		return duty.ValidatorIndex(index), nil
	}
	left, right := index, alternate
	if l.alternateIndexColumn < l.validatorColumn {
		left, right = alternate, index
	}
	if isRowNumber := func(value uint64) bool { return l.rowCount-value <= 1 }; isRowNumber(left) && !isRowNumber(right) {
		return duty.ValidatorIndex(right), nil
	}
	return 0, fmt.Errorf(`either column %d or %d can be the validator index; name one of them "validator index"`,
		l.validatorColumn+1, l.alternateIndexColumn+1)
}

func getField(fields []string, column int) string {
	if column < 0 || column >= len(fields) {
		return ""
	}
	return fields[column]
}

// The names of columns, in order of preference. A public key is preferred, and the vague names come last, because such
// a column can hold row numbers.
var (
	exactNames = []string{
		"distributedpublickey", "validatorpubkey", "validatorpublickey", "pubkey", "publickey", "validatorindex",
	}
	ambiguousNames = []string{"validatorid", "validator", "index", "validatornumber", "validatorno", "validatoridx", "idx"}
	validatorNames = slices.Concat(exactNames, ambiguousNames)
	clusterNames   = []string{"clusterid", "cluster", "clustername", "lockhash"}
)

// parseHeader returns the layout of a row that names a validator column.
func parseHeader(fields []string) (layout columnLayout, isHeader bool) {
	layout = columnLayout{
		validatorColumn: findColumn(fields, validatorNames),
		clusterColumn:   findColumn(fields, clusterNames),
		columnCount:     len(fields), alternateIndexColumn: noColumn,
	}
	if layout.validatorColumn == noColumn {
		return layout, false
	}
	otherFields := slices.Clone(fields)
	otherFields[layout.validatorColumn] = ""
	if layout.validatorColumn == 0 && len(fields) <= 2 && findColumn(otherFields, validatorNames) == noColumn {
		layout = getDefaultLayout()
		layout.hasUnnamedCluster = len(fields) == 1
	} else if findColumn(fields, exactNames) == noColumn {
		layout.alternateIndexColumn = findColumn(otherFields, ambiguousNames)
	}
	return layout, true
}

// findColumn returns the index of the field that matches the earliest of names, or noColumn. Case, separators and
// a comment are ignored.
func findColumn(fields, names []string) int {
	for _, name := range names {
		for column, field := range fields {
			field = cutComment(field, 0, func(int) bool { return true })
			words := strings.FieldsFunc(field, func(character rune) bool {
				return isPadding(character) || strings.ContainsRune("_-.:#", character)
			})
			if strings.EqualFold(strings.Join(words, ""), name) {
				return column
			}
		}
	}
	return noColumn
}

// canFollowHeader reports whether a header is unmistakable after the rows of previousHeader, as in concatenated files.
// Otherwise it can be a row without a validator, one of whose cells happens to be a column's name.
func canFollowHeader(fields, previousHeader []string) bool {
	return len(fields) >= min(len(previousHeader), 2) && !slices.ContainsFunc(fields, func(field string) bool {
		return !slices.Contains(previousHeader, field) &&
			findColumn([]string{field}, slices.Concat(validatorNames, clusterNames)) == noColumn
	})
}

// isTitle reports whether a row is prose, which can be skipped, and not a mistyped validator.
func isTitle(fields []string) bool {
	words := strings.Fields(strings.Join(fields, " "))
	if len(words) == 0 || slices.ContainsFunc(words, func(word string) bool { return len(word) > publicKeyDigitCount/2 }) {
		return false
	}
	if _, err := strconv.ParseFloat(fields[0], 64); err == nil || spreadsheetError.MatchString(fields[0]) {
		return false // A failed formula, or a missing value such as NaN.
	}
	// The first word is free of digits ("Validators"), or has them after a name ("Q3 validators", "Sheet1").
	digitIndex := strings.IndexFunc(words[0], unicode.IsDigit)
	if digitIndex < 0 {
		return true
	}
	name := words[0][:digitIndex]
	isText := strings.ContainsFunc(name, unicode.IsLetter) && countHexDigits(name) == 0
	return isText && (len(name) > 2 || strings.Contains(fields[0], " "))
}
