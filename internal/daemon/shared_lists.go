package daemon

import (
	"fmt"
	"iter"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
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
		if slices.EqualFunc(list.validators, validators, isSameValidatorStatus) {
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

func isSameValidatorStatus(a, b duty.ValidatorStatus) bool {
	hasSameEpochs := hasSameValue(a.ActivationEpoch, b.ActivationEpoch) && hasSameValue(a.ExitEpoch, b.ExitEpoch)
	if !hasSameEpochs || !hasSameValue(a.Index, b.Index) {
		return false
	}
	a.Index, a.ActivationEpoch, a.ExitEpoch = b.Index, b.ActivationEpoch, b.ExitEpoch
	return a == b
}

func hasSameValue[T comparable](a, b *T) bool { return a == b || (a != nil && b != nil && *a == *b) }
