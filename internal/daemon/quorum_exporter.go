package daemon

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/internal/inspect"
)

type quorumReport struct {
	inspect.Quorum
	isComplete bool
	startedAt  time.Time
}

// quorumCollector exports the last report.
type quorumCollector struct {
	report                            atomic.Pointer[quorumReport]
	margin, dissenting, withoutSigner *prometheus.Desc
	operatorUp, complete, age         *prometheus.Desc
}

func newQuorumCollector() *quorumCollector {
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc("dutyd_quorum_"+name, help, labels, nil)
	}
	c := &quorumCollector{
		margin: describe("margin",
			"Operators that the cluster can still lose. Absent if it is idle or its margin is unknown.", "cluster_id"),
		dissenting: describe("dissenting_operators",
			"Operators of the cluster that are not on its most common chain and root.", "cluster_id"),
		withoutSigner: describe("operators_without_signer",
			"Operators of the cluster at which no signer receives some of its duties. Absent if there is none.", "cluster_id"),
		operatorUp: describe("operator_up", "1 if the operator has sent its status.", "url"),
		complete:   describe("complete", "0 if the report can lack a cluster or its margin. The log says why."),
		age:        describe("report_age_seconds", "Time since the requests of the report began."),
	}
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

// Describe implements prometheus.Collector.
func (c *quorumCollector) Describe(descriptors chan<- *prometheus.Desc) {
	for _, descriptor := range []*prometheus.Desc{c.margin, c.dissenting, c.withoutSigner, c.operatorUp, c.complete, c.age} {
		descriptors <- descriptor
	}
}

// Collect implements prometheus.Collector. Cluster IDs are valid UTF-8, because they were decoded from JSON.
func (c *quorumCollector) Collect(samples chan<- prometheus.Metric) {
	emit := func(descriptor *prometheus.Desc, value float64, labels ...string) {
		sample, err := prometheus.NewConstMetric(descriptor, prometheus.GaugeValue, value, labels...)
		if err != nil {
			sample = prometheus.NewInvalidMetric(descriptor, err)
		}
		samples <- sample
	}
	report := c.report.Load()
	emit(c.complete, convertBoolToGauge(report.isComplete))
	emit(c.age, time.Since(report.startedAt).Seconds())
	for _, operator := range report.Operators {
		emit(c.operatorUp, convertBoolToGauge(operator.Up), operator.URL)
	}
	for _, cluster := range report.Clusters {
		if cluster.State != inspect.ClusterIdle && cluster.State != inspect.ClusterUnknown {
			emit(c.margin, float64(cluster.Margin), cluster.ID)
			emit(c.dissenting, float64(len(cluster.Dissenting)), cluster.ID)
		}
		if len(cluster.WithoutSigner) > 0 {
			emit(c.withoutSigner, float64(len(cluster.WithoutSigner)), cluster.ID)
		}
	}
}
