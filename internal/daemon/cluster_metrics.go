package daemon

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/duty"
)

// clusterCollector tells the quorum rules which clusters this node serves.
type clusterCollector struct {
	scheduler                                        *startingScheduler
	descriptor, fencedDescriptor, checksumDescriptor *prometheus.Desc
}

func newClusterCollector(scheduler *startingScheduler) clusterCollector {
	newDescriptor := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc(name, help+" Only with the parameter clusters=true.", []string{"cluster_id"}, nil)
	}
	return clusterCollector{
		scheduler,
		newDescriptor("dutyd_cluster_active_validators", "Active validators of each listed cluster."),
		newDescriptor("dutyd_cluster_fenced_validators", "Active validators of each listed cluster that a fence bars."),
		newDescriptor("dutyd_cluster_validators_checksum", "Checksum of the indices of each listed cluster's active validators that no fence bars."),
	}
}

// Describe implements prometheus.Collector.
func (c clusterCollector) Describe(descriptors chan<- *prometheus.Desc) {
	descriptors <- c.descriptor
	descriptors <- c.fencedDescriptor
	descriptors <- c.checksumDescriptor
}

// Collect implements prometheus.Collector.
func (c clusterCollector) Collect(samples chan<- prometheus.Metric) {
	current := c.scheduler.current.Load()
	if current == nil {
		return
	}
	activeCounts, fencedCounts, checksums := map[string]int{}, map[string]int{}, map[string]uint32{}
	for validator := range current.ListValidators() {
		id := strings.ToValidUTF8(validator.Cluster, "\uFFFD")
		count := activeCounts[id]
		if validator.State == duty.ValidatorActive {
			if count++; validator.Fenced {
				fencedCounts[id]++
			} else {
				checksums[id] += hashIndex(*validator.Index)
			}
		}
		activeCounts[id] = count
	}
	for id, count := range activeCounts {
		samples <- prometheus.MustNewConstMetric(c.descriptor, prometheus.GaugeValue, float64(count), id)
		samples <- prometheus.MustNewConstMetric(c.fencedDescriptor, prometheus.GaugeValue, float64(fencedCounts[id]), id)
		samples <- prometheus.MustNewConstMetric(c.checksumDescriptor, prometheus.GaugeValue, float64(checksums[id]), id)
	}
}

// hashIndex returns a value whose sum over a list does not depend on the list's order.
func hashIndex(index duty.ValidatorIndex) uint32 {
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64(nil, uint64(index)))
	return binary.LittleEndian.Uint32(digest[:])
}
