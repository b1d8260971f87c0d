package beaconapi_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

const unlistedIndices = `["620","3"]`

// listDutyRequests maps the path of each duty route of epoch to its body.
func listDutyRequests(epoch duty.Epoch, body string) map[string]string {
	requests := map[string]string{}
	for route, body := range map[string]string{
		"v1 attester": body, "v1 sync": body, "v1 ptc": body, "v1 proposer": "", "v2 proposer": "",
	} {
		version, name, _ := strings.Cut(route, " ")
		requests[fmt.Sprintf("/eth/%s/validator/duties/%s/%d", version, name, epoch)] = body
	}
	return requests
}

func TestSnapshotAnswersAsTheBeaconNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		for _, slot := range []duty.Slot{startSlot + 2, 351, 352, 360} {
			f.sleepUntil(slot, time.Second)
			epoch := f.getChain().GetEpoch(slot)
			for _, body := range []string{formatIndices(0, listedCount), `["7", "5","7"]`} {
				for path, body := range listDutyRequests(epoch, body) {
					if duration := f.expectUpstreamAnswer(path, body); duration != 0 {
						t.Errorf("%s in slot %d took %s, expected an answer from the snapshot", path, slot, duration)
					}
				}
			}
		}
	})
}

func TestEveryEpochAndForkAnswersAsTheBeaconNode(t *testing.T) {
	for name, fork := range map[string]struct{ fulu, gloas duty.Epoch }{
		"before Fulu": {20, 21}, "Fulu starts": {startEpoch + 1, 21}, "Gloas starts": {0, startEpoch + 1}, "Gloas": {0, 2},
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newFixture(t, 1, func(c *beacontest.ChainConfig) { c.FuluEpoch, c.GloasEpoch = fork.fulu, fork.gloas })
			f.startAndResolveDuties()
			for _, slot := range []duty.Slot{startSlot + 2, 352, 360} {
				f.sleepUntil(slot, 5*time.Second)
				for epoch := startEpoch - 1; epoch <= startEpoch+3; epoch++ {
					for _, body := range []string{formatIndices(0, listedCount), unlistedIndices} {
						for path, body := range listDutyRequests(epoch, body) {
							f.expectUpstreamAnswer(path, body)
						}
					}
				}
			}
		})
	}
}

func TestDutiesAreServedWhileTheDutyRoutesFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		f.upstreams[0].overridePath("/duties/", respondWith(http.StatusInternalServerError, "failed"))
		f.sleepUntil(startSlot+6, 5*time.Second)
		for path, body := range listDutyRequests(startEpoch, `["1"]`) {
			f.expectResponse(f.sendRequest(path, body), http.StatusOK, `"data":[`)
		}
		f.expectResponse(f.sendRequest(getAttesterPath(startEpoch), unlistedIndices), http.StatusInternalServerError,
			"failed")
	})
}

func TestAnswerIsOptimisticWhileEveryUpstreamIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		for index, expected := range []string{`"execution_optimistic":false`, `"execution_optimistic":true`} {
			f.addFault(index, beacontest.Fault{Kind: beacontest.FaultOptimistic})
			time.Sleep(2 * slotDuration)
			f.expectResponse(f.sendRequest(getAttesterPath(startEpoch), `["1"]`), http.StatusOK, expected)
		}
	})
}

func TestProposersAreCompleteAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		f.stop()
		f.startScheduler()
		for path, body := range listDutyRequests(startEpoch, `["1"]`) {
			f.expectUpstreamAnswer(path, body)
		}
	})
}

func TestNoAnswerIsFromAnOrphanedSet(t *testing.T) {
	for name, body := range map[string]string{"listed": `["3"]`, "unlisted": unlistedIndices} {
		for _, lag := range []time.Duration{0, 2 * time.Second, time.Minute} {
			runSubtest(t, fmt.Sprint(name, " with duty routes that lag by ", lag), func(t *testing.T) {
				f := newFixture(t, 1, nil).startAndResolveDuties()
				f.sleepUntil(startSlot+2, 5*time.Second)
				if lag > 0 {
					f.addFault(0, beacontest.Fault{Kind: beacontest.FaultOldBranch, Delay: lag})
				}
				f.injectReorg()
				time.Sleep(2 * latency) // The event arrives.
				actual := f.sendRequest(getAttesterPath(startEpoch), body)
				if lag == time.Minute {
					f.expectResponse(actual, http.StatusServiceUnavailable, "dutyd: no beacon node")
				} else {
					f.expectResponse(actual, http.StatusOK,
						f.getChain().GetCanonicalRoot(duty.Attester, startEpoch, f.getElapsed()).String())
				}
			})
		}
	}
}

func TestPastEpochIsNotAnsweredFromAnOrphanedBranch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		f.sleepUntil(startSlot+2, 5*time.Second)
		f.addFault(0, beacontest.Fault{Kind: beacontest.FaultOldBranch, Delay: 2 * time.Second})
		depth := f.getChain().GetReorgDepth(duty.Attester, startEpoch-1, f.getElapsed())
		require.NoError(t, f.upstreams[0].InjectReorg(beacontest.Reorg{Depth: depth}))
		time.Sleep(500 * time.Millisecond)
		expected := f.getChain().GetCanonicalRoot(duty.Attester, startEpoch-1, f.getElapsed())
		f.expectResponse(f.sendRequest(getAttesterPath(startEpoch-1), unlistedIndices), http.StatusOK, expected.String())
	})
}

func TestForwardedAnswerThatAReorgOvertakesIsRequestedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		orphaned := f.sendRequest(getAttesterPath(startEpoch), unlistedIndices).body
		u := f.upstreams[0]
		u.overridePath("/duties/", func(writer http.ResponseWriter, _ *http.Request) {
			u.override.Store(nil)
			time.Sleep(500 * time.Millisecond)
			fmt.Fprint(writer, orphaned)
		})
		time.AfterFunc(100*time.Millisecond, func() {
			reorg := beacontest.Reorg{Depth: f.getChain().GetReorgDepth(duty.Attester, startEpoch, f.getElapsed())}
			require.NoError(t, u.InjectReorg(reorg))
		})
		f.expectUpstreamAnswer(getAttesterPath(startEpoch), unlistedIndices)
	})
}

func TestSlowReaderDoesNotCompleteAnOrphanedResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		received, err := f.openResponse(apiURL+getAttesterPath(startEpoch), "["+strings.Repeat(`"1",`, 5000)+`"1"]`)
		require.NoError(t, err)
		defer received.Body.Close()
		f.injectReorg()
		time.Sleep(time.Second)
		if _, err := io.ReadAll(received.Body); err == nil {
			t.Error("the response is complete, expected an aborted one")
		}
	})
}

func TestFaultyFirstUpstreamServesNoDuties(t *testing.T) {
	for _, kind := range []beacontest.FaultKind{
		beacontest.FaultMinorityFork, beacontest.FaultTruncatedBody, beacontest.FaultInconsistentBody,
	} {
		runSubtest(t, string(kind), func(t *testing.T) {
			f := newFixture(t, 3, nil).startAndResolveDuties()
			f.addFault(0, beacontest.Fault{Kind: kind})
			f.sleepUntil(startSlot+3, 5*time.Second)
			for path, body := range listDutyRequests(startEpoch, formatIndices(0, validatorCount)) {
				f.expectUpstreamAnswer(path, body)
			}
		})
	}
}

// sendConcurrently sends clientCount requests at once, and requires status 200.
func (f *fixture) sendConcurrently(clientCount int, getBody func(index int) string) {
	var clients sync.WaitGroup
	for index := range clientCount {
		clients.Go(func() {
			f.expectResponse(f.sendRequest(getAttesterPath(startEpoch), getBody(index)), http.StatusOK, "pubkey")
		})
	}
	clients.Wait()
}

func TestConcurrentIdenticalRequestsCostOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		f.upstreams[0].takeRequests("")
		f.sendConcurrently(100, func(index int) string { return formatIndices(620, 621+index%2) })
		if requests := f.upstreams[0].takeRequests("/duties/"); len(requests) != 2 {
			t.Errorf("two distinct requests have cost the upstream %d", len(requests))
		}
	})
}

func TestMergedRequestSurvivesItsFirstClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		go func() {
			client := http.Client{Transport: f.client.Transport, Timeout: latency / 2}
			received, err := client.Post(apiURL+getAttesterPath(startEpoch), "", strings.NewReader(unlistedIndices))
			if err == nil {
				received.Body.Close()
				t.Error("the first client has a response, expected a timeout")
			}
		}()
		synctest.Wait()
		f.expectUpstreamAnswer(getAttesterPath(startEpoch), unlistedIndices)
	})
}

func TestRetryDoesNotJoinAnUnansweredRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		f.upstreams[0].overridePath("/duties/attester", hangRequest)
		go f.sendRequest(getAttesterPath(startEpoch), unlistedIndices)
		time.Sleep(1100 * time.Millisecond)
		f.upstreams[0].override.Store(nil)
		if duration := f.expectUpstreamAnswer(getAttesterPath(startEpoch), unlistedIndices); duration > time.Second {
			t.Errorf("the retry took %s", duration)
		}
	})
}

func TestListedClientsWaitForTheRefetchAfterAReorg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		f.sleepUntil(startSlot+2, 5*time.Second)
		f.addFault(0, beacontest.Fault{Kind: beacontest.FaultSlow, Endpoint: beacontest.EndpointAttester})
		f.injectReorg()
		time.Sleep(latency)
		f.upstreams[0].takeRequests("")
		f.sendConcurrently(300, func(index int) string { return formatIndices(index, index+2) })
		if requests := f.upstreams[0].takeRequests("/duties/"); len(requests) > 30 {
			t.Errorf("300 clients have cost the upstream %d requests", len(requests))
		}
	})
}

func TestInvalidDutyRequestsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		for _, body := range []string{`[]`, `{}`, `["1"`, `["1"] ["2"]`, `["1"]x`, `["-1"]`, `[null]`, `[["1"]]`, `["1e3"]`,
			`["18446744073709551616"]`,
			`["1",""]`, `["1","]`, `["1","2`, `["`} {
			f.expectResponse(f.sendRequest(getAttesterPath(startEpoch), body), http.StatusBadRequest, "dutyd: expected")
		}
		f.expectResponse(f.sendRequest("/eth/v1/validator/duties/attester/next", `["1"]`), http.StatusBadRequest, "epoch")
		f.expectResponse(f.sendRequest(getAttesterPath(startEpoch), "12345678", "Content-Type", "application/octet-stream"),
			http.StatusUnsupportedMediaType, "application/json")
		f.expectResponse(f.sendRequest(getAttesterPath(startEpoch), "["+strings.Repeat("1,", 2_000_000)+"1]"),
			http.StatusRequestEntityTooLarge, "2000000 indices")
		compact := f.sendRequest(getAttesterPath(startEpoch), `["7","305"]`+"\n")
		f.expectResponse(f.sendRequest(getAttesterPath(startEpoch), `[ "7", 305 ]`), http.StatusOK, compact.body)
		// Its first slot overflows into startEpoch.
		f.expectUpstreamAnswer(getAttesterPath(1<<59+startEpoch), `["1"]`)
	})
}

func TestInterimRequestsDoNotDelayTheProposers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil)
		f.upstreams[0].overridePath(getAttesterPath(startEpoch+1), hangRequest)
		f.startAndResolveDuties()
		for index := range 8 {
			go f.sendRequest(getAttesterPath(startEpoch+1), formatIndices(index, index+1))
		}
		synctest.Wait()
		path := fmt.Sprint("/eth/v1/validator/duties/proposer/", startEpoch+1)
		if duration := f.expectUpstreamAnswer(path, ""); duration > time.Second {
			t.Errorf("the proposers took %s", duration)
		}
	})
}

func TestResponseOfSeveralPagesIsThatOfTheBeaconNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		members := f.listAssigned(duty.SyncMessage, startSlot+2)
		nonMember := duty.ValidatorIndex(0)
		for slices.Contains(members, nonMember) {
			nonMember++
		}
		all := strings.Trim(formatIndices(0, listedCount), "[]")
		for _, count := range []int{2048 - listedCount, 2049, 4*2048 - listedCount, 5 * 2048, 20_000} {
			// The first pages of the sync duties have no row.
			body := "[" + strings.Repeat(fmt.Sprintf(`"%d",`, nonMember), count) + all + "]"
			for _, path := range []string{getAttesterPath(startEpoch), fmt.Sprint("/eth/v1/validator/duties/sync/", startEpoch)} {
				if duration := f.expectUpstreamAnswer(path, body); duration > 0 {
					t.Errorf("the response to %s took %s, expected one from the snapshot", path, duration)
				}
			}
		}
	})
}

func TestStalledLargeDutyRequestsDelayOthersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		body := "[" + strings.Repeat(`"1",`, 50_000) + `"1"]`
		var connections []net.Conn
		for range 4 {
			connections = append(connections, f.sendPartialRequest("POST "+getAttesterPath(startEpoch), len(body), []byte(body)))
		}
		f.expectResponseWithin(0, getAttesterPath(startEpoch), `["1"]`, "pubkey")
		f.expectResponseWithin(time.Second, getAttesterPath(startEpoch), body, "pubkey")
		f.injectReorg()
		time.Sleep(time.Second)
		for _, connection := range connections {
			received, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			if _, err := io.ReadAll(received.Body); err == nil {
				t.Error("the response is complete, expected an aborted one")
			}
			received.Body.Close()
		}
	})
}
