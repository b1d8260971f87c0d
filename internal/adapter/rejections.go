package adapter

import "bifrost.internal/dutyd/internal/exchange"

// confirmationCount is the number of rejections, and then of consecutive successful control requests, that skip an ID.
// No rotation over up to that many backends yields both, and a random choice does so once in 4^confirmationCount.
const confirmationCount = 6

// batchSender sends the IDs of a batch in increasing order, and isolates those for which the upstream fails a whole
// request, so that one invalid key or exited validator does not fail the others.
type batchSender[ID any] struct {
	attempt *attempt
	// progress is the one that send advances.
	progress *exchange.Progress
	send     func(ids []ID) error
	// isRejection reports whether a failure can be due to one of the IDs.
	isRejection func(*exchange.Response) bool
	// sendControl requests the same route for a validator that the upstream is expected to accept.
	sendControl func() error
	// getSplitIndex returns where rejected ids are split, or 0 if they are skipped together.
	getSplitIndex func(ids []ID) int
	// canSkip, unless nil, reports whether ids are not expected to have a result, so that one confirmation is
	// enough.
	canSkip func(ids []ID) bool
	// skip goes on without ids, unless it returns false.
	skip func(ids []ID, statusCode int) bool
	// lastRejection is the failure of the last IDs that were skipped.
	lastRejection error
}

// sendBatch bisects a rejected batch only while the route works, so that an outage neither multiplies the requests nor
// skips an ID. Each step is one request, and the next attempt resumes at the step that a rate limit has refused.
func (s *batchSender[ID]) sendBatch(ids []ID) error {
	for search := &s.progress.Search; len(ids) > 0; {
		s.clearFailure()
		doneCount, err := s.sendStep(ids, search)
		if err != nil {
			s.saveSearch(err)
			return err
		}
		ids = ids[doneCount:]
		search.StepCount++
		if search.SuspectCount == 0 {
			*search = exchange.RejectionSearch{}
		} else if search.StepCount > 1 && s.attempt.onStarted != nil {
			// The route works. An attempt without progress would count as lost, and its repetition would cancel it.
			s.attempt.onStarted()
		}
	}
	return nil
}

// sendStep returns the number of leading ids that it has completed or skipped.
func (s *batchSender[ID]) sendStep(ids []ID, search *exchange.RejectionSearch) (doneCount int, err error) {
	if search.ControlCount > 0 {
		s.attempt.hasRows = false
		if err = s.sendControl(); err == nil {
			search.ControlCount--
		}
		return 0, err
	}
	part, isIndivisible := ids, false
	if search.SuspectCount > 0 {
		part = ids[:min(search.SuspectCount, len(ids))]
		splitIndex := s.getSplitIndex(part)
		if isIndivisible = splitIndex == 0; !isIndivisible {
			part = part[:splitIndex]
		}
	}
	switch err = s.send(part); {
	case err == nil:
		search.SuspectCount, search.RejectionCount = max(search.SuspectCount-len(part), 0), 0
		return len(part), nil
	case !s.wasRejected(err):
		return 0, err
	case isIndivisible:
		return s.countRejection(part, search, err)
	case search.SuspectCount == 0:
		search.ControlCount = 1
	}
	search.SuspectCount = len(part)
	return 0, nil
}

// countRejection skips ids at a rejection that follows a run of rejections and a run of successful controls. One URL
// can lead to several backends, of which only some refuse the route, so alternating results prove nothing about ids.
func (s *batchSender[ID]) countRejection(
	ids []ID, search *exchange.RejectionSearch, rejection error,
) (skippedCount int, err error) {
	runLength := confirmationCount
	if s.canSkip != nil && s.canSkip(ids) {
		runLength = 1
	}
	search.RejectionCount++
	switch {
	case search.RejectionCount == 1, search.RejectionCount == runLength:
		search.ControlCount = search.RejectionCount // The first control ends the search early in an outage.
	case search.RejectionCount > runLength:
		if statusCode, _ := classifyError(rejection); !s.skip(ids, statusCode) {
			return 0, rejection
		}
		s.lastRejection, search.SuspectCount = rejection, 0
		s.clearFailure()
		return len(ids), nil
	}
	return 0, nil
}

// saveSearch is called after a failure. Only a rate limit keeps the search: after another failure, the route itself can
// have caused the rejections.
func (s *batchSender[ID]) saveSearch(err error) {
	if s.progress.Search.SuspectCount == 0 || s.attempt.hasRows {
		return
	}
	saved := *s.progress
	statusCode, _ := classifyError(err)
	if statusCode != exchange.StatusTooManyRequests && statusCode != exchange.StatusServiceUnavailable {
		saved.Search = exchange.RejectionSearch{}
	}
	s.attempt.response.Progress = nil
	if saved.IDCount > 0 || saved.Search.SuspectCount > 0 {
		s.attempt.response.Progress = &saved
	}
}

// clearFailure drops the progress of a failure that the attempt outlives, since its builder goes on changing.
func (s *batchSender[ID]) clearFailure() {
	s.attempt.response.Progress, s.attempt.response.FailedIDCount = nil, 0
}

func (s *batchSender[ID]) wasRejected(err error) bool {
	statusCode, _ := classifyError(err)
	return err != nil && !s.attempt.hasRows && s.isRejection(&exchange.Response{StatusCode: statusCode})
}
