package core_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
)

// checkExpectation checks a script's expectation. testdata/README.md describes each.
func (h *host) checkExpectation(name string, arguments []string) {
	switch last := len(arguments) - 1; {
	case last > 0 && arguments[last-1] == "until":
		checks := h.checks
		h.checkExpectation(name, append(slices.Clone(arguments[:last-1]), "always"))
		h.advanceTo(h.parseTime(arguments[last]))
		h.checks = checks
		return
	case last >= 0 && arguments[last] == "always":
		h.checks = append(h.checks, func() { h.checkExpectation(name, arguments[:last]) })
		h.runChecks()
		return
	}
	switch name {
	case "expect":
		assertAnswer(arguments[2], h.queryDuties(arguments[0], arguments[1], ""))
	case "expect-cluster":
		assertAnswer(arguments[3], h.queryDuties(arguments[1], arguments[2], arguments[0]))
	case "expect-validator":
		validator := duty.Validator{Index: duty.ValidatorIndex(parseInt(arguments[0]))}
		result := h.snapshot.QueryDuty(h.getElapsed(), duty.Attester, h.spec.FirstSlot(duty.Epoch(parseInt(arguments[1]))),
			validator)
		assertAnswer(arguments[2], []string{fmt.Sprint(result.Status), string(result.Reason)})
	case "expect-lookup":
		assertAnswer(arguments[1], h.describeLookup(duty.ValidatorIndex(parseInt(arguments[0]))))
	case "expect-attesters":
		assertAnswer(arguments[1], []string{h.listFiredAttesters(duty.Slot(parseInt(arguments[0])))})
	case "expect-fired":
		h.assertRecords(duty.Fired, arguments[0], arguments[1:])
	case "expect-missed":
		h.assertRecords(duty.Missed, arguments[0], arguments[1:])
	case "expect-sent":
		assertCount(arguments[0], arguments[1:], h.requests)
	case "expect-in-flight":
		var requests []exchange.Request
		for _, c := range h.inFlight {
			requests = append(requests, c.Request)
		}
		assertCount(arguments[0], arguments[1:], requests)
	case "expect-indices":
		for _, request := range h.requests {
			if selector(arguments[1:]).matches(&request) {
				assertAnswer("["+arguments[0]+"]", []string{fmt.Sprint(request.Indices)})
			}
		}
	case "expect-closed-streams":
		assertAnswer(arguments[0], []string{fmt.Sprint(h.closedStreamCount)})
	case "expect-status", "expect-no-status":
		status := h.formatStatus()
		if regexp.MustCompile(strings.Join(arguments, " ")).MatchString(status) != (name == "expect-status") {
			panic("the status is\n" + status)
		}
	case "expect-new-process-generation":
		if len(h.published) == 0 || h.previousProcessGeneration == 0 ||
			h.published[0].Header.ID.Incarnation <= h.previousProcessGeneration {
			panic(fmt.Sprintf("the previous process had generation %d, and this one has published %+v",
				h.previousProcessGeneration, h.published))
		}
	case "expect-fatal":
		if !strings.Contains(fmt.Sprint(h.fatal), strings.Join(arguments, " ")) {
			panic(fmt.Sprintf("the fatal error is %v", h.fatal))
		}
		h.fatal = nil
	default:
		panic("unknown expectation " + name)
	}
}

// assertAnswer requires one of the alternatives in expected to be one of the answer's descriptions.
func assertAnswer(expected string, descriptions []string) {
	if !slices.ContainsFunc(strings.Split(expected, "|"), func(alternative string) bool {
		return slices.Contains(descriptions, alternative)
	}) {
		panic(fmt.Sprintf("actual %v, expected %s", descriptions, expected))
	}
}

// queryDuties describes the answer for the first slot of an epoch: its status, and its reason, root or committee's
// branch.
func (h *host) queryDuties(typeName, epoch, cluster string) []string {
	dutyType := mustGetValue(duty.ParseType(typeName))
	result := h.snapshot.QueryDuties(h.getElapsed(), dutyType, h.spec.FirstSlot(duty.Epoch(parseInt(epoch))), cluster)
	descriptions := []string{fmt.Sprint(result.Status), string(result.Reason)}
	for definition := range result.Definitions.Values() {
		checkRows(dutyType, result.DependentRoot, definition.ValidatorIndex)
		return append(descriptions, describeOrigin(result.DependentRoot, definition.ValidatorIndex))
	}
	return descriptions
}

// describeLookup returns a validator's state and the first byte of its public key, as in "active,5".
func (h *host) describeLookup(index duty.ValidatorIndex) []string {
	for status := range h.snapshot.Registry.ListValidators(h.spec.EpochOf(h.spec.SlotAt(h.now)), nil) {
		if *status.Index == index {
			return []string{fmt.Sprintf("%s,%d", status.State, status.PublicKey[0])}
		}
	}
	return nil
}

// listFiredAttesters returns the validators whose attestations have fired in slot, as in "1,2".
func (h *host) listFiredAttesters(slot duty.Slot) string {
	var indices []string
	for _, r := range h.published {
		if r.Header.Status == duty.Fired && r.Header.Type == duty.Attester && r.Header.Slot == slot {
			for _, index := range r.Rows.Validators {
				indices = append(indices, fmt.Sprint(index))
			}
		}
	}
	return strings.Join(indices, ",")
}

// describeOrigin returns a dependent root, or the branch of a sync committee, which has none.
func describeOrigin(root duty.Root, validator duty.ValidatorIndex) string {
	if root.IsZero() {
		return string(branchNames[validator-1])
	}
	return formatRoot(root)
}

// assertRecords compares the published records of a status and type with SLOTS=PATTERN arguments, or with "none".
func (h *host) assertRecords(status duty.Status, typeName string, arguments []string) {
	var actual, expected []string
	for _, r := range h.published {
		if r.Header.Status == status && r.Header.Type == mustGetValue(duty.ParseType(typeName)) &&
			r.Header.Kind == duty.DutyEvent {
			actual = append(actual, describeRecord(&r))
		}
	}
	for _, argument := range slices.DeleteFunc(slices.Clone(arguments), func(argument string) bool {
		return argument == "none"
	}) {
		slots, pattern, _ := strings.Cut(argument, "=")
		for first, last := parseRange(slots); first <= last; first++ {
			expected = append(expected, fmt.Sprintf("%d=%s", first, pattern))
		}
	}
	if !slices.EqualFunc(actual, expected, func(a, e string) bool { return strings.HasPrefix(a+",", e+",") }) {
		panic(fmt.Sprintf("actual %v", actual))
	}
}

func describeRecord(r *record.Record) string {
	switch header := &r.Header; {
	case header.Status == duty.Fired && header.Verified:
		return fmt.Sprintf("%d=%s,verified", header.Slot, describeOrigin(header.DependentRoot, r.Rows.Validators[0]))
	case header.Status == duty.Fired:
		return fmt.Sprintf("%d=%s,unverified", header.Slot, describeOrigin(header.DependentRoot, r.Rows.Validators[0]))
	case r.Rows == nil:
		return fmt.Sprintf("%d=%s,no-rows", header.Slot, header.Reason)
	default:
		return fmt.Sprintf("%d=%s,rows", header.Slot, header.Reason)
	}
}

// parseRange accepts N or FIRST..LAST.
func parseRange(text string) (first, last int) {
	bounds := strings.Split(text, "..")
	return parseInt(bounds[0]), parseInt(bounds[len(bounds)-1])
}

func describeRequest(r *exchange.Request) string {
	if r.Kind == exchange.FetchDuties {
		return fmt.Sprintf("%d:%s/%d", r.Upstream, r.Endpoint, r.Epoch)
	}
	return fmt.Sprintf("%d:%s/%d", r.Upstream, r.Kind, r.Epoch)
}

func assertCount(expected string, terms selector, requests []exchange.Request) {
	var descriptions []string
	for _, r := range requests {
		if terms.matches(&r) {
			descriptions = append(descriptions, describeRequest(&r))
		}
	}
	if first, last := parseRange(expected); len(descriptions) < first || len(descriptions) > last {
		panic(fmt.Sprintf("actual %d requests: %v", len(descriptions), descriptions))
	}
}

var rootPattern = regexp.MustCompile(`0x[0-9a-f]{64}`)

// formatStatus returns the status as lines, with roots as block names.
func (h *host) formatStatus() string {
	status := h.machine.GetStatus()
	text := fmt.Sprintf("ready=%t %s\n", status.Ready, strings.Join(status.NotReadyReasons, "; "))
	if spec := status.Chain; spec != nil {
		text += fmt.Sprintf("chain genesis=%d slot-duration=%s altair=%d fulu=%d gloas=%d aggregator-offset=%s\n",
			spec.GenesisValidatorsRoot[0],
			spec.SlotDuration, spec.AltairForkEpoch, spec.FuluForkEpoch, spec.GloasForkEpoch, spec.Offsets[duty.Aggregator])
	}
	for _, u := range status.Upstreams {
		text += fmt.Sprintf("%s %s head=%d root=%s error=%s\n", u.Name, u.State, u.HeadSlot, u.DependentRoot, u.LastError)
	}
	for _, warning := range status.Warnings {
		text += fmt.Sprintf("warning %s: %s\n", warning.Kind, warning.Message)
	}
	for _, set := range status.Epochs {
		text += fmt.Sprintf("set %s/%d root=%s\n", set.Type, set.Epoch, set.DependentRoot)
	}
	text += fmt.Sprintf("chain-head=%s\n", status.Head.Root)
	text += fmt.Sprintf("stored head=%d confirmed=%t\n", h.state.HeadSlot, h.state.IsSpecConfirmed)
	text += fmt.Sprintf("lagging-branches=%d\n", len(h.state.LaggingBranches))
	return rootPattern.ReplaceAllStringFunc(text, func(hex string) string {
		var root duty.Root
		mustSucceed(root.UnmarshalText([]byte(hex)))
		return strings.ReplaceAll(formatRoot(root), "\x00", "")
	})
}
