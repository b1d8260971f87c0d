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
