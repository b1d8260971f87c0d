package dutyset

import (
	"slices"

	"bifrost.internal/dutyd/duty"
)

// indexPageLength is the number of consecutive indices in an indexPage.
const indexPageLength = 1024

type indexPage [indexPageLength / 64]uint64

// IndexSet is a bitmap of validator indices. A call takes a few nanoseconds if its index is near that of the previous
// call. The zero value is empty, and no method is safe for concurrent use.
type IndexSet struct {
	pages map[duty.ValidatorIndex]*indexPage
	// page is nil, or the element lastNumber of pages.
	page       *indexPage
	lastNumber duty.ValidatorIndex
	count      int
}

// selectPage sets page to that of index, which is nil if pages has none.
func (s *IndexSet) selectPage(index duty.ValidatorIndex) {
	if number := index / indexPageLength; number != s.lastNumber {
		s.page, s.lastNumber = s.pages[number], number
	}
}

// AddIndices adds indices, which can be repeated.
func (s *IndexSet) AddIndices(indices ...duty.ValidatorIndex) {
	for _, index := range indices {
		s.selectPage(index)
		if s.page == nil {
			if s.pages == nil {
				s.pages = map[duty.ValidatorIndex]*indexPage{}
			}
			s.page = new(indexPage)
			s.pages[s.lastNumber] = s.page
		}
		word := &s.page[index%indexPageLength/64]
		s.count += int(^*word >> (index % 64) & 1)
		*word |= 1 << (index % 64)
	}
}

// HasIndex reports whether index has been added.
func (s *IndexSet) HasIndex(index duty.ValidatorIndex) bool {
	s.selectPage(index)
	return s.page != nil && s.page[index%indexPageLength/64]>>(index%64)&1 != 0
}

// SelectIndices returns the elements of indices that have been added, in their order, or nil.
func (s *IndexSet) SelectIndices(indices []duty.ValidatorIndex) (selected []duty.ValidatorIndex) {
	if s.count == 0 {
		return nil
	}
	for _, index := range indices {
		if s.HasIndex(index) {
			if selected == nil {
				selected = slices.Grow(selected, s.count)
			}
			selected = append(selected, index)
		}
	}
	return selected
}

// GetCount returns the number of distinct indices.
func (s *IndexSet) GetCount() int { return s.count }
