package telemetry

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"bifrost.internal/dutyd/duty"
)

// Each condition logs at most transitionBurst changes at once, and then one per transitionInterval.
// The end of a logged problem is always logged.
const (
	transitionBurst    = 4
	transitionInterval = time.Minute
)

// notReadyLogDelay keeps a normal start or refetch out of the log.
const notReadyLogDelay = 2 * time.Second

var warningKinds = []duty.WarningKind{
	duty.WarningSplit, duty.WarningOldHead, duty.WarningStreamClosed, duty.WarningClockSuspect,
	duty.WarningUnlistedValidators, duty.WarningReleasedValidators, duty.WarningNoSpareReplica,
}

// statusLogger logs the differences between successive statuses.
type statusLogger struct {
	logger        *slog.Logger
	conditions    map[string]*condition
	roots         map[setKey]duty.Root
	notReadySince time.Time
}

// condition is one aspect of the status. Its empty value is the initial one, which is not logged.
type condition struct {
	value, loggedValue string
	loggedLevel        slog.Level
	changeCount        int // since the last line
	limiter            *rate.Limiter
}

type setKey struct {
	dutyType duty.Type
	epoch    duty.Epoch
}

func newStatusLogger(logger *slog.Logger) statusLogger {
	return statusLogger{logger: logger, conditions: map[string]*condition{}, roots: map[setKey]duty.Root{}}
}

func (l *statusLogger) logTransitions(status *duty.NodeStatus) {
	for index := range status.Upstreams {
		l.logUpstream(&status.Upstreams[index])
	}
	var fencedUntil, disabledTypes string
	if !status.Store.FencedUntil.IsZero() {
		fencedUntil = status.Store.FencedUntil.UTC().Format(time.RFC3339)
	}
	if len(status.DisabledTypes) > 0 {
		disabledTypes = fmt.Sprintf("%v", status.DisabledTypes)
	}
	l.logProblem("firing_resumes_at", fencedUntil, slog.LevelWarn,
		"history unknown: duties that another process could have fired are fenced", "fence ended, all duties fire")
	l.logProblem("error", status.Store.Error, slog.LevelError, "store is failing", "store recovered")
	l.logProblem("problem", status.Clock.Problem, slog.LevelError, "clock problem", "clock problem ended")
	l.logProblem("types", disabledTypes, slog.LevelWarn, "duty types disabled: offset and max-drift leave no window",
		"all duty types enabled")
	l.logWarnings(status)
	l.logReadiness(status)
}

// logWarnings logs when a kind starts and ends. A new message, such as an old head's next age, is not a change.
func (l *statusLogger) logWarnings(status *duty.NodeStatus) {
	for _, kind := range warningKinds {
		if messages := listWarningMessages(status, kind); len(messages) > 0 {
			l.logChange(string(kind), "started", slog.LevelWarn, "warning started", "kind", kind, "message",
				strings.Join(messages, "; "))
		} else {
			l.logChange(string(kind), "", slog.LevelInfo, "warning ended", "kind", kind)
		}
	}
}

func listWarningMessages(status *duty.NodeStatus, kind duty.WarningKind) (messages []string) {
	for _, warning := range status.Warnings {
		if warning.Kind == kind {
			messages = append(messages, warning.Message)
		}
	}
	return messages
}

func (l *statusLogger) logReadiness(status *duty.NodeStatus) {
	switch {
	case status.Ready:
		l.notReadySince = time.Time{}
		l.logChange("readiness", "ready", slog.LevelInfo, "ready", "slot", uint64(status.Slot))
	case l.notReadySince.IsZero():
		l.notReadySince = time.Now()
	case time.Since(l.notReadySince) >= notReadyLogDelay:
		// A reason is "category: detail". A new detail, such as the next epoch's number, is not a change.
		var categories []string
		for _, reason := range status.NotReadyReasons {
			category, _, _ := strings.Cut(reason, ":")
			categories = append(categories, category)
		}
		l.logChange("readiness", fmt.Sprint(slices.Compact(categories)), slog.LevelWarn, "not ready", "reasons",
			strings.Join(status.NotReadyReasons, "; "))
	}
}

func (l *statusLogger) logUpstream(upstream *duty.UpstreamStatus) {
	level, attributes := slog.LevelWarn, []any{"upstream", upstream.Name, "state", upstream.State}
	switch {
	case upstream.State == duty.UpstreamVoting:
		level = slog.LevelInfo
	case upstream.LastError != "":
		attributes = append(attributes, "last_error", upstream.LastError)
	case upstream.State == duty.UpstreamConnecting:
		return
	}
	l.logChange("upstream "+upstream.Name, string(upstream.State), level, "upstream state changed", attributes...)
}

// logProblem logs startMessage when value becomes non-empty or changes, and endMessage when it becomes empty.
func (l *statusLogger) logProblem(attributeKey, value string, level slog.Level, startMessage, endMessage string) {
	if value == "" {
		l.logChange(startMessage, value, slog.LevelInfo, endMessage)
	} else {
		l.logChange(startMessage, value, level, startMessage, attributeKey, value)
	}
}

// logChange logs message if value differs from the condition's last logged value and its rate limit allows.
func (l *statusLogger) logChange(name, value string, level slog.Level, message string, attributes ...any) {
	c := l.conditions[name]
	if c == nil {
		c = &condition{limiter: rate.NewLimiter(rate.Every(transitionInterval), transitionBurst)}
		l.conditions[name] = c
	}
	if value != c.value {
		c.value = value
		c.changeCount++
	}
	if value == c.loggedValue {
		return
	}
	if isRecovery := level == slog.LevelInfo && c.loggedLevel > level; !isRecovery {
		if !c.limiter.Allow() {
			return
		}
	}
	if c.changeCount > 1 {
		attributes = append(attributes, "suppressed_changes", c.changeCount-1)
	}
	c.loggedValue, c.loggedLevel, c.changeCount = value, level, 0
	l.logger.Log(context.Background(), level, message, attributes...)
}

// observeRootChanges logs each resolved duty set whose dependent root changed, and returns the types of those sets.
func (l *statusLogger) observeRootChanges(status *duty.NodeStatus) (changedTypes []duty.Type) {
	maps.DeleteFunc(l.roots, func(key setKey, _ duty.Root) bool { return key.epoch < status.Epoch })
	for _, set := range status.Epochs {
		// A node without validators resolves its sets without a root.
		if !set.Resolved || set.DependentRoot.IsZero() {
			continue
		}
		key := setKey{set.Type, set.Epoch}
		if previous, known := l.roots[key]; known && previous != set.DependentRoot {
			changedTypes = append(changedTypes, set.Type)
			l.logChange("root "+set.Type.String(), fmt.Sprint(set.Epoch, set.DependentRoot), slog.LevelInfo,
				"reorg changed duties",
				"type", set.Type, "epoch", uint64(set.Epoch), "previous_root", previous, "dependent_root", set.DependentRoot)
		}
		l.roots[key] = set.DependentRoot
	}
	return changedTypes
}
