package core_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
)

var seedCount = flag.Uint64("seeds", 4,
	"number of seeds with which each script runs, so that no expectation depends on one draw of jitter")

// script is a section of a file in testdata. testdata/README.md describes the format.
type script struct {
	name string
	// cases holds the variables of each run.
	cases [][]string
	lines []scriptLine
}

type scriptLine struct{ position, text string }

func TestScripts(t *testing.T) {
	for _, path := range mustGetValue(filepath.Glob("testdata/*.txt")) {
		for _, s := range readScripts(path) {
			t.Run(strings.TrimSuffix(filepath.Base(path), ".txt")+"/"+s.name, func(t *testing.T) {
				t.Parallel()
				for _, variables := range s.cases {
					for seed := range *seedCount {
						if !runScript(t, s, variables, seed) {
							break
						}
					}
				}
			})
		}
	}
}

func readScripts(path string) (scripts []*script) {
	for index, text := range strings.Split(string(mustGetValue(os.ReadFile(path))), "\n") {
		text, _, _ = strings.Cut(text, "#")
		switch fields := strings.Fields(text); {
		case len(fields) == 0:
		case fields[0] == "==":
			scripts = append(scripts, &script{name: fields[1], cases: [][]string{nil}})
		case fields[0] == "case":
			s := scripts[len(scripts)-1]
			s.cases = append(slices.DeleteFunc(s.cases, func(variables []string) bool { return variables == nil }),
				strings.Split(text[len("case"):], ";"))
		default:
			s := scripts[len(scripts)-1]
			s.lines = append(s.lines, scriptLine{fmt.Sprintf("%s:%d", path, index+1), text})
		}
	}
	return scripts
}

// runScript reports whether the script has passed. Commands fail by panicking, as the machine would.
func runScript(t *testing.T, s *script, variables []string, seed uint64) (hasPassed bool) {
	h, line := &host{seed: seed}, scriptLine{}
	defer func() {
		if failure := recover(); failure != nil {
			t.Errorf("%s: %s\ncase %q, seed %d, at %s: %v", line.position, line.text, variables, seed, h.formatTime(), failure)
			if testing.Verbose() {
				t.Log(strings.Join(h.trace, "\n"))
			}
		}
	}()
	for _, line = range s.lines {
		fields := strings.Fields(os.Expand(line.text, func(name string) string {
			return strings.TrimSpace(variables[parseInt(name)-1])
		}))
		if len(fields) == 0 {
			continue
		}
		if h.addTrace("> %s", strings.Join(fields, " ")); h.fatal != nil && fields[0] != "expect-fatal" {
			panic(h.fatal)
		}
		if strings.HasPrefix(fields[0], "expect") {
			h.checkExpectation(fields[0], fields[1:])
		} else {
			h.runCommand(fields[0], fields[1:])
		}
	}
	mustSucceed(h.fatal)
	return true
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

func mustGetValue[T any](value T, err error) T {
	mustSucceed(err)
	return value
}

func parseInt(text string) int { return mustGetValue(strconv.Atoi(text)) }

func parseDuration(text string) time.Duration { return mustGetValue(time.ParseDuration(text)) }

// parseTime accepts SLOT+OFFSET, or a duration from now.
func (h *host) parseTime(text string) time.Time {
	if slot, offset, hasSlot := strings.Cut(text, "+"); hasSlot {
		return h.spec.SlotStart(duty.Slot(parseInt(slot))).Add(parseDuration(offset))
	}
	return h.now.Add(parseDuration(text))
}

func (h *host) formatTime() string {
	if h.now.IsZero() {
		return "the start"
	}
	slot := h.spec.SlotAt(h.now)
	return fmt.Sprintf("%d+%s", slot, h.now.Sub(h.spec.SlotStart(slot)).Round(time.Millisecond))
}

func (h *host) addTrace(format string, arguments ...any) {
	if testing.Verbose() {
		h.trace = append(h.trace, h.formatTime()+" "+fmt.Sprintf(format, arguments...))
	}
}

func parseIntList(text string) (values []int) {
	for part := range strings.SplitSeq(text, ",") {
		values = append(values, parseInt(part))
	}
	return values
}

// parseValidators accepts INDICES:CLUSTER arguments.
func parseValidators(arguments []string) (validators []duty.Validator) {
	for _, argument := range arguments {
		indices, cluster, _ := strings.Cut(argument, ":")
		for _, index := range parseIntList(indices) {
			validators = append(validators, duty.Validator{Index: duty.ValidatorIndex(index), Cluster: cluster})
		}
	}
	return validators
}

// selector holds terms of the form [!][NODES:]KIND[/EPOCH]. The last term that matches a request decides.
type selector []string

var termPattern = regexp.MustCompile(
	`^(!?)(?:([\d,]+):)?(all|genesis|spec|head|header_by_root|block_root|block|execution_status|state_lookup|probe|validators|finality|duties|proposer|attester|sync|ptc)(?:/(\d+))?$`,
)

func (s selector) matches(request *exchange.Request) (isSelected bool) {
	for _, term := range s {
		parts := termPattern.FindStringSubmatch(term)
		if parts == nil {
			panic("invalid selector " + term)
		}
		nodes, kind, epoch := parts[2], parts[3], parts[4]
		isKind := kind == "all" || kind == request.Kind.String() ||
			(request.Kind == exchange.FetchDuties && kind == request.Endpoint.String())
		if isKind && (nodes == "" || slices.Contains(parseIntList(nodes), request.Upstream)) &&
			(epoch == "" || duty.Epoch(parseInt(epoch)) == request.Epoch) {
			isSelected = parts[1] == ""
		}
	}
	return isSelected
}
