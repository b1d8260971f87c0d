package replicas

import "bifrost.internal/dutyd/duty"

// findCommonListings marks, in each answer, the validators that all answers list alike. Only the others need the map of
// MergeValidators, which takes seconds for 1,000,000. A node lists the validators that it has looked up in increasing
// index; another order only leaves more unmarked. One that lookups refers to can be listed twice, and stays unmarked.
func findCommonListings(
	answers []Answer[[]duty.ValidatorStatus], lookups map[validatorName]*duty.ValidatorStatus,
) (isCommon [][]bool) {
	hasDistinctVoters := true
	for index, answer := range answers {
		isCommon = append(isCommon, make([]bool, len(answer.Value)))
		hasDistinctVoters = hasDistinctVoters && (index == 0 || answer.isDistinctFrom(answers[0].Voter))
	}
	nextRows := make([]int, len(answers))
	for rowIndex := 0; rowIndex < len(answers[0].Value) && hasDistinctVoters; rowIndex++ {
		first := &answers[0].Value[rowIndex]
		name := getValidatorName(first)
		partialNames := name.getPartialNames()
		isInAll := lookups[partialNames[0]] == nil && lookups[partialNames[1]] == nil && !name.isPartial()
		nextRows[0] = rowIndex
		for index := 1; index < len(answers) && isInAll; index++ {
			rows := answers[index].Value
			nextRows[index] = skipLowerIndices(rows, nextRows[index], name.Index)
			isInAll = nextRows[index] < len(rows) && isSameListing(first, &rows[nextRows[index]])
		}
		for index := 0; index < len(answers) && isInAll; index++ {
			isCommon[index][nextRows[index]] = true
		}
	}
	return isCommon
}

func skipLowerIndices(rows []duty.ValidatorStatus, rowIndex int, validator duty.ValidatorIndex) int {
	for rowIndex < len(rows) && rows[rowIndex].Index != nil && *rows[rowIndex].Index < validator {
		rowIndex++
	}
	return rowIndex
}

func isSameListing(a, b *duty.ValidatorStatus) bool {
	return a == b || (getValidatorName(a) == getValidatorName(b) && a.Fenced == b.Fenced)
}
