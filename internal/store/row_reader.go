package store

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/keytable"
	"bifrost.internal/dutyd/internal/store/migration"
)

// rowDetail selects the columns that a read returns. Each includes the earlier ones.
type rowDetail uint8

const (
	withValidators rowDetail = iota
	withClusters
	withDefinitions
)

// rowSelector returns the indexes of the rows to read, in increasing order. A nil selector selects all.
type rowSelector func(rowCount int, getValidator func(rowIndex int) duty.ValidatorIndex) []int

func (s rowSelector) selectAmong(validators []duty.ValidatorIndex) []int {
	return s(len(validators), func(rowIndex int) duty.ValidatorIndex { return validators[rowIndex] })
}

// readRows returns the selected rows of event. It returns nil if they are corrupt.
func (r *recordReader) readRows(event *locatedEvent, detail rowDetail, selectRows rowSelector) (*record.Rows, error) {
	if event.pendingRows != nil {
		return narrowRows(event.pendingRows, detail, selectRows), nil
	}
	var rows *record.Rows
	file, err := r.ensureOpen(event.file.getName())
	if err == nil && event.version == 1 {
		rows, err = decodeFormat1Rows(file, event.Rows, detail, selectRows)
	} else if err == nil {
		rows, err = r.decodeRows(file, event.Rows, detail, selectRows)
	}
	if err != nil {
		return nil, r.skipCorruption(event.file, err)
	}
	return rows, nil
}

func decodeFormat1Rows(
	file *fileReader, location frame.RowsLocation, detail rowDetail, selectRows rowSelector,
) (*record.Rows, error) {
	rows, err := migration.DecodeFormat1Validators(file.readValidatorBlock(location))
	needsDefinitions := err == nil && detail == withDefinitions
	if needsDefinitions && (selectRows == nil || len(selectRows.selectAmong(rows.Validators)) > 0) {
		rows.Definitions, err = migration.DecodeFormat1Definitions(file.readDetailBlock(location), rows.Validators)
	}
	if err != nil {
		return nil, file.resolveError(err)
	}
	return narrowRows(rows, detail, selectRows), nil
}

func narrowRows(rows *record.Rows, detail rowDetail, selectRows rowSelector) *record.Rows {
	narrowed := &record.Rows{Validators: rows.Validators}
	if detail >= withClusters {
		narrowed.Clusters = rows.Clusters
	}
	if detail == withDefinitions {
		narrowed.Definitions = rows.Definitions
	}
	if selectRows != nil {
		rowIndices := selectRows.selectAmong(rows.Validators)
		narrowed.Validators, narrowed.Clusters = pickElements(rows.Validators, rowIndices), pickElements(narrowed.Clusters,
			rowIndices)
		narrowed.Definitions = pickElements(narrowed.Definitions, rowIndices)
	}
	return narrowed
}

// pickElements returns nil for a nil column.
func pickElements[T any](column []T, indexes []int) (picked []T) {
	if column != nil {
		for _, index := range indexes {
			picked = append(picked, column[index])
		}
	}
	return picked
}

// decodeRows reads rows of format 2 or 3. Besides checksums, its work is in proportion to the selected rows.
func (r *recordReader) decodeRows(
	file *fileReader, location frame.RowsLocation, detail rowDetail, selectRows rowSelector,
) (*record.Rows, error) {
	validators, rowCount, err := frame.DecodeValidators(file.readValidatorBlock(location))
	if err != nil {
		return nil, file.resolveError(err)
	}
	rows, getRowIndex := &record.Rows{}, func(index int) int { return index }
	if selectRows == nil {
		rows.Validators = make([]duty.ValidatorIndex, rowCount)
		codec.UnpackColumn(&validators, 0, rows.Validators)
	} else {
		getValidator := func(rowIndex int) duty.ValidatorIndex { return duty.ValidatorIndex(validators.GetValue(rowIndex)) }
		rowIndices := selectRows(rowCount, getValidator)
		for _, rowIndex := range rowIndices {
			rows.Validators = append(rows.Validators, getValidator(rowIndex))
		}
		getRowIndex = func(index int) int { return rowIndices[index] }
	}
	if detail == withValidators || len(rows.Validators) == 0 {
		return rows, nil
	}
	details, err := frame.DecodeDetails(slices.Clone(file.readDetailBlock(location)), rowCount)
	if err != nil {
		return nil, file.resolveError(err)
	}
	tables, err := r.catalog.loadKeyTables(details.KeyTables)
	if err != nil {
		return nil, err
	}
	rows.Clusters = make([]record.ClusterKey, len(rows.Validators))
	if detail == withDefinitions && details.HasDefinitions {
		rows.Definitions = make([]duty.Definition, len(rows.Validators))
	}
	search, keys := tables.NewSearch(), r.newKeyReader()
	for index, validator := range rows.Validators {
		cluster, publicKey, isInline := details.FindInlineName(getRowIndex(index))
		if !isInline {
			table, position := search.FindValidator(validator)
			if table == nil {
				return nil, file.resolveError(codec.ErrCorrupt)
			}
			cluster = table.Clusters[position]
			if rows.Definitions != nil {
				if publicKey, err = keys.readKey(table, position); err != nil {
					return nil, err
				}
			}
		}
		rows.Clusters[index] = cluster
		if rows.Definitions != nil {
			rows.Definitions[index] = duty.Definition{PublicKey: publicKey, ValidatorIndex: validator}
			details.FillDefinition(&rows.Definitions[index], getRowIndex(index))
		}
	}
	return rows, nil
}

// keyReader reads public keys from key tables. It is valid until reader opens another file.
type keyReader struct {
	reader *recordReader
	listed *keytable.Names
	table  *keytable.Table
	file   *fileReader
}

func (r *recordReader) newKeyReader() *keyReader {
	return &keyReader{reader: r, listed: r.catalog.keyTables.getListedNames()}
}

func (k *keyReader) readKey(table *keytable.Table, position int) (publicKey duty.PublicKey, err error) {
	listed := k.listed
	isListed := position < len(listed.Indices) && listed.Indices[position] == table.Indices[position]
	if isListed && table.MatchesKey(position, listed.PublicKeys.At(position)[:]) {
		return *listed.PublicKeys.At(position), nil
	}
	if k.table != table {
		k.file, err = k.reader.ensureOpen(getKeyTableName(table.ID))
		if err != nil {
			return publicKey, err
		}
		k.table = table
	}
	content := k.file.readBytes(table.GetKeyOffset(position), int64(keytable.KeySize))
	if !table.MatchesKey(position, content) {
		return publicKey, k.file.resolveError(codec.ErrCorrupt)
	}
	return duty.PublicKey(content), nil
}
