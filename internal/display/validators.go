package display

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"io"
	"strconv"
	"unicode/utf8"

	"bifrost.internal/dutyd/duty"
)

const unknownValidatorHint = "the deposit is not processed yet, or the list has a wrong name, such as a key share's public key"

const (
	// rowsPerBlock keeps a growing list from being copied.
	rowsPerBlock = 4096
	outputBytes  = 256 << 10
)

var validatorHeader = [...]string{"INDEX", "STATE", "CLUSTER", "ACTIVATION EPOCH", "EXIT EPOCH"}

// ValidatorList collects validators, so that nothing is printed after a failed read. A text/tabwriter would need
// 1 GiB for a million. The zero value is empty.
type ValidatorList struct{ blocks [][]validatorRow }

// validatorRow is a duty.ValidatorStatus without allocations of its own. An epoch that is absent is
// duty.FarFutureEpoch.
type validatorRow struct {
	publicKey                  duty.PublicKey
	cluster                    string
	state                      duty.ValidatorState
	index                      duty.ValidatorIndex
	activationEpoch, exitEpoch duty.Epoch
	hasIndex, isFenced         bool
}

// AddValidator copies validator.
func (l *ValidatorList) AddValidator(validator *duty.ValidatorStatus) {
	row := validatorRow{
		publicKey: validator.PublicKey, cluster: validator.Cluster, state: validator.State, isFenced: validator.Fenced,
		activationEpoch: getEpoch(validator.ActivationEpoch), exitEpoch: getEpoch(validator.ExitEpoch),
	}
	if validator.Index != nil {
		row.index = *validator.Index
		row.hasIndex = true
	}
	if len(l.blocks) == 0 || len(l.blocks[len(l.blocks)-1]) == rowsPerBlock {
		l.blocks = append(l.blocks, make([]validatorRow, 0, rowsPerBlock))
	}
	last := &l.blocks[len(l.blocks)-1]
	*last = append(*last, row)
}

func getEpoch(epoch *duty.Epoch) duty.Epoch {
	if epoch == nil {
		return duty.FarFutureEpoch
	}
	return *epoch
}

func (l *ValidatorList) visitRows(visit func(*validatorRow)) {
	for _, block := range l.blocks {
		for index := range block {
			visit(&block[index])
		}
	}
}

func (r *validatorRow) getStatus() duty.ValidatorStatus {
	status := duty.ValidatorStatus{PublicKey: r.publicKey, Cluster: r.cluster, State: r.state, Fenced: r.isFenced}
	if r.hasIndex {
		status.Index = &r.index
	}
	if r.activationEpoch != duty.FarFutureEpoch {
		status.ActivationEpoch = &r.activationEpoch
	}
	if r.exitEpoch != duty.FarFutureEpoch {
		status.ExitEpoch = &r.exitEpoch
	}
	return status
}

// WriteJSON writes an array on one line.
func (l *ValidatorList) WriteJSON(output io.Writer) error {
	writer, line := bufio.NewWriterSize(output, outputBytes), []byte("[")
	separator := ""
	l.visitRows(func(row *validatorRow) {
		status := row.getStatus()
		line = status.AppendJSON(append(line, separator...))
		_, _ = writer.Write(line) // Flush returns the first error.
		line, separator = line[:0], ","
	})
	_, _ = writer.Write(append(line, "]\n"...))
	return writer.Flush()
}

// appendCell appends the cell of one column of validatorHeader.
func (r *validatorRow) appendCell(line []byte, column int) []byte {
	switch column {
	case 0:
		return appendOptional(line, uint64(r.index), r.hasIndex)
	case 1:
		return append(line, quoteIfNonGraphic(string(r.state))...)
	case 2:
		return append(line, quoteIfNonGraphic(cmp.Or(r.cluster, "-"))...)
	case 3:
		return appendOptional(line, uint64(r.activationEpoch), r.activationEpoch != duty.FarFutureEpoch)
	}
	return appendOptional(line, uint64(r.exitEpoch), r.exitEpoch != duty.FarFutureEpoch)
}

func appendOptional(line []byte, value uint64, isPresent bool) []byte {
	if !isPresent {
		return append(line, '-')
	}
	return strconv.AppendUint(line, value, 10)
}

// WriteTable writes a row per validator, aligned as formatTable does.
func (l *ValidatorList) WriteTable(output io.Writer) error {
	widths, line := l.measureColumns(), []byte(nil)
	writer := bufio.NewWriterSize(output, outputBytes)
	for column, title := range validatorHeader {
		line = padCell(append(line, title...), len(line), widths[column])
	}
	_, _ = writer.Write(append(line, "PUBLIC KEY\n"...)) // Flush returns the first error.
	hasUnknown := false
	l.visitRows(func(row *validatorRow) {
		line = line[:0]
		for column, width := range widths {
			line = padCell(row.appendCell(line, column), len(line), width)
		}
		if row.publicKey.IsZero() {
			line = append(line, "-\n"...)
		} else {
			line = append(hex.AppendEncode(append(line, "0x"...), row.publicKey[:]), '\n')
		}
		_, _ = writer.Write(line)
		hasUnknown = hasUnknown || row.state == duty.ValidatorUnknown
	})
	if hasUnknown {
		_, _ = writer.WriteString("\nunknown: " + unknownValidatorHint + "\n")
	}
	return writer.Flush()
}

func (l *ValidatorList) measureColumns() (widths [len(validatorHeader)]int) {
	for column, title := range validatorHeader {
		widths[column] = len(title)
	}
	var cell []byte
	l.visitRows(func(row *validatorRow) {
		for column, width := range widths {
			cell = row.appendCell(cell[:0], column)
			if len(cell) > width {
				widths[column] = max(width, utf8.RuneCount(cell))
			}
		}
	})
	return widths
}

// padCell pads the cell that starts at line[start] to width, and adds the gap between columns.
func padCell(line []byte, start, width int) []byte {
	for range width - utf8.RuneCount(line[start:]) + columnGap {
		line = append(line, ' ')
	}
	return line
}
