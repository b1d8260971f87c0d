package daemon

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// newMetricsRegistry returns a registry with the metrics of the process. The scheduler adds its own.
func newMetricsRegistry(version string, logs *logWriter, reloader *reloader) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "dutyd_build_info", Help: "Always 1. The label holds the daemon's version.",
			ConstLabels: prometheus.Labels{"version": version},
		}, func() float64 { return 1 }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "dutyd_log_lines_dropped_total", Help: "Log lines dropped because the daemon's stderr was blocked or closed.",
		}, func() float64 { return float64(logs.droppedCount.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "dutyd_reload_failed",
			Help: "1 from a failed reload, or poll of the tokens and certificates, until a successful one.",
		}, func() float64 {
			return convertBoolToGauge(reloader.hasFailed.Load() || reloader.accessPoller.hasFailed.Load())
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "dutyd_validator_poll_failed",
			Help: "1 while the polled validator list is unreadable, empty or partial, so that the previous one is in use.",
		}, func() float64 { return convertBoolToGauge(reloader.listPoller.hasFailed.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "dutyd_tls_certificate_expiry_timestamp_seconds",
			Help: "Unix time at which the listeners' certificate expires, or 0 without TLS.",
		}, reloader.credentials.getExpirySeconds),
	)
	return registry
}

// newMetricsHandler does not compress, because a gzip writer allocates about 1 MiB.
func newMetricsHandler(registry *prometheus.Registry) http.Handler {
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
}

func convertBoolToGauge(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
