package display

import (
	"fmt"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
)

// maxChangeRows bounds the validators that are listed per kind of change.
const maxChangeRows = 50

// FormatChanges returns the outcome of a reload.
func FormatChanges(changes duty.ValidatorChanges) string {
	summary := fmt.Sprintf("%d added, %d removed, %d not confirmed by the chain yet\n",
		len(changes.Added), len(changes.Removed), len(changes.Pending))
	if len(changes.RestartRequired) > 0 {
		summary += formatTable([][]string{{"Not in use until a restart:", strings.Join(changes.RestartRequired, ", ")}})
	}
	if ids := changes.UnlistedClusters; len(ids) > 0 {
		summary += fmt.Sprintf("Warning: --access-file names %d clusters that no listed validator has: %q\n",
			len(ids), ids[:min(len(ids), maxChangeRows)])
	}
	return summary + formatTable(slices.Concat(
		listChangeRows("added", changes.Added), listChangeRows("removed", changes.Removed),
		listChangeRows("unconfirmed", changes.Pending)))
}

func listChangeRows(change string, validators []duty.Validator) (rows [][]string) {
	for _, validator := range validators[:min(len(validators), maxChangeRows)] {
		rows = append(rows, []string{change, validator.String(), validator.Cluster})
	}
	if len(validators) > maxChangeRows {
		rows = append(rows, []string{change, fmt.Sprintf("and %d more", len(validators)-maxChangeRows)})
	}
	return rows
}
