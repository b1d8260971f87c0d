package validatorfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// columnLayout says which fields of a row are read. clusterColumn is -1 if there is none.
type columnLayout struct {
	validatorColumn, clusterColumn, columnCount int
}

func getDefaultLayout() columnLayout {
	return columnLayout{validatorColumn: 0, clusterColumn: 1, columnCount: 2}
}

func (l columnLayout) getCluster(fields []string) (string, error) {
	if len(fields) > l.columnCount {
		return "", fmt.Errorf("%d fields, expected at most %d; list one validator per line, or add a header row that names every column", len(fields), l.columnCount)
	}
	cluster := getField(fields, l.clusterColumn)
	if len(cluster) >= publicKeyDigitCount && countHexDigits(cluster) == publicKeyDigitCount {
		return "", errors.New(`the cluster ID is a public key; list one validator per line, or add a header row such as "index,pubkey"`)
	}
	return cluster, nil
}

func getField(fields []string, column int) string {
	if column < 0 || column >= len(fields) {
		return ""
	}
	return fields[column]
}

// parseHeader returns the layout of a row that names a validator column.
func parseHeader(fields []string) (layout columnLayout, isHeader bool) {
	// A public key is preferred, because a column named "index" can hold row numbers.
	validatorNames := []string{
		"distributedpublickey", "validatorpubkey", "validatorpublickey", "pubkey", "publickey",
		"validatorindex", "validatorid", "validator", "index",
	}
	layout = columnLayout{
		validatorColumn: findColumn(fields, validatorNames),
		clusterColumn:   findColumn(fields, []string{"clusterid", "cluster", "clustername", "lockhash"}),
		columnCount:     len(fields),
	}
	if layout.validatorColumn == 0 && len(fields) <= 2 && findColumn(fields[1:], validatorNames) < 0 {
		return getDefaultLayout(), true
	}
	return layout, layout.validatorColumn >= 0
}

// findColumn returns the index of the field that matches the earliest of names, or -1. Case and separators are ignored.
func findColumn(fields, names []string) int {
	for _, name := range names {
		for column, field := range fields {
			words := strings.FieldsFunc(field, func(character rune) bool { return strings.ContainsRune(" _-.:#", character) })
			if strings.EqualFold(strings.Join(words, ""), name) {
				return column
			}
		}
	}
	return -1
}

// isTitle reports whether a row is prose, which can be skipped, and not a mistyped validator.
func isTitle(fields []string) bool {
	words := strings.Fields(strings.Join(fields, " "))
	if slices.ContainsFunc(words, func(word string) bool { return len(word) > publicKeyDigitCount/2 }) {
		return false
	}
	// The first word is free of digits ("Validators"), or has them after a name ("Q3 validators", "Sheet1").
	digitIndex := strings.IndexFunc(words[0], unicode.IsDigit)
	if digitIndex < 0 {
		return true
	}
	name := words[0][:digitIndex]
	return strings.ContainsFunc(name, unicode.IsLetter) && countHexDigits(name) == 0 && (len(name) > 2 || strings.Contains(fields[0], " "))
}
