package daemon

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/duty"
)

// clusterCollector tells the quorum rules which clusters this node serves.
type clusterCollector struct {
	scheduler                    *startingScheduler
	descriptor, fencedDescriptor *prometheus.Desc
}

func newClusterCollector(scheduler *startingScheduler) clusterCollector {
	return clusterCollector{scheduler, prometheus.NewDesc("dutyd_cluster_active_validators",
		"Active validators of each listed cluster. Only with the parameter clusters=true.", []string{"cluster_id"}, nil),
		prometheus.NewDesc("dutyd_cluster_fenced_validators", "Active validators of each listed cluster that a fence bars. Only with the parameter clusters=true.", []string{"cluster_id"}, nil)}
}

// Describe implements prometheus.Collector.
func (c clusterCollector) Describe(descriptors chan<- *prometheus.Desc) {
	descriptors <- c.descriptor
	descriptors <- c.fencedDescriptor
}

// Collect implements prometheus.Collector.
func (c clusterCollector) Collect(samples chan<- prometheus.Metric) {
	current := c.scheduler.current.Load()
	if current == nil {
		return
	}
	activeCounts, fencedCounts := map[string]int{}, map[string]int{}
	for validator := range current.ListValidators() {
		id := strings.ToValidUTF8(validator.Cluster, "\uFFFD")
		count := activeCounts[id]
		if validator.State == duty.ValidatorActive {
			if count++; validator.Fenced {
				fencedCounts[id]++
			}
		}
		activeCounts[id] = count
	}
	for id, count := range activeCounts {
		samples <- prometheus.MustNewConstMetric(c.descriptor, prometheus.GaugeValue, float64(count), id)
		samples <- prometheus.MustNewConstMetric(c.fencedDescriptor, prometheus.GaugeValue, float64(fencedCounts[id]), id)
	}
}
