package replicas_test

import (
	"reflect"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
)

func TestValidatorIsListedBeforeTheSecondReplicasLookup(t *testing.T) {
	type list = []duty.ValidatorStatus
	found := duty.ValidatorStatus{Index: new(duty.ValidatorIndex(7)), PublicKey: duty.PublicKey{7}, Cluster: "a"}
	byIndex, byKey := duty.ValidatorStatus{Index: found.Index, Cluster: "a"}, found
	byKey.Index = nil
	otherCluster := duty.ValidatorStatus{Index: found.Index, Cluster: "b"}
	for name, c := range map[string]struct{ entries, expected list }{
		"by index":           {list{byIndex, found}, list{found}},
		"by key":             {list{found, byKey}, list{found}},
		"by both":            {list{byIndex, byKey, found}, list{found}},
		"without any lookup": {list{byIndex, byIndex}, list{byIndex}},
		"in another cluster": {list{otherCluster, found}, list{}},
	} {
		var answers []replicas.Answer[list]
		for index, entry := range c.entries {
			answers = append(answers, replicas.Answer[list]{Voter: newHistory(index, "").Voter, Value: list{entry}})
		}
		if actual, _ := replicas.MergeValidators(answers); !reflect.DeepEqual(actual, c.expected) {
			t.Errorf("%s: the validators are %+v, expected %+v", name, actual, c.expected)
		}
	}
}

// Replica 0 lacks validator 2, replica 1 lacks 4 and has 6 in another cluster, and replica 2 alone lists 5.
func TestListsThatDifferInFewValidatorsKeepTheirOrder(t *testing.T) {
	newList := func(indices ...duty.ValidatorIndex) (list []duty.ValidatorStatus) {
		for _, index := range indices {
			list = append(list, duty.ValidatorStatus{Index: &index, PublicKey: duty.PublicKey{byte(index)}, Cluster: "a"})
		}
		return list
	}
	lists := [][]duty.ValidatorStatus{newList(1, 3, 4, 6, 7), newList(1, 2, 3, 6, 7), newList(1, 2, 3, 4, 5, 6, 7)}
	lists[1][3].Cluster = "b"
	for answerCount, expected := range map[int][]duty.ValidatorStatus{2: newList(1, 3, 7), 3: newList(1, 2, 3, 4, 6, 7)} {
		actual, isComplete := replicas.MergeValidators(newAnswers(lists[:answerCount]...))
		if !reflect.DeepEqual(actual, expected) || isComplete {
			t.Errorf("%d answers give %+v with isComplete %t, expected %+v and false", answerCount, actual, isComplete, expected)
		}
	}
}
