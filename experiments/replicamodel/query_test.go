package replicamodel

import "testing"

// This model of one query is separate from the search. The gateway has a copy of an answer, and asks each replica for a
// tag in place of the answer. It may return the copy only if two replicas have had that answer since the query arrived.

// maxChangeCount lets two replicas change, or one twice. With 3, the results are the same and take 30 s.
const maxChangeCount = 2

// queryAnswer is what a replica would answer now.
type queryAnswer struct {
	root uint8
	// list stands for the validators, their clusters and their lookups, and so for a token's scope.
	list uint8
	// isUnresolved stands for an ended lease, a contradicted root and a slot that has left the queryable range.
	isUnresolved bool
}

func (a queryAnswer) getBit() uint8 {
	if a.isUnresolved {
		return 1 << 4
	}
	return 1 << (2*a.root + a.list)
}

// queryReplica is also a tag. version counts the changes of the root and the list in one process.
type queryReplica struct {
	queryAnswer
	process, version uint8
}

// queryRules selects a design. The zero value is the product, in which the tag is a hash of the answer.
type queryRules struct {
	// hasVersionTags is the design of experiments/localcopy, in which one tag covers all answers of one process.
	hasVersionTags bool
	// Each of these removes one rule.
	joinsSentRequest, trustsOneReplica, omitsList, omitsLease, omitsProcess bool
}

func (r queryRules) getTag(replica queryReplica) (tag queryReplica) {
	tag.queryAnswer = replica.queryAnswer
	if r.hasVersionTags {
		tag = queryReplica{queryAnswer{isUnresolved: replica.isUnresolved}, replica.process, replica.version}
	}
	if r.omitsList {
		tag.list = 0
	}
	if r.omitsLease {
		tag.isUnresolved = false
	}
	if r.omitsProcess {
		tag.process = 0
	}
	return tag
}

type optionalTag struct {
	tag   queryReplica
	isSet bool
}

type queryState struct {
	replicas    [3]queryReplica
	changeCount uint8
	copy        queryAnswer
	// copyTags holds the tag under which each replica stands for copy, and confirmations its tag for this query.
	copyTags, confirmations [3]optionalTag
	hasArrived              bool
	// answersSinceArrival has the bits of each replica's answers.
	answersSinceArrival [3]uint8
}

func (s queryState) recordAnswers() queryState {
	for index, replica := range s.replicas {
		if s.hasArrived {
			s.answersSinceArrival[index] |= replica.getBit()
		}
	}
	return s
}

// listChanges returns a reorg, a reload, a lease's end or renewal, and restarts with any root and list.
func listChanges(replica queryReplica) []queryReplica {
	changes := []queryReplica{replica, replica, replica}
	changes[0].root ^= 1
	changes[0].version++
	changes[1].list ^= 1
	changes[1].version++
	changes[2].isUnresolved = !replica.isUnresolved
	for values := range uint8(4) {
		changes = append(changes, queryReplica{queryAnswer{root: values / 2, list: values % 2}, replica.process + 1, 0})
	}
	return changes
}

// storeCopy is a transfer from one replica. A response that is delayed equals one that is followed by changes.
func (r queryRules) storeCopy(s queryState, index int) queryState {
	replica := s.replicas[index]
	if s.copy != replica.queryAnswer {
		s.copy = replica.queryAnswer
		s.copyTags = [3]optionalTag{}
	}
	for other := range s.copyTags {
		if other == index || !r.hasVersionTags {
			s.copyTags[other] = optionalTag{r.getTag(replica), true}
		}
	}
	return s
}

func (r queryRules) listSuccessors(s queryState) []queryState {
	arrived := s
	arrived.hasArrived = true
	successors := []queryState{arrived.recordAnswers()}
	for index, replica := range s.replicas {
		for _, changed := range listChanges(replica) {
			next := s
			next.replicas[index] = changed
			next.changeCount++
			if next.changeCount <= maxChangeCount {
				successors = append(successors, next.recordAnswers())
			}
		}
		if !replica.isUnresolved {
			successors = append(successors, r.storeCopy(s, index))
		}
		if !s.confirmations[index].isSet && (s.hasArrived || r.joinsSentRequest) {
			next := s
			next.confirmations[index] = optionalTag{r.getTag(replica), true}
			successors = append(successors, next)
		}
	}
	return successors
}

func (r queryRules) judgeState(s *queryState) (isAnswered, isStale bool) {
	var confirming, agreeing bitSet
	for index := range s.replicas {
		if s.confirmations[index].isSet && s.confirmations[index] == s.copyTags[index] {
			confirming |= 1 << index
		}
		if s.answersSinceArrival[index]&s.copy.getBit() != 0 {
			agreeing |= 1 << index
		}
	}
	isAnswered = s.hasArrived && (confirming.hasQuorum() || (r.trustsOneReplica && confirming != 0))
	return isAnswered, isAnswered && !agreeing.hasQuorum()
}

// findStaleAnswer searches breadth first.
func (r queryRules) findStaleAnswer() (stale *queryState, stateCount, answeredCount int) {
	states, visited := []queryState{{}}, map[queryState]bool{{}: true}
	for index := 0; index < len(states); index++ {
		if isAnswered, isStale := r.judgeState(&states[index]); isStale {
			return &states[index], len(states), answeredCount
		} else if isAnswered {
			answeredCount++
		}
		for _, next := range r.listSuccessors(states[index]) {
			if !visited[next] {
				visited[next] = true
				states = append(states, next)
			}
		}
	}
	return nil, len(states), answeredCount
}

func TestConfirmedCopyIsNeverStale(t *testing.T) {
	for _, rules := range []queryRules{{}, {hasVersionTags: true}} {
		stale, stateCount, answeredCount := rules.findStaleAnswer()
		t.Logf("%+v: %d states, %d with an answer", rules, stateCount, answeredCount)
		if stale != nil || answeredCount == 0 {
			t.Errorf("%+v: %d states have an answer and %+v is stale, expected answers and nil", rules, answeredCount, stale)
		}
	}
}

func TestEachRuleOfACopyIsNeeded(t *testing.T) {
	for _, rules := range []queryRules{
		{joinsSentRequest: true}, {trustsOneReplica: true}, {omitsList: true}, {omitsLease: true},
		{hasVersionTags: true, joinsSentRequest: true}, {hasVersionTags: true, omitsLease: true},
		{hasVersionTags: true, omitsProcess: true},
	} {
		if stale, _, _ := rules.findStaleAnswer(); stale == nil {
			t.Errorf("%+v has no stale answer, expected one", rules)
		}
	}
}
