//go:build deploy

package deploy_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const (
	startEpoch   = 10
	managedCount = 128
)

// cluster is four operators with a subscriber each, and a Prometheus that has seen their margin.
type cluster struct {
	prometheusServer
	chain      *beacontest.Chain
	validators string
	operators  []*operator
}

// startCluster starts at the beginning of an epoch, so that a fence lasts for the whole test. No epoch is justified,
// so no epoch lock shortens that fence. Prometheus also scrapes a node for each list in otherLists.
func startCluster(t *testing.T, binary string, otherLists ...string) *cluster {
	config := beacontest.NewChainConfig(1, time.Now().Add(-(startEpoch*32+1)*slotDuration).Truncate(time.Second),
		2*managedCount)
	config.SlotDuration, config.Periods = slotDuration, []beacontest.Period{
		{EndSlot: 1000, BlockInterval: 1, Unjustified: true},
	}
	chain, err := beacontest.NewChain(config)
	require.NoError(t, err)
	c := &cluster{chain: chain}
	for index := range managedCount {
		c.validators += fmt.Sprintf("%d,alpha\n", index)
	}
	var scraped []*operator
	for _, validators := range append(slices.Repeat([]string{c.validators}, 4), otherLists...) {
		upstream, err := beacontest.NewNode(chain, beacontest.NodeConfig{})
		require.NoError(t, err)
		scraped = append(scraped, startOperator(t, binary, upstream, validators))
	}
	c.operators = scraped[:4]
	for _, o := range c.operators {
		harness.StartProcess(t, o.newCommand("watch", "--subscriber", "signer")).WaitForOutput("slot")
	}
	c.prometheusServer = startPrometheus(t, scraped...)
	c.waitForSample(`dutyd_quorum_margin{cluster_id="alpha"} == 1`)
	return c
}

func TestQuorumLossIsReportedWithinTwoSlots(t *testing.T) {
	binary := buildDaemon(t)
	for name, test := range map[string]struct {
		stageLoss      func(*testing.T, []*operator)
		expectedAlert  string
		expectedMargin int
		// isAffected describes the last operator in the report. cause is a query that has a sample while the loss
		// lasts.
		isAffected func(last, first inspect.Operator) bool
		cause      string
	}{
		"two operators down": {
			func(_ *testing.T, operators []*operator) {
				operators[2].process.Kill()
				operators[3].process.Kill()
			},
			"DutydQuorumLost", -1, func(last, _ inspect.Operator) bool { return !last.Up }, "sum(up{job=\"dutyd\"}) == 2",
		},
		"two operators rebooted": {
			func(_ *testing.T, operators []*operator) {
				operators[2].reboot()
				operators[3].reboot()
			},
			"DutydQuorumLost", -1, func(last, _ inspect.Operator) bool {
				return last.Up && last.Fenced
			}, "sum(up{job=\"dutyd\"}) == 4 and sum(dutyd_store_fenced) == 2",
		},
		"two operators paused": {
			func(_ *testing.T, operators []*operator) {
				operators[2].process.SendSignal(syscall.SIGSTOP)
				operators[3].process.SendSignal(syscall.SIGSTOP)
			},
			"DutydQuorumLost", -1, func(last, _ inspect.Operator) bool { return !last.Up }, "sum(dutyd_quorum_operator_up) == 2",
		},
		"two operators drop the cluster": {
			func(t *testing.T, operators []*operator) {
				for _, o := range operators[2:] {
					harness.WriteFile(t, o.directory, "validators", "# none\n")
					require.NoError(t, o.newCommand("reload").Run())
				}
			},
			"DutydQuorumLost", -1, func(last, _ inspect.Operator) bool { return last.Ready }, "sum(dutyd_ready) == 4",
		},
		"three operators on a fork": {
			func(t *testing.T, operators []*operator) {
				fork := beacontest.Fault{
					Kind: beacontest.FaultMinorityFork, Start: operators[0].upstream.Now(), Depth: 80, Probability: 1,
				}
				for _, o := range operators[1:] {
					require.NoError(t, o.upstream.AddFault(fork))
				}
			},
			"DutydOperatorSplit", 0, func(last, first inspect.Operator) bool {
				return !last.DependentRoot.IsZero() && last.DependentRoot != first.DependentRoot
			},
			// The three have attested before the fork, and are not ready if it has moved one of those attestations.
			`sum(up{job="dutyd"}) == 4 and sum(dutyd_store_fenced) == 0 and ` +
				`sum(dutyd_epoch_resolved{epoch="current",type="attester"}) == 4`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, binary)
			if quorum, exitStatus := runQuorum(t, c.operators); exitStatus != 0 {
				t.Fatalf("exit status %d before the loss: %+v", exitStatus, quorum)
			}
			stagedAt := time.Now()
			assertDelay := func(subject string) {
				delay := time.Since(stagedAt)
				if t.Logf("%s after %.2f slots", subject, delay.Seconds()/slotDuration.Seconds()); delay > 2*slotDuration {
					t.Errorf("%s took %s, expected at most two slots", subject, delay)
				}
			}
			test.stageLoss(t, c.operators)
			harness.WaitUntil(t, "the loss in dutyd quorum", func() bool {
				quorum, exitStatus := runQuorum(t, c.operators)
				return exitStatus == 1 && quorum.Clusters[0].Margin == test.expectedMargin &&
					test.isAffected(quorum.Operators[3], quorum.Operators[0])
			})
			assertDelay("dutyd quorum")
			for _, alert := range []string{"DutydMarginLost", test.expectedAlert} {
				c.waitForSample(fmt.Sprintf(`ALERTS{alertname=%q,alertstate="firing",cluster_id="alpha"}`, alert))
				assertDelay(alert)
			}
			c.waitForSample(fmt.Sprintf("%s and on () dutyd_quorum_margin == %d", test.cause, test.expectedMargin))
			if test.expectedMargin < 0 {
				stagedSlot := c.chain.GetSlot(c.chain.GetElapsed(stagedAt))
				harness.WaitUntil(t, "an attestation without a quorum", func() bool {
					quorum, _ := runQuorum(t, c.operators)
					return slices.ContainsFunc(quorum.DutiesWithoutQuorum, func(s inspect.Shortfall) bool {
						return s.Slot > stagedSlot && s.Type == duty.Attester && s.FiredCount == 2
					})
				})
			}
		})
	}
}

// findValidatorWithoutProposal returns an unmanaged validator whose fence cannot cost a proposal in startEpoch.
func (c *cluster) findValidatorWithoutProposal() duty.ValidatorIndex {
	duties := c.chain.GetDuties(duty.Proposer, startEpoch,
		c.chain.GetCanonicalRoot(duty.Proposer, startEpoch, c.operators[0].upstream.Now()))
	var proposers []duty.ValidatorIndex
	for slot := c.chain.GetFirstSlot(startEpoch); slot < c.chain.GetFirstSlot(startEpoch+1); slot++ {
		proposers = slices.AppendSeq(proposers, duties.GetValidators(slot))
	}
	index := duty.ValidatorIndex(managedCount)
	for slices.Contains(proposers, index) {
		index++
	}
	return index
}

func TestQuorumAlertFollowsAListChangeWithinTwoSlots(t *testing.T) {
	c := startCluster(t, buildDaemon(t))
	removeValidator := func(o *operator, index int) {
		list := strings.Replace(c.validators, fmt.Sprintf("\n%d,alpha", index), "", 1)
		harness.WriteFile(t, o.directory, "validators", list)
		require.NoError(t, o.newCommand("reload").Run())
	}
	// Three operators can still fire for each validator.
	removeValidator(c.operators[2], 2)
	removeValidator(c.operators[3], 3)
	c.waitForSample(`dutyd_quorum_margin{cluster_id="alpha"} == 0`)
	time.Sleep(2 * slotDuration)
	if alerts := c.runQuery(`last_over_time(ALERTS{alertname="DutydQuorumLost"}[1m])`); len(alerts) > 0 {
		t.Fatalf("alerts at a margin of 0: %v", alerts)
	}
	changedAt := time.Now()
	removeValidator(c.operators[1], 3)
	c.waitForSample(`ALERTS{alertname="DutydQuorumLost",alertstate="firing",cluster_id="alpha"}`)
	if delay := time.Since(changedAt); delay > 2*slotDuration {
		t.Errorf("the alert took %s, expected at most two slots", delay)
	}
}

func TestHealthyRunWithAReloadAndAPendingDepositRaisesNoAlert(t *testing.T) {
	pendingDeposit := "0x" + strings.Repeat("ab", 48) + ",beta\n"
	// The fifth node serves only the cluster that waits for its deposit, and has no subscriber yet.
	c := startCluster(t, buildDaemon(t), pendingDeposit)
	startedAt := time.Now()
	// The reloads come 200 ms before a slot's deadline, so that it passes while the added validators are unresolved.
	now := c.operators[0].upstream.Now()
	reloadAt := c.chain.GetSlotStart(c.chain.GetSlot(now)+1) + slotDuration - 700*time.Millisecond
	time.Sleep(reloadAt - now)
	for _, o := range c.operators {
		require.NoError(t,
			o.upstream.AddFault(beacontest.Fault{
				Kind: beacontest.FaultSlow, Start: reloadAt, End: reloadAt + 200*time.Millisecond, Delay: 300 * time.Millisecond,
			}))
		harness.WriteFile(t, o.directory, "validators",
			fmt.Sprintf("%s%d,alpha\n%s", c.validators, c.findValidatorWithoutProposal(), pendingDeposit))
		require.NoError(t, o.newCommand("reload").Run())
	}
	c.waitForSample(
		fmt.Sprintf(
			`sum(dutyd_validators{state="active"}) == %d and sum(dutyd_validators{state="unknown"}) == 5`,
			4*(managedCount+1),
		),
	)
	for end := time.Now().Add(8 * slotDuration); time.Now().Before(end); time.Sleep(slotDuration / 4) {
		quorum, exitStatus := runQuorum(t, c.operators)
		if exitStatus != 0 || quorum.Clusters[1].State != inspect.ClusterIdle {
			t.Fatalf("exit status %d, expected 0 and an idle second cluster: %+v", exitStatus, quorum)
		}
	}
	// An alert that is still pending would fire in a longer run. The two exceptions are true: the chain does not know
	// the deposit, which is information, and the host of this test need not have a time daemon.
	if alerts := c.runQuery(
		fmt.Sprintf(
			`last_over_time(ALERTS{alertstate="firing"}[%dms]) or ALERTS{alertname!~"DutydUnknownValidator|DutydTimeSourcesFailing"}`,
			time.Since(startedAt).Milliseconds(),
		),
	); len(
		alerts,
	) > 0 {
		t.Errorf("alerts of a healthy run: %v", alerts)
	}
}
