package adapter

import "bifrost.internal/dutyd/internal/exchange"

// confirmationCount is the number of consecutive rejections, and then of successful control requests, that skip an ID.
// No rotation over up to that many backends yields both runs, and a random choice does so once in 4^confirmationCount.
const confirmationCount = 6

// batchSender sends the IDs of a batch in increasing order, and isolates those for which the upstream fails a whole
// request, so that one invalid key or exited validator does not fail the others.
type batchSender[ID any] struct {
	attempt *attempt
	send    func(ids []ID) error
	// isRejection reports whether a failure can be due to one of the IDs.
	isRejection func(*exchange.Response) bool
	// sendControl requests the same route for a validator that the upstream is expected to accept.
	sendControl func() error
	// getSplitIndex returns where rejected ids are split, or 0 if they are skipped together.
	getSplitIndex func(ids []ID) int
	// isHarmlessToSkip, unless nil, reports whether ids are not expected to have a result, so that one confirmation is enough.
	isHarmlessToSkip func(ids []ID) bool
	// skip goes on without ids, unless it returns false.
	skip func(ids []ID, statusCode int) bool
	// lastRejection is the failure of the last IDs that were skipped.
	lastRejection error
}

// sendBatch bisects a rejected batch only while the route works, so that an outage neither multiplies the requests nor
// skips an ID.
func (s *batchSender[ID]) sendBatch(ids []ID) error {
	err := s.send(ids)
	if !s.wasRejected(err) || s.sendControl() != nil {
		return err
	}
	return s.isolateRejected(ids)
}

// isolateRejected follows a rejection of ids. IDs that cannot be split are skipped once the rejection is confirmed.
func (s *batchSender[ID]) isolateRejected(ids []ID) error {
	splitIndex := s.getSplitIndex(ids)
	if splitIndex == 0 {
		isConfirmed, err := s.confirmRejection(ids)
		if !isConfirmed {
			return err
		}
		if statusCode, _ := classifyError(err); !s.skip(ids, statusCode) {
			return err
		}
		s.lastRejection = err
		s.clearFailure()
		return nil
	}
	for _, part := range [...][]ID{ids[:splitIndex], ids[splitIndex:]} {
		err := s.resend(part)
		if s.wasRejected(err) && (s.getSplitIndex(part) > 0 || s.sendControl() == nil) {
			err = s.isolateRejected(part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// confirmRejection repeats the request for ids, and returns its last result. One URL can lead to several backends, of
// which only some refuse the route, so alternating results prove nothing about ids.
func (s *batchSender[ID]) confirmRejection(ids []ID) (isConfirmed bool, err error) {
	count := confirmationCount
	if s.isHarmlessToSkip != nil && s.isHarmlessToSkip(ids) {
		count = 1
	}
	for range count {
		if err = s.resend(ids); !s.wasRejected(err) {
			return false, err
		}
	}
	for range count {
		if s.sendControl() != nil {
			return false, err
		}
	}
	return true, err
}

func (s *batchSender[ID]) resend(ids []ID) error {
	s.clearFailure()
	return s.send(ids)
}

// clearFailure drops the progress of a failure that the attempt outlives, since its builder goes on changing.
func (s *batchSender[ID]) clearFailure() {
	s.attempt.response.Progress, s.attempt.response.FailedIDCount = nil, 0
}

func (s *batchSender[ID]) wasRejected(err error) bool {
	statusCode, _ := classifyError(err)
	return err != nil && !s.attempt.hasRows && s.isRejection(&exchange.Response{StatusCode: statusCode})
}
