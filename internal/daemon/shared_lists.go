package daemon

import (
	"fmt"
	"iter"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
)

const (
	// maxSharedListCount bounds the validators in memory, in multiples of the longest list.
	maxSharedListCount = 3
	// minSharedListLength is the least length that the longest list counts as, so that many short ones fit.
	minSharedListLength = 100_000
)

// sharedLists holds the merged validator lists that a gateway's clients are reading. Clients with equal lists share one
// copy, because each can stall for minutes. The zero value is empty.
type sharedLists struct {
	mutex sync.Mutex
	lists []*sharedList
}

type sharedList struct {
	validators  []duty.ValidatorStatus
	readerCount int
}

// hasValidators compares no row of a list that concurrent requests have shared.
func (l *sharedList) hasValidators(validators []duty.ValidatorStatus) bool {
	if len(validators) > 0 && len(validators) == len(l.validators) && &validators[0] == &l.validators[0] {
		return true
	}
	return slices.EqualFunc(l.validators, validators, replicas.IsSameValidatorStatus)
}

// openReader returns an iterator over validators, which the caller must run exactly once.
func (s *sharedLists) openReader(validators []duty.ValidatorStatus) (iter.Seq[duty.ValidatorStatus], error) {
	list, err := s.acquireList(validators)
	if err != nil {
		return nil, err
	}
	return func(yield func(duty.ValidatorStatus) bool) {
		defer s.releaseList(list)
		slices.Values(list.validators)(yield)
	}, nil
}

func (s *sharedLists) acquireList(validators []duty.ValidatorStatus) (*sharedList, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rowCount, maxLength := len(validators), max(len(validators), minSharedListLength)
	for _, list := range s.lists {
		if list.hasValidators(validators) {
			list.readerCount++
			return list, nil
		}
		rowCount += len(list.validators)
		maxLength = max(maxLength, len(list.validators))
	}
	if rowCount > maxSharedListCount*maxLength {
		return nil, fmt.Errorf("%w: slow clients are still reading other validator lists", duty.ErrUnavailable)
	}
	list := &sharedList{validators: validators, readerCount: 1}
	s.lists = append(s.lists, list)
	return list, nil
}

func (s *sharedLists) releaseList(list *sharedList) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	list.readerCount--
	s.lists = slices.DeleteFunc(s.lists, func(other *sharedList) bool { return other.readerCount == 0 })
}
