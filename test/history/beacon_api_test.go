//go:build history

package history

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	requestIndexCount = 100
	// refetchTime bounds the time after a reorg or a start in which the duties may be unresolved.
	refetchTime = 5 * time.Second
)

// beaconDuties is the response of a duty route of the Beacon API.
type beaconDuties struct {
	DependentRoot string `json:"dependent_root"`
	Data          []definition
}

// beaconAnswer is a request for the validators from FirstIndex on, and its response. StatusCode is 0 without one.
type beaconAnswer struct {
	Interval               interval
	Path                   string
	FirstIndex, StatusCode int
	Duties                 beaconDuties
}

var beaconAPIScenarios = map[string]func(o *operator){
	"reorg_then_restart": func(o *operator) {
		o.addOutage(faultSlot, nextEpochSlot-1)
		o.waitUntil(faultSlot, 2*time.Second)
		o.injectReorg()
		o.nodes[0].waitUntilDue(recoverySlot, rand.N(10*time.Millisecond))
		o.interruptNode(func() { o.nodes[0].start() })
	},
	// The new process finds orphaned duties in its store.
	"reorg_in_downtime": func(o *operator) {
		o.addOutage(recoverySlot, nextEpochSlot-1)
		o.waitUntil(recoverySlot, 2*time.Second)
		o.interruptNode(func() {
			o.injectReorg()
			time.Sleep(reorgDelay)
			o.nodes[0].start()
		})
	},
}

// recordBeaconAnswers requests duties as a validator client does, until lastSlot.
func (o *operator) recordBeaconAnswers() {
	routes := []string{"v1/validator/duties/attester", "v1/validator/duties/sync", "v2/validator/duties/proposer"}
	for slot := firstSlot; slot < lastSlot && o.t.Context().Err() == nil; slot = o.getSlot(time.Now()) {
		epoch := []int{slot, lastSlot}[rand.IntN(2)] / slotsPerEpoch
		answer := beaconAnswer{
			Path:       fmt.Sprintf("/eth/%s/%d", routes[rand.IntN(len(routes))], epoch),
			FirstIndex: rand.IntN(*validatorCount - requestIndexCount),
		}
		var body any
		if !answer.isForProposers() {
			indices := make([]string, requestIndexCount)
			for offset := range indices {
				indices[offset] = strconv.Itoa(answer.FirstIndex + offset)
			}
			body = indices
		}
		start := time.Now()
		// After an error, the status code is 0 or the duties are empty, which the checker reports.
		statusCode, content, _ := sendRequest(o.t.Context(), "http://"+o.beaconAPIAddress+answer.Path, operatorToken, body)
		answer.Interval = interval{start, time.Now()}
		answer.StatusCode = statusCode
		_ = json.Unmarshal(content, &answer.Duties)
		o.BeaconAnswers = append(o.BeaconAnswers, answer)
		time.Sleep(queryInterval)
	}
}

func (a *beaconAnswer) isForProposers() bool { return strings.Contains(a.Path, "proposer") }

// matches reports whether the answer has the dependent root and exactly the requested rows of set.
func (a *beaconAnswer) matches(set *dutySet) bool {
	var expected []definition
	for _, row := range set.Responses[a.Path].Data {
		if a.isForProposers() || row.Validator >= a.FirstIndex && row.Validator < a.FirstIndex+requestIndexCount {
			expected = append(expected, row)
		}
	}
	sortRows := func(rows []definition) []definition {
		return slices.SortedStableFunc(slices.Values(rows), func(x, y definition) int { return x.Validator - y.Validator })
	}
	return a.Duties.DependentRoot == set.Responses[a.Path].DependentRoot &&
		slices.EqualFunc(sortRows(expected), sortRows(a.Duties.Data), definition.isEqual)
}

// checkBeaconAnswers checks that each answer is that of one canonical branch, and that none returns to an earlier one.
func (c *checker) checkBeaconAnswers() {
	refetches := slices.Clone(c.Downtimes)
	for _, set := range c.DutySets[1:] {
		refetches = append(refetches, interval{set.Canonical.Start, set.Canonical.Start})
	}
	firstSetIndices := map[string]int{}
	for _, answer := range c.BeaconAnswers {
		period := answer.Interval
		name := fmt.Sprint(answer.Path, " at ", period.Start.Sub(c.getSlotStart(firstSlot)))
		if !slices.ContainsFunc(refetches, interval{period.Start.Add(-refetchTime), period.End}.overlaps) {
			c.expect(answer.StatusCode == http.StatusOK, "BeaconAPI/failed", "%s: %d", name, answer.StatusCode)
			duration := period.End.Sub(period.Start)
			c.expect(duration <= maxQueryTime, "BeaconAPI/slow", "%s: %s", name, duration)
		}
		if answer.StatusCode != http.StatusOK {
			continue
		}
		period.Start = period.Start.Add(-reorgDelay)
		offset := slices.IndexFunc(c.DutySets[firstSetIndices[answer.Path]:], func(set *dutySet) bool {
			return set.Canonical.overlaps(period) && answer.matches(set)
		})
		c.expect(offset >= 0, "BeaconAPI/wrong_answer", "%s: root %s", name, answer.Duties.DependentRoot)
		firstSetIndices[answer.Path] += max(offset, 0)
	}
}
