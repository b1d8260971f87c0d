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
			Name: "dutyd_build_info", Help: "Always 1. The label holds the daemon's version.", ConstLabels: prometheus.Labels{"version": version},
		}, func() float64 { return 1 }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "dutyd_log_lines_dropped_total", Help: "Log lines dropped because the daemon's stderr was blocked or closed.",
		}, func() float64 { return float64(logs.droppedCount.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "dutyd_reload_failed", Help: "1 from a failed reload until a successful one.",
		}, func() float64 {
			if reloader.hasFailed.Load() {
				return 1
			}
			return 0
		}),
	)
	return registry
}

// newMetricsHandler adds the series of clusters only on request, because a node can serve 10,000 of them. It does not
// compress, because a gzip writer allocates about 1 MiB.
func newMetricsHandler(registry *prometheus.Registry, clusters prometheus.Collector) http.Handler {
	clusterRegistry, options := prometheus.NewRegistry(), promhttp.HandlerOpts{DisableCompression: true}
	clusterRegistry.MustRegister(clusters)
	withoutClusters, withClusters := promhttp.HandlerFor(registry, options), promhttp.HandlerFor(prometheus.Gatherers{registry, clusterRegistry}, options)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("clusters") == "true" {
			withClusters.ServeHTTP(writer, request)
		} else {
			withoutClusters.ServeHTTP(writer, request)
		}
	})
}
