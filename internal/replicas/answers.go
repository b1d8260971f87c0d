package replicas

import (
	"cmp"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// Answer is one replica's value.
type Answer[T any] struct {
	Voter
	Value T
}

// ListVoters returns the replicas of a gateway's status whose answers a query awaits. It omits one that
// would make each request wait for its timeout. It does not omit two, because a pause of the gateway makes all of them
// look like that. The ID is empty for a replica that has not sent its status yet.
func ListVoters(status *duty.NodeStatus) []Voter {
	voters := listVotersExcept(status, duty.ReplicaOtherChain, duty.ReplicaUnreachable, duty.ReplicaWrongSlot)
	if len(voters) >= QuorumSize {
		return voters
	}
	return ListHistorySources(status)
}

// ListHistorySources returns the replicas to which a rebuild sends its request. One that it does not await can still
// be the second to have ended the slot. A failed request is repeated after each Effects.HasRegainedReplica.
func ListHistorySources(status *duty.NodeStatus) []Voter {
	return listVotersExcept(status, duty.ReplicaOtherChain)
}

func listVotersExcept(status *duty.NodeStatus, states ...duty.ReplicaState) (voters []Voter) {
	for index, replica := range status.Replicas {
		if !slices.Contains(states, replica.State) {
			voters = append(voters, Voter{index, replica.ID})
		}
	}
	return voters
}

// findAgreement returns a value for which two distinct replicas have given equal answers.
func findAgreement[T any](answers []Answer[T], isEqual func(a, b T) bool) (value T, isAgreed bool) {
	for index, second := range answers {
		for _, first := range answers[:index] {
			if first.isDistinctFrom(second.Voter) && isEqual(first.Value, second.Value) {
				return first.Value, true
			}
		}
	}
	return value, false
}

func isIdentical[T comparable](a, b T) bool { return a == b }

// MergeResults returns the result on which two replicas agree, or else an unresolved one.
func MergeResults(answers []Answer[duty.Result]) (result duty.Result, isAgreed bool) {
	result, isAgreed = findAgreement(answers, func(a, b duty.Result) bool {
		return getOutcome(a.Status, a.Reason, a.DependentRoot) == getOutcome(b.Status, b.Reason, b.DependentRoot) &&
			a.Definition.Equal(&b.Definition)
	})
	if !isAgreed {
		result = duty.Result{Status: duty.Unresolved, Reason: duty.ReasonNoQuorum}
	}
	return result, isAgreed
}

// MergeSetResults is MergeResults for a slot's whole set.
func MergeSetResults(answers []Answer[duty.SetResult]) (result duty.SetResult, isAgreed bool) {
	result, isAgreed = findAgreement(answers, func(a, b duty.SetResult) bool {
		return getOutcome(a.Status, a.Reason, a.DependentRoot) == getOutcome(b.Status, b.Reason, b.DependentRoot) &&
			areListsEqual(a.Definitions, b.Definitions)
	})
	if !isAgreed {
		result = duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonNoQuorum}
	}
	return result, isAgreed
}

func areListsEqual(a, b duty.DefinitionList) bool {
	if a == b || a.Len() != b.Len() {
		return a == b
	}
	for index := range a.Len() {
		first, second := a.At(index), b.At(index)
		if !first.Equal(&second) {
			return false
		}
	}
	return true
}

type validatorName struct {
	duty.Validator
	hasIndex bool
}

func getValidatorName(status *duty.ValidatorStatus) validatorName {
	name := validatorName{duty.Validator{PublicKey: status.PublicKey, Cluster: status.Cluster}, status.Index != nil}
	if name.hasIndex {
		name.Index = *status.Index
	}
	return name
}

// getPartialNames returns the names that a validator has before its lookup: by index, and by public key.
func (n validatorName) getPartialNames() [2]validatorName {
	byIndex, byKey := n, n
	byIndex.PublicKey = duty.PublicKey{}
	byKey.Index = 0
	byKey.hasIndex = false
	return [2]validatorName{byIndex, byKey}
}

func (n validatorName) isPartial() bool { return !n.hasIndex || n.PublicKey.IsZero() }

// findLookups maps each partial name of answers to the same validator's entry in an answer that has looked it up, or
// to nil.
func findLookups(answers []Answer[[]duty.ValidatorStatus]) map[validatorName]*duty.ValidatorStatus {
	lookups := map[validatorName]*duty.ValidatorStatus{}
	for _, answer := range answers {
		for rowIndex := range answer.Value {
			if name := getValidatorName(&answer.Value[rowIndex]); name.isPartial() {
				lookups[name] = nil
			}
		}
	}
	for _, answer := range answers {
		for rowIndex := 0; rowIndex < len(answer.Value) && len(lookups) > 0; rowIndex++ {
			name := getValidatorName(&answer.Value[rowIndex])
			for _, partial := range name.getPartialNames() {
				if _, isListed := lookups[partial]; isListed && !name.isPartial() {
					lookups[partial] = &answer.Value[rowIndex]
				}
			}
		}
	}
	return lookups
}

func haveSameListings(a, b []duty.ValidatorStatus) bool {
	areSame := len(a) == len(b)
	for index := 0; index < len(a) && areSame; index++ {
		areSame = isSameListing(&a[index], &b[index])
	}
	return areSame
}

// MergeValidators returns the validators that two replicas list in the same cluster, in a node's order. One that a replica
// has fenced is fenced unless two fire it, which those at unableIndices do not. isComplete is true if no further answer
// can change the result.
func MergeValidators(
	answers []Answer[[]duty.ValidatorStatus], unableIndices ...int,
) (validators []duty.ValidatorStatus, isComplete bool) {
	if len(answers) < QuorumSize {
		return nil, false
	}
	isUnable := func(answer Answer[[]duty.ValidatorStatus]) bool { return slices.Contains(unableIndices, answer.Index) }
	isComplete = len(answers) == Count || !slices.ContainsFunc(answers, isUnable)
	// Equal lists need no map.
	if agreed, isAgreed := findAgreement(answers, haveSameListings); isAgreed && len(answers) == QuorumSize {
		return agreed, isComplete
	}
	type listing struct {
		Voter
		status   *duty.ValidatorStatus
		rowIndex int
		isAgreed bool
		// unfenced is the first replica that fires it, and isFired is true if a second one does.
		unfenced          *Voter
		isFired, hasFence bool
	}
	var listings []listing
	indices, lookups := map[validatorName]int{}, findLookups(answers)
	isCommon := findCommonListings(answers, lookups)
	for answerIndex, answer := range answers {
		for rowIndex := range answer.Value {
			if isCommon[answerIndex][rowIndex] {
				continue
			}
			status := cmp.Or(lookups[getValidatorName(&answer.Value[rowIndex])], &answer.Value[rowIndex])
			name := getValidatorName(status)
			if index, found := indices[name]; !found {
				indices[name] = len(listings)
				listings = append(listings, listing{Voter: answer.Voter, status: status, rowIndex: rowIndex})
			} else if first := &listings[index]; first.isDistinctFrom(answer.Voter) {
				first.isAgreed = true
			}
			switch listed := &listings[indices[name]]; {
			case answer.Value[rowIndex].Fenced:
				listed.hasFence = true
			case isUnable(answer):
			case listed.unfenced == nil:
				listed.unfenced = &answers[answerIndex].Voter
			default:
				listed.isFired = listed.isFired || listed.unfenced.isDistinctFrom(answer.Voter)
			}
		}
	}
	validators = make([]duty.ValidatorStatus, 0, len(answers[0].Value)+len(listings))
	nextRow := 0
	appendCommonRows := func(endRow int) {
		for ; nextRow < endRow; nextRow++ {
			if isCommon[0][nextRow] {
				validators = append(validators, answers[0].Value[nextRow])
			}
		}
	}
	for _, listed := range listings {
		if listed.Voter == answers[0].Voter {
			appendCommonRows(listed.rowIndex)
		} else {
			appendCommonRows(len(answers[0].Value))
		}
		hasOpenFence := listed.hasFence && listed.unfenced != nil && len(answers) < Count
		isComplete = isComplete && listed.isAgreed && !hasOpenFence
		if listed.isAgreed {
			validators = append(validators, *listed.status)
			validators[len(validators)-1].Fenced = listed.hasFence && !listed.isFired
		}
	}
	appendCommonRows(len(answers[0].Value))
	if !slices.IsSortedFunc(validators, compareListings) {
		slices.SortStableFunc(validators, compareListings)
	}
	return validators, isComplete
}

// compareListings orders the validators that the chain knows by index, and before the others.
func compareListings(a, b duty.ValidatorStatus) int {
	getRank := func(status *duty.ValidatorStatus) duty.ValidatorIndex {
		if status.Index == nil || status.State == duty.ValidatorUnknown {
			return math.MaxUint64
		}
		return *status.Index
	}
	return cmp.Compare(getRank(&a), getRank(&b))
}

// IsSameValidatorStatus compares the values of the pointers too.
func IsSameValidatorStatus(a, b duty.ValidatorStatus) bool {
	hasSameEpochs := hasSameValue(a.ActivationEpoch, b.ActivationEpoch) && hasSameValue(a.ExitEpoch, b.ExitEpoch)
	if !hasSameEpochs || !hasSameValue(a.Index, b.Index) {
		return false
	}
	a.Index, a.ActivationEpoch, a.ExitEpoch = b.Index, b.ActivationEpoch, b.ExitEpoch
	return a == b
}

func hasSameValue[T comparable](a, b *T) bool { return a == b || (a != nil && b != nil && *a == *b) }
