package replicas

import (
	"iter"

	"bifrost.internal/dutyd/duty"
)

// sortedCursor is the rest of a sorted list. It makes the intersection with another sorted list linear.
type sortedCursor []duty.ValidatorIndex

// advanceTo reports whether the list has validator, which must not be less than that of the previous call.
func (c *sortedCursor) advanceTo(validator duty.ValidatorIndex) bool {
	rest := *c
	for len(rest) > 0 && rest[0] < validator {
		rest = rest[1:]
	}
	*c = rest
	return len(rest) > 0 && rest[0] == validator
}

// validatorsPerPage makes a page 512 bytes.
const validatorsPerPage = 4096

type bitsetPage [validatorsPerPage / 64]uint64

// validatorBitset holds the pages that have a member, by validator index / validatorsPerPage.
type validatorBitset map[duty.ValidatorIndex]*bitsetPage

// splitByPage iterates over the runs of validators that share a page.
func splitByPage(validators []duty.ValidatorIndex) iter.Seq[[]duty.ValidatorIndex] {
	return func(yield func([]duty.ValidatorIndex) bool) {
		for start, end := 0, 0; start < len(validators); start = end {
			for end < len(validators) && validators[end]/validatorsPerPage == validators[start]/validatorsPerPage {
				end++
			}
			if !yield(validators[start:end]) {
				return
			}
		}
	}
}

// addValidators looks up each page once if validators is sorted.
func (b validatorBitset) addValidators(validators []duty.ValidatorIndex) {
	for inPage := range splitByPage(validators) {
		page := b[inPage[0]/validatorsPerPage]
		if page == nil {
			page = &bitsetPage{}
			b[inPage[0]/validatorsPerPage] = page
		}
		for _, validator := range inPage {
			page[validator%validatorsPerPage/64] |= 1 << (validator % 64)
		}
	}
}

// appendMembers appends those of validators that the set has.
func (b validatorBitset) appendMembers(members, validators []duty.ValidatorIndex) []duty.ValidatorIndex {
	for inPage := range splitByPage(validators) {
		page := b[inPage[0]/validatorsPerPage]
		for _, validator := range inPage {
			if page != nil && page[validator%validatorsPerPage/64]&(1<<(validator%64)) != 0 {
				members = append(members, validator)
			}
		}
	}
	return members
}
