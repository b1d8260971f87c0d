package daemon

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/internal/inspect"
)

type quorumReport struct {
	inspect.Quorum
	isComplete bool
	startedAt  time.Time
}

// quorumCollector holds the last report.
type quorumCollector struct{ report atomic.Pointer[quorumReport] }

func newQuorumCollector() *quorumCollector {
	c := &quorumCollector{}
	c.report.Store(&quorumReport{startedAt: time.Now()})
	return c
}

func (c *quorumCollector) updateReports(ctx context.Context, monitor *inspect.Monitor, logger *slog.Logger) {
	lastMessages := map[string]string{}
	logChange := func(subject, message string) {
		if message != "" && lastMessages[subject] == "" {
			logger.Warn("read failed", "subject", subject, "error", message)
		} else if message == "" && lastMessages[subject] != "" {
			logger.Info("read succeeded", "subject", subject)
		}
		lastMessages[subject] = message
	}
	for {
		startedAt := time.Now()
		quorum, err := monitor.FetchMargins(ctx)
		if ctx.Err() != nil {
			return
		}
		c.report.Store(&quorumReport{quorum, err == nil, startedAt})
		for _, operator := range quorum.Operators {
			logChange(operator.URL, operator.Error)
		}
		if err != nil {
			logChange("report", err.Error())
		} else {
			logChange("report", "")
		}
		time.Sleep(monitor.GetInterval())
	}
}
