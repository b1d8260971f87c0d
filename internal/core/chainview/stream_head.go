package chainview

// HasHeadSinceStreamChange reports whether GetHead was observed after the upstream's stream has last opened or closed.
func (s *Views) HasHeadSinceStreamChange(upstream int) bool {
	return s.views[upstream].headObservedAt >= s.views[upstream].streamChangedAt
}
