package beaconapi_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// explainedSlot is in startEpoch, so its attestations can be included up to windowEndSlot.
const explainedSlot, windowEndSlot = startSlot + 4, 12*32 - 1

// useThreeCommittees gives each slot 3 attestation committees.
func useThreeCommittees(chain *beacontest.ChainConfig) { chain.ValidatorCount = 12_500 }

// newExplainFixture lists every validator, four per cluster.
func newExplainFixture(t *testing.T, upstreamCount int, configure func(*beacontest.ChainConfig)) *fixture {
	f := newFixture(t, upstreamCount, configure)
	f.config.Validators = nil
	for index := range duty.ValidatorIndex(f.getChain().GetConfig().ValidatorCount) {
		f.config.Validators = append(f.config.Validators, duty.Validator{Index: index, Cluster: fmt.Sprint("c", index/4)})
	}
	for _, u := range f.upstreams {
		u.overridePath("/eth/v2/beacon/blocks/", u.Node.ServeHTTP)
	}
	return f
}

// listMembers returns the validators with a duty in explainedSlot, on the first branch of chain.
func listMembers(t *testing.T, config *beacontest.ChainConfig, dutyType duty.Type) []duty.ValidatorIndex {
	chain, err := beacontest.NewChain(*config)
	require.NoError(t, err)
	root := chain.GetCanonicalRoot(dutyType, startEpoch, chain.GetSlotStart(explainedSlot))
	return slices.Sorted(chain.GetDuties(dutyType, startEpoch, root).GetValidators(explainedSlot))
}

// loseVotes loses the vote of every third member of each committee of explainedSlot.
func loseVotes(t *testing.T, config *beacontest.ChainConfig, isOrphaned bool) {
	for _, dutyType := range []duty.Type{duty.Attester, duty.SyncMessage, duty.PayloadAttester} {
		for members := range slices.Chunk(listMembers(t, config, dutyType), 3) {
			lost := beacontest.LostVote{Validator: members[0], Slot: explainedSlot, IsOrphaned: isOrphaned}
			config.LostVotes = append(config.LostVotes, lost)
		}
	}
}

func (f *fixture) explainSlot(slot duty.Slot) duty.Explanation {
	f.t.Helper()
	explanation, err := f.scheduler.Explain(f.t.Context(), slot, duty.ExplainOptions{})
	require.NoError(f.t, err)
	return explanation
}

func describeChain(outcome duty.Outcome) string {
	text := strings.TrimSpace(fmt.Sprint(outcome.Chain.Status, " ", outcome.Chain.Reason))
	if !outcome.Chain.Block.Root.IsZero() {
		text += fmt.Sprintf(" +%d", outcome.Chain.Block.Slot-explainedSlot)
	}
	return text
}

func describeDelivery(outcome duty.Outcome) string {
	return fmt.Sprint(outcome.Firing.Status, outcome.Firing.Reason, " ", outcome.Delivery)
}

// expectOutcomes compares each duty of dutyType in explainedSlot with expected, or with lost if its vote is lost.
func (f *fixture) expectOutcomes(describe func(duty.Outcome) string, dutyType duty.Type, expected, lost string) {
	f.t.Helper()
	differences, seen := map[string]int{}, map[string]bool{}
	for _, outcome := range f.explainSlot(explainedSlot).Duties {
		if outcome.Type != dutyType {
			continue
		}
		own := expected
		if lost != "" && slices.ContainsFunc(f.getChain().GetConfig().LostVotes, func(vote beacontest.LostVote) bool {
			return vote.Validator == *outcome.Validator
		}) {
			own = lost
		}
		seen[own] = true
		if actual := describe(outcome); actual != own {
			differences[fmt.Sprintf("%q, expected %q", actual, own)]++
		}
	}
	if len(differences) > 0 || !seen[expected] || (lost != "" && !seen[lost]) {
		f.t.Errorf("%s duties differ: %v; the cases are %v", dutyType, differences, slices.Collect(maps.Keys(seen)))
	}
}

// orphanBlock removes the block of slot, late in that slot.
func (f *fixture) orphanBlock(slot duty.Slot) {
	f.sleepUntil(slot, 10*time.Second)
	for _, u := range f.upstreams {
		require.NoError(f.t, u.InjectReorg(beacontest.Reorg{At: f.getElapsed(), Depth: 1, LowerHead: true}))
	}
}

func TestExplainReadsEachForksVotes(t *testing.T) {
	for fork, epochs := range map[string][2]duty.Epoch{
		"before Electra": {duty.FarFutureEpoch, duty.FarFutureEpoch}, "Fulu": {0, duty.FarFutureEpoch}, "Gloas": {0, 2},
	} {
		runSubtest(t, fork, func(t *testing.T) {
			f := newExplainFixture(t, 1, func(chain *beacontest.ChainConfig) {
				useThreeCommittees(chain)
				chain.FuluEpoch = epochs[0]
				chain.GloasEpoch = epochs[1]
				loseVotes(t, chain, false)
			}).startAndResolveDuties()
			f.sleepUntil(explainedSlot, time.Second)
			f.expectOutcomes(describeChain, duty.Proposer, "pending", "")
			f.expectOutcomes(describeDelivery, duty.Attester, "pending {  [] 0}", "")
			f.sleepUntil(windowEndSlot, 0)
			f.expectOutcomes(describeChain, duty.Proposer, "included +0", "")
			f.expectOutcomes(describeChain, duty.Attester, "included +1", "pending")
			f.expectOutcomes(describeChain, duty.SyncMessage, "included +1", "never_seen")
			f.expectOutcomes(describeChain, duty.Aggregator, "unknown candidate", "")
			f.expectOutcomes(describeChain, duty.SyncContribution, "unknown candidate", "")
			if fork == "Gloas" {
				f.expectOutcomes(describeChain, duty.PayloadAttester, "included +1", "never_seen")
			}
			f.sleepUntil(windowEndSlot+2, 0)
			start := time.Now()
			f.expectOutcomes(describeChain, duty.Attester, "included +1", "never_seen")
			if roundTripCount := time.Since(start) / latency; roundTripCount > 14 {
				t.Errorf("a whole inclusion window takes %d round trips, expected at most 14", roundTripCount)
			}
		})
	}
}

func TestExplainNeedsAStateOnlyForVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExplainFixture(t, 1, nil).startAndResolveDuties()
		f.sleepUntil(windowEndSlot+3*32+2, 0)
		f.expectOutcomes(describeChain, duty.Attester, "unknown state_unavailable", "")
		f.expectOutcomes(func(o duty.Outcome) string { return fmt.Sprint(o.Chain.Status, " ", o.Chain.Finalized) },
			duty.Proposer, "included true", "")
	})
}

func TestExplainFindsAnOrphanedProposal(t *testing.T) {
	for _, test := range []struct {
		name                   string
		listsOrphans, restarts bool
		waitSlotCount          duty.Slot
		expected               string
	}{
		{"from its own heads", false, false, 2, "orphaned +0"},
		{"after finalization", true, false, 100, "orphaned +0"},
		{"from the upstream after a restart", true, true, 2, "orphaned +0"},
		{"from neither", false, true, 2, "not_included orphans_unknown"},
	} {
		runSubtest(t, test.name, func(t *testing.T) {
			f := newExplainFixture(t, 1, nil).startAndResolveDuties()
			if test.listsOrphans {
				f.upstreams[0].overridePath("/beacon/", f.upstreams[0].Node.ServeHTTP)
			}
			f.orphanBlock(explainedSlot)
			if test.restarts {
				f.sleepUntil(explainedSlot+1, 0)
				f.stop()
				f.startScheduler()
			}
			f.sleepUntil(explainedSlot+test.waitSlotCount, 0)
			f.expectOutcomes(describeChain, duty.Proposer, test.expected, "")
		})
	}
}

func TestExplainFindsVotesInAnOrphan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExplainFixture(t, 1, func(chain *beacontest.ChainConfig) {
			loseVotes(t, chain, true)
		}).startAndResolveDuties()
		f.orphanBlock(explainedSlot + 1)
		f.sleepUntil(windowEndSlot+1, 0)
		f.expectOutcomes(describeChain, duty.Attester, "included +2", "orphaned +1")
		f.expectOutcomes(describeChain, duty.SyncMessage, "orphaned +1", "")
		f.expectOutcomes(describeChain, duty.PayloadAttester, "orphaned +1", "")
		f.sleepUntil(windowEndSlot+34, 0) // The upstream has dropped the orphan.
		f.expectOutcomes(describeChain, duty.Attester, "included +2", "not_included orphans_unknown")
	})
}

func TestExplainReadsEmptySlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExplainFixture(t, 1, func(chain *beacontest.ChainConfig) {
			chain.Periods = []beacontest.Period{{StartSlot: explainedSlot, EndSlot: explainedSlot + 5}}
		}).startAndResolveDuties()
		f.sleepUntil(explainedSlot+4, 0)
		f.expectOutcomes(describeChain, duty.Proposer, "pending", "")
		f.sleepUntil(explainedSlot+7, 0)
		f.expectOutcomes(describeChain, duty.Proposer, "never_seen", "")
		f.expectOutcomes(describeChain, duty.Attester, "included +5", "")
		f.expectOutcomes(describeChain, duty.SyncMessage, "not_included empty_slot", "")
		f.expectOutcomes(describeChain, duty.PayloadAttester, "not_included empty_slot", "")
	})
}

func TestExplainReportsDutiesThatAReorgHasReassigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExplainFixture(t, 1, useThreeCommittees).startAndResolveDuties()
		f.sleepUntil(explainedSlot+1, 10*time.Second)
		f.injectReorg()
		f.sleepUntil(explainedSlot+4, 0)
		canonical := f.getChain().GetDuties(duty.Attester, startEpoch,
			f.getChain().GetCanonicalRoot(duty.Attester, startEpoch, f.getElapsed()))
		counts := map[duty.Status]int{}
		var proposals []string
		for _, outcome := range f.explainSlot(explainedSlot).Duties {
			if outcome.Type == duty.Proposer {
				proposals = append(proposals, fmt.Sprint(outcome.Firing.Status, " ", describeChain(outcome)))
			}
			if outcome.Type == duty.Attester {
				counts[outcome.Chain.Status]++
				if canonical.IsAssigned(explainedSlot, *outcome.Validator) == (outcome.Chain.Status == duty.Reassigned) {
					t.Errorf("validator %d has %+v", *outcome.Validator, outcome.Chain)
				}
			}
		}
		if slices.Sort(proposals); !slices.Equal(proposals, []string{"fired orphaned +0", "unknown included +0"}) {
			t.Errorf("the proposals are %q, expected the orphan and the new branch's block", proposals)
		}
		if len(counts) != 2 || counts[duty.Included] == 0 {
			t.Errorf("the attestations have %v, expected included and reassigned ones", counts)
		}
	})
}

func TestExplainDoesNotGuessAfterAnInvalidResponse(t *testing.T) {
	const secret = "password@beacon0.test"
	for _, test := range []struct {
		pathPart string
		handle   http.HandlerFunc
		expected string
	}{
		{"/headers/34", respondWith(http.StatusNotFound, secret), "unknown block_unavailable"},
		{fmt.Sprint("/headers/", explainedSlot+1), respondWith(http.StatusNotFound, secret), "unknown block_unavailable"},
		{"/attestations", respondWith(http.StatusNotFound, secret), "unknown block_unavailable"},
		{"/attestations", respondWith(http.StatusInternalServerError, secret), "unknown upstream_error"},
		{"/attestations", respondWith(http.StatusUnauthorized, secret), "unknown upstream_error"},
		{"/attestations", respondWith(http.StatusOK, `{"message":"`+secret+`"}`), "unknown upstream_error"},
		{"/attestations", respondWith(http.StatusOK, `{"data":[{"aggregation_bits":"0xff`), "unknown upstream_error"},
		{"/attestations", hangRequest, "unknown upstream_error"},
		{"/attestations", respondWith(http.StatusOK, fmt.Sprintf(
			`{"data":[{"aggregation_bits":"0x03","committee_bits":"0x01","data":{"slot":"%d","index":"0"}}]}`, explainedSlot)),
			"unknown upstream_error"},
		{"/committees", respondWith(http.StatusOK, `{"data":[]}`), "unknown state_unavailable"},
		{"/committees", respondWith(http.StatusOK, `{"data":[{"index":"0","slot":"1","validators":["1"]}]}`),
			"unknown state_unavailable"},
		{"/committees", respondWith(http.StatusOK,
			fmt.Sprintf(`{"data":[{"index":"1","slot":"%d","validators":["1"]}]}`, explainedSlot)),
			"unknown upstream_error"},
	} {
		runSubtest(t, test.pathPart, func(t *testing.T) {
			f := newExplainFixture(t, 1, nil).startAndResolveDuties()
			f.sleepUntil(explainedSlot+8, 0)
			f.upstreams[0].overridePath(test.pathPart, test.handle)
			f.expectOutcomes(describeChain, duty.Attester, test.expected, "")
			text, err := json.Marshal(f.explainSlot(explainedSlot))
			if err != nil || strings.Contains(string(text), "beacon0") {
				t.Errorf("the explanation has error %v, or names the upstream", err)
			}
		})
	}
}

func TestExplainFailsOverToTheSecondUpstream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExplainFixture(t, 2, nil).startAndResolveDuties()
		f.sleepUntil(explainedSlot+3, 0)
		f.upstreams[0].overridePath("/beacon/", respondWith(http.StatusNotFound, ""))
		f.expectOutcomes(describeChain, duty.Attester, "included +1", "")
	})
}

func TestExplainNamesSubscribersAndMisses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExplainFixture(t, 1, nil).startAndResolveDuties()
		follow := func(options duty.SubscribeOptions, delay time.Duration) {
			subscription, err := f.scheduler.Subscribe(options)
			require.NoError(t, err)
			go func() {
				defer subscription.Close()
				for time.Sleep(delay); err == nil; {
					_, err = subscription.Next(t.Context())
				}
			}()
		}
		follow(duty.SubscribeOptions{Name: "signer", Types: []duty.Type{duty.Proposer, duty.Attester}}, 0)
		follow(duty.SubscribeOptions{Name: "slow", Types: []duty.Type{duty.Proposer, duty.Aggregator}}, 4*slotDuration)
		follow(duty.SubscribeOptions{Name: "dutyd watch"}, 0)
		f.sleepUntil(explainedSlot+3, 0)
		f.expectOutcomes(describeDelivery, duty.Proposer, "fired {in_time  [{signer in_time} {slow late}] 0}", "")
		f.expectOutcomes(describeDelivery, duty.Aggregator, "fired {late  [{slow late}] 0}", "")
		f.expectOutcomes(describeDelivery, duty.SyncMessage, "fired {not_delivered  [] 0}", "")

		f.stop()
		f.sleepUntil(explainedSlot+6, 0)
		f.startScheduler()
		f.sleepUntil(explainedSlot+8, 0)
		f.expectOutcomes(describeDelivery, duty.Proposer, "fired {unknown restart [] 0}", "")
		// The other operators have performed the duties of the downtime.
		missed := f.explainSlot(explainedSlot + 4).Duties[0]
		if describeDelivery(missed) != "misseddowntime {  [] 0}" || missed.Chain.Status != duty.Included {
			t.Errorf("a proposal in the downtime has %+v", missed)
		}
		if early := f.explainSlot(startSlot - 40); early.Incomplete != duty.ReasonNoRecord {
			t.Errorf("a slot before the first start has %+v", early)
		}
	})
}

func TestExplainNamesTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExplainFixture(t, 1, func(chain *beacontest.ChainConfig) { loseVotes(t, chain, false) })
		f.options.Gate = true
		f.startAndResolveDuties().sleepUntil(explainedSlot, 0)
		f.expectResponse(f.sendRequest(getDataPath(explainedSlot), ""), http.StatusOK, "")
		var attestations []string
		for _, index := range f.listAssigned(duty.Attester, explainedSlot) {
			if !slices.Contains(f.getChain().GetConfig().LostVotes, beacontest.LostVote{Validator: index, Slot: explainedSlot}) {
				attestations = append(attestations, fmt.Sprintf(
					`{"attester_index":"%d","data":{"slot":"%d"},"signature":"0x%0192d"}`, index, explainedSlot, 0))
			}
		}
		f.expectResponse(f.sendRequest(poolPath, "["+strings.Join(attestations, ",")+"]"), http.StatusOK, "")
		f.sleepUntil(explainedSlot+1, 0)
		f.expectResponse(f.sendRequest(fmt.Sprint("/eth/v3/validator/blocks/", explainedSlot), ""), 503, "deadline")
		f.expectOutcomes(describeDelivery, duty.Attester, "fired {in_time  [{beacon-api-gate in_time}] 0}",
			"fired {released  [{beacon-api-gate released}] 0}")
		f.expectOutcomes(describeDelivery, duty.Proposer, "fired {late  [{beacon-api-gate late}] 0}", "")
		f.expectOutcomes(describeDelivery, duty.Aggregator, "fired {not_delivered  [] 0}", "")
	})
}

func TestExplainSelectsClustersAndValidators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExplainFixture(t, 1, nil).startAndResolveDuties()
		f.sleepUntil(explainedSlot+2, 0)
		index := f.listAssigned(duty.Attester, explainedSlot)[0]
		cluster, otherCluster := fmt.Sprint("c", index/4), fmt.Sprint("c", index/4+1)
		byKey := &duty.Validator{PublicKey: beacontest.GetPublicKey(index)}
		for _, options := range []duty.ExplainOptions{
			{Clusters: []string{cluster}}, {Validator: &duty.Validator{Index: index}},
			{Validator: byKey, Clusters: []string{cluster, otherCluster}},
		} {
			explanation, err := f.scheduler.Explain(t.Context(), explainedSlot, options)
			require.NoError(t, err)
			if len(explanation.Duties) < 2 || slices.ContainsFunc(explanation.Duties, func(o duty.Outcome) bool {
				return o.Cluster != cluster || (options.Validator != nil && *o.Validator != index)
			}) {
				t.Errorf("%+v selects %+v", options, explanation.Duties)
			}
		}
		for _, options := range []duty.ExplainOptions{
			{Clusters: []string{"unlisted"}}, {Validator: &duty.Validator{Index: 99_999}},
			{Validator: byKey, Clusters: []string{otherCluster}},
			{Validator: &duty.Validator{Index: index}, Clusters: []string{otherCluster}},
		} {
			if _, err := f.scheduler.Explain(t.Context(), explainedSlot, options); !errors.Is(err, duty.ErrRejected) {
				t.Errorf("%+v has error %v, expected a rejection", options, err)
			}
		}
		_, err := f.scheduler.Explain(t.Context(), explainedSlot+3, duty.ExplainOptions{})
		if !errors.Is(err, duty.ErrRejected) {
			t.Errorf("a future slot has error %v, expected a rejection", err)
		}
	})
}

func TestExplainShowsDutiesFromBeforeAnAddition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExplainFixture(t, 1, func(chain *beacontest.ChainConfig) {
			loseVotes(t, chain, false)
			chain.Periods = []beacontest.Period{{StartSlot: explainedSlot, EndSlot: explainedSlot + 1}}
		})
		validators := f.config.Validators
		f.config.Validators = []duty.Validator{{Index: 99_999}}
		f.startAndResolveDuties().sleepUntil(explainedSlot+2, 0)
		_, err := f.scheduler.SetValidators(validators)
		require.NoError(t, err)
		f.sleepUntil(windowEndSlot+1, 0)
		f.expectOutcomes(describeDelivery, duty.Attester, "unknownno_record {  [] 0}", "")
		f.expectOutcomes(describeChain, duty.Attester, "included +1", "never_seen")
		f.expectOutcomes(describeChain, duty.SyncMessage, "included +1", "never_seen")
		f.expectOutcomes(describeChain, duty.Proposer, "never_seen", "")
	})
}
