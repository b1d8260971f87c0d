package scheduler_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

// proxyFunc answers a request itself, or returns nil to forward it.
type proxyFunc func(request *http.Request, body []byte) *http.Response

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func (f *fixture) wrapTransport(roundTrip func(next http.RoundTripper, request *http.Request) (*http.Response, error)) {
	next := f.config.HTTPClient.Transport
	f.config.HTTPClient.Transport = roundTripFunc(func(request *http.Request) (*http.Response, error) {
		return roundTrip(next, request)
	})
}

// addProxy puts proxy before the upstreams and the proxies that were added earlier.
func (f *fixture) addProxy(proxy proxyFunc) {
	f.wrapTransport(func(next http.RoundTripper, request *http.Request) (*http.Response, error) {
		var body []byte
		if request.GetBody != nil {
			reader, _ := request.GetBody()
			body, _ = io.ReadAll(reader)
		}
		if response := proxy(request, body); response != nil {
			return response, nil
		}
		return next.RoundTrip(request)
	})
}

// editResponses applies edit to each response body of the first upstream, but for its event stream.
func (f *fixture) editResponses(edit func(path, body string) string) {
	f.wrapTransport(func(next http.RoundTripper, request *http.Request) (*http.Response, error) {
		response, err := next.RoundTrip(request)
		if err != nil || request.URL.Host != "beacon0.test" || strings.HasSuffix(request.URL.Path, "/events") {
			return response, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return nil, err
		}
		edited := *response
		edited.Body = io.NopCloser(strings.NewReader(edit(request.URL.Path, string(body))))
		return &edited, nil
	})
}

func newRejection(statusCode int, message string) *http.Response {
	return &http.Response{
		StatusCode: statusCode,
		Body:       io.NopCloser(strings.NewReader(fmt.Sprintf(`{"code":%d,"message":%q}`, statusCode, message))),
	}
}

// rejectRequests rejects the requests whose method and path contain part.
func rejectRequests(part string, statusCode int) proxyFunc {
	return func(request *http.Request, _ []byte) *http.Response {
		if strings.Contains(request.Method+" "+request.URL.Path, part) {
			return newRejection(statusCode, "rejected route")
		}
		return nil
	}
}

// limitRate permits one request per 50 ms, without burst.
func limitRate(statusCode int) proxyFunc {
	limiter := rate.NewLimiter(20, 1)
	return func(*http.Request, []byte) *http.Response {
		if limiter.Allow() {
			return nil
		}
		return newRejection(statusCode, "rate limit")
	}
}

func limitBodySize(maxBytes int) proxyFunc {
	return func(_ *http.Request, body []byte) *http.Response {
		if len(body) > maxBytes {
			return newRejection(http.StatusRequestEntityTooLarge, "too large")
		}
		return nil
	}
}

// logBuffer is safe for concurrent use.
type logBuffer struct {
	mutex sync.Mutex
	text  bytes.Buffer
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(line)
}

// recordWarnings returns a function that requires a warning that matches a pattern.
func (f *fixture) recordWarnings() (assertWarning func(pattern string)) {
	buffer := &logBuffer{}
	f.config.Logger = slog.New(slog.NewTextHandler(buffer, &slog.HandlerOptions{Level: slog.LevelWarn}))
	return func(pattern string) {
		f.t.Helper()
		buffer.mutex.Lock()
		defer buffer.mutex.Unlock()
		if !regexp.MustCompile(pattern).Match(buffer.text.Bytes()) {
			f.t.Errorf("no warning matches %q in:\n%s", pattern, &buffer.text)
		}
	}
}

// assertFiringFrom starts the scheduler, and checks every duty from firstSlot until after the epoch boundary.
func (f *fixture) assertFiringFrom(firstSlot duty.Slot) {
	f.t.Helper()
	f.startScheduler()
	f.sleepUntil(boundarySlot+35, 0)
	f.assertFired(firstSlot, boundarySlot+34, defaultTypes...)
}

const postValidators = "POST /eth/v1/beacon/states/head/validators"

func TestRateLimitWithoutBurstOnlyDelaysTheStart(t *testing.T) {
	for name, proxy := range map[string]proxyFunc{
		"all routes":       func(*http.Request, []byte) *http.Response { return nil },
		"no v2 proposers":  rejectRequests("/eth/v2/", http.StatusNotFound),
		"no POST lookup":   rejectRequests(postValidators, http.StatusNotFound),
		"no header":        rejectRequests("/headers/", http.StatusNotFound),
		"1 KiB body limit": limitBodySize(1024),
	} {
		// nginx rejects with 503 by default.
		for _, statusCode := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
			t.Run(fmt.Sprint(name, " ", statusCode), func(t *testing.T) {
				runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
					f.lossBudget = 7 * dutiesPerSlot // The proxy delays the start.
					f.addProxy(proxy)
					f.addProxy(limitRate(statusCode))
					f.assertFiringFrom(startSlot + 8)
				})
			})
		}
	}
}

func TestRejectedPostLookupFallsBackToGet(t *testing.T) {
	for _, statusCode := range []int{400, 403, 404, 405, 415, 501} {
		t.Run(fmt.Sprint(statusCode), func(t *testing.T) {
			runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
				f.addProxy(rejectRequests(postValidators, statusCode))
				f.assertFiringFrom(startSlot + 1)
			})
		})
	}
}

func TestNumbersWithoutQuotesAreAccepted(t *testing.T) {
	quotedNumber := regexp.MustCompile(`"(\d+)"`)
	runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
		f.editResponses(func(_, body string) string { return quotedNumber.ReplaceAllString(body, "$1") })
		f.assertFiringFrom(startSlot + 1)
	})
}

func TestSyncMembersWithoutPositionsAreFetchedFromAnotherUpstream(t *testing.T) {
	positions := regexp.MustCompile(`("validator_sync_committee_indices":)\[[^]]*]`)
	runWithFixture(t, 3, nil, func(_ *testing.T, f *fixture) {
		assertWarning := f.recordWarnings()
		f.editResponses(func(_, body string) string { return positions.ReplaceAllString(body, "$1[]") })
		f.assertFiringFrom(startSlot + 1)
		assertWarning("beacon0.*validator_sync_committee_indices is empty")
	})
}

func TestProposerOfTheGenesisSlotDoesNotFire(t *testing.T) {
	configure := func(c *beacontest.Config) { c.Chain.GenesisTime = time.Now().Add(10 * time.Second) }
	runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
		firstRow := regexp.MustCompile(`"data":\[(\{[^}]*"slot":"0"[^}]*},)?`)
		f.editResponses(func(path, body string) string {
			if !strings.HasSuffix(path, "/proposer/0") {
				return body
			}
			return firstRow.ReplaceAllString(body,
				fmt.Sprintf(`"data":[{"pubkey":"%s","validator_index":"7","slot":"0"},`, beacontest.GetPublicKey(7)))
		})
		f.startScheduler()
		f.sleepUntil(0, 1800*time.Millisecond)
		if result := f.scheduler.QueryDuty(duty.Proposer, 0, 7); result.Status != duty.NotAssigned {
			t.Errorf("the proposal of slot 0 is %s, expected not_assigned", result.Status)
		}
		f.sleepUntil(4, 0)
		events := f.listDutyEvents(duty.Proposer, 0)
		if slices.ContainsFunc(events, func(d delivery) bool { return d.Status == duty.Fired }) {
			t.Errorf("the proposal of slot 0 has the outcomes %v, expected no firing", listOutcomes(events))
		}
		f.assertFired(1, 3, duty.Proposer)
	})
}

func TestUpstreamThatFailsRequestsForAnExitedValidatorServesTheOthers(t *testing.T) {
	// Validator 0 is the first candidate for a probe. The start's lookup does not show the later exit.
	for name, exitEpoch := range map[string]duty.Epoch{"exit before the start": 2, "exit after the lookup": 18} {
		for _, statusCode := range []int{http.StatusInternalServerError, http.StatusBadRequest} {
			t.Run(fmt.Sprint(name, " ", statusCode), func(t *testing.T) {
				configure := func(c *beacontest.Config) {
					c.Chain.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{0: {ExitEpoch: exitEpoch}}
				}
				runWithFixture(t, 1, configure, func(_ *testing.T, f *fixture) {
					assertWarning := f.recordWarnings()
					f.editResponses(func(_, body string) string {
						if f.getChain().GetEpoch(f.getChain().GetSlot(f.getElapsed()))+5 >= exitEpoch {
							return body
						}
						return strings.ReplaceAll(body, fmt.Sprintf(`"exit_epoch":"%d"`, exitEpoch),
							fmt.Sprintf(`"exit_epoch":"%d"`, duty.FarFutureEpoch))
					})
					f.addProxy(func(request *http.Request, body []byte) *http.Response {
						var epoch duty.Epoch
						var indices []string
						_, _ = fmt.Sscanf(request.URL.Path, "/eth/v1/validator/duties/attester/%d", &epoch)
						if epoch >= exitEpoch && json.Unmarshal(body, &indices) == nil && slices.Contains(indices, "0") {
							return newRejection(statusCode, "validator 0 is not active")
						}
						return nil
					})
					f.startScheduler()
					f.sleepUntil(21*32, 0)
					f.assertFired(startSlot+1, 21*32-1, defaultTypes...)
					if statusCode == http.StatusInternalServerError {
						assertWarning("HTTP 500.*validator 0 is not active")
					}
				})
			})
		}
	}
}

func TestStreamOpensWhicheverHeadTopicTheUpstreamLacks(t *testing.T) {
	for _, missingTopic := range []string{"head", "head_v2"} {
		for _, isAnswered := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s answered=%t", missingTopic, isAnswered), func(t *testing.T) {
				runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
					f.addProxy(func(request *http.Request, _ []byte) *http.Response {
						if !slices.Contains(request.URL.Query()["topics"], missingTopic) {
							return nil
						}
						if !isAnswered {
							<-request.Context().Done()
							return newRejection(http.StatusGatewayTimeout, "no answer")
						}
						return newRejection(http.StatusBadRequest, "unknown topic")
					})
					f.startScheduler()
					f.sleepUntil(boundarySlot+5, 0)
					// Only an event can announce each head this soon.
					for slot := boundarySlot + 5; slot < boundarySlot+10; slot++ {
						f.sleepUntil(slot+1, -10*time.Millisecond)
						if status := f.scheduler.GetStatus().Upstreams[0]; !status.StreamOpen || status.HeadSlot != slot {
							t.Fatalf("status at the end of slot %d = %+v, expected an open stream and that head", slot, status)
						}
					}
				})
			})
		}
	}
}

func TestStreamThatNeverOpensIsLogged(t *testing.T) {
	runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
		assertWarning := f.recordWarnings()
		f.addProxy(rejectRequests("/events", http.StatusForbidden))
		f.assertFiringFrom(startSlot + 1)
		assertWarning("event stream.*HTTP 403")
	})
}
