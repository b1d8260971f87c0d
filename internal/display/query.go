package display

import (
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// FormatResult returns the answer to a query for one validator.
func FormatResult(result duty.Result) string {
	var definitions []duty.Definition
	if result.Status == duty.Assigned {
		definitions = append(definitions, result.Definition)
	}
	return formatAnswer(formatOutcome(result.Status, result.Reason), result.DependentRoot, definitions)
}

// FormatSetResult returns the answer to a query for a slot's duties.
func FormatSetResult(result duty.SetResult) string {
	return formatAnswer(formatOutcome(result.Status, result.Reason), result.DependentRoot,
		slices.Collect(result.Definitions.Values()))
}

func formatAnswer(outcome string, root duty.Root, definitions []duty.Definition) string {
	if !root.IsZero() {
		outcome += ", dependent root " + root.String()
	}
	if len(definitions) == 0 {
		return outcome + "\n"
	}
	rows := [][]string{{"VALIDATOR", "ASSIGNMENT", "PUBLIC KEY"}}
	for _, definition := range definitions {
		rows = append(rows,
			[]string{fmt.Sprint(definition.ValidatorIndex), describeAssignment(&definition), definition.PublicKey.String()})
	}
	return outcome + "\n" + formatTable(rows)
}

func describeAssignment(definition *duty.Definition) string {
	switch {
	case len(definition.SyncCommitteeIndices) > 0:
		return fmt.Sprintf("sync committee indices %v", definition.SyncCommitteeIndices)
	case definition.CommitteeLength > 0:
		return fmt.Sprintf("committee %d, index %d of %d",
			definition.CommitteeIndex, definition.ValidatorCommitteeIndex, definition.CommitteeLength)
	default:
		return fmt.Sprintf("slot %d", definition.Slot)
	}
}
