package inspect

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
)

func newFilteredSubscriber(clusters []string, types ...duty.Type) duty.SubscriberStatus {
	return duty.SubscriberStatus{Filter: &duty.SubscriberFilter{Clusters: clusters, Types: types}}
}

func TestMarginCountsOnlyOperatorsWithASigner(t *testing.T) {
	type subscribers = []duty.SubscriberStatus
	alpha, otherTypes := []string{"alpha"}, []duty.Type{
		duty.Attester, duty.Aggregator, duty.SyncMessage, duty.SyncContribution, duty.PayloadAttester,
	}
	for name, test := range map[string]struct {
		subscribers subscribers
		isCounted   bool
	}{
		"none":              {nil, false},
		"unfiltered":        {subscribers{{Name: "signer"}}, true},
		"this cluster":      {subscribers{newFilteredSubscriber([]string{"beta", "alpha"})}, true},
		"another cluster":   {subscribers{newFilteredSubscriber([]string{"beta"})}, false},
		"without proposals": {subscribers{newFilteredSubscriber(nil, otherTypes...)}, false},
		"two share the types": {
			subscribers{newFilteredSubscriber(nil, otherTypes...), newFilteredSubscriber(alpha, duty.Proposer)}, true,
		},
		"without aggregations":   {subscribers{newFilteredSubscriber(nil, duty.Proposer, duty.Attester)}, false},
		"one slot behind":        {subscribers{{LagSlots: 1}}, true},
		"two slots behind":       {subscribers{{LagSlots: 2}}, false},
		"waits for a later slot": {subscribers{{AheadSlots: 2}}, false},
		"a replay":               {subscribers{{Filter: &duty.SubscriberFilter{ToSlot: new(duty.Slot(5))}}}, false},
		"ends later":             {subscribers{{Filter: &duty.SubscriberFilter{ToSlot: new(duty.Slot(6))}}}, true},
		"dutyd watch":            {subscribers{{Name: "dutyd watch"}}, false},
		"a gateway":              {subscribers{{Name: duty.GatewaySubscriber}}, false},
	} {
		quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
		nodes[1].setSubscribers(test.subscribers...)
		quorum.summarizeNodes(nodes)
		expectedAvailable, expectedWithoutSigner := []string{"0", "2", "3"}, []string{"1"}
		if test.isCounted {
			expectedAvailable, expectedWithoutSigner = []string{"0", "1", "2", "3"}, nil
		}
		cluster := quorum.Clusters[0]
		if !slices.Equal(cluster.Available, expectedAvailable) ||
			!slices.Equal(cluster.WithoutSigner, expectedWithoutSigner) {
			t.Errorf("%s: %+v, expected %v to be available", name, cluster, expectedAvailable)
		}
		if count := quorum.computeTotals().WithoutSignerCount; count != len(expectedWithoutSigner) {
			t.Errorf("%s: %d operators lack a signer, expected %d", name, count, len(expectedWithoutSigner))
		}
	}
}

func TestTypeThatNoSignerReceivesCountsOnlyIfItIsRequired(t *testing.T) {
	for expectedMargin, types := range map[int][]duty.Type{1: {duty.Proposer, duty.Attester}, -3: {duty.Attester}} {
		quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
		for _, node := range nodes {
			node.setSubscribers(newFilteredSubscriber(nil, types...))
		}
		if quorum.summarizeNodes(nodes); quorum.Clusters[0].Margin != expectedMargin {
			t.Errorf("signers of %v: %+v, expected margin %d", types, quorum.Clusters[0], expectedMargin)
		}
	}
}

func TestTypeOfAFutureForkNeedsNoSigner(t *testing.T) {
	for gloasEpoch, expectedMargin := range []int{0, 1} {
		quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
		for _, node := range nodes {
			node.status.Chain = &duty.ChainSpec{GloasForkEpoch: duty.Epoch(gloasEpoch)}
		}
		nodes[0].signers.ofAllClusters &^= newTypeMask(duty.PayloadAttester)
		if quorum.summarizeNodes(nodes); quorum.Clusters[0].Margin != expectedMargin {
			t.Errorf("Gloas in epoch %d: %+v, expected margin %d", gloasEpoch, quorum.Clusters[0], expectedMargin)
		}
	}
}

func TestSignerFiltersByItsOwnOperatorsClusterID(t *testing.T) {
	for filteredID, expectedMargin := range map[string]int{"renamed": 1, "alpha": 0} {
		quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
		nodes[0].validators[0].cluster = "renamed"
		nodes[0].setSubscribers(newFilteredSubscriber([]string{filteredID}))
		quorum.summarizeNodes(nodes)
		if len(quorum.Clusters) != 2 || quorum.Clusters[0].Margin != expectedMargin ||
			quorum.Clusters[1].Margin != expectedMargin {
			t.Errorf("a signer of %s: %+v, expected two clusters with margin %d", filteredID, quorum.Clusters, expectedMargin)
		}
	}
}
