package daemon

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/inspect"
)

const metricsBufferBytes = 64 << 10

// gaugeWriter writes Prometheus's text format. The client library allocates and sorts an object for each series, which
// takes 0.6 s for 100,000 clusters. See journal/peak-load.md.
type gaugeWriter struct {
	*bufio.Writer
	escaper *strings.Replacer
	// name is that of the gauge in progress.
	name string
}

func (w *gaugeWriter) startGauge(name, help string) {
	w.name = "dutyd_quorum_" + name
	fmt.Fprintf(w, "# HELP %s %s\n# TYPE %[1]s gauge\n", w.name, help)
}

// writeSample requires labelValue to be valid UTF-8, as text from JSON is. Flush returns any error.
func (w *gaugeWriter) writeSample(labelName, labelValue string, value int) {
	line := append(append(append(w.AvailableBuffer(), w.name...), '{'), labelName...)
	line = append(append(append(line, `="`...), w.escaper.Replace(labelValue)...), `"} `...)
	_, _ = w.Write(append(strconv.AppendInt(line, int64(value), 10), '\n'))
}

// writeMetrics gives a token with clusters only their series, and the two that say whether those are current.
func (r *quorumReport) writeMetrics(output io.Writer, grant *access.Grant) error {
	w := &gaugeWriter{
		Writer:  bufio.NewWriterSize(output, metricsBufferBytes),
		escaper: strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`),
	}
	w.startGauge("complete", "0 if the report can lack a cluster or its margin. The log says why.")
	fmt.Fprintln(w, w.name, convertBoolToGauge(r.isComplete))
	w.startGauge("report_age_seconds", "Time since the requests of the report began.")
	fmt.Fprintln(w, w.name, time.Since(r.startedAt).Seconds())
	if !grant.IsScoped() {
		w.startGauge("operator_up", "1 if the operator has sent its status.")
		for _, operator := range r.Operators {
			w.writeSample("url", operator.URL, int(convertBoolToGauge(operator.Up)))
		}
	}
	writeClusters := func(getValue func(*inspect.Cluster) (value int, isPresent bool)) {
		for index := range r.Clusters {
			cluster := &r.Clusters[index]
			if value, isPresent := getValue(cluster); isPresent && grant.HasCluster(cluster.ID) {
				w.writeSample("cluster_id", cluster.ID, value)
			}
		}
	}
	w.startGauge("margin", "Operators that the cluster can still lose. Absent if it is idle or its margin is unknown.")
	writeClusters(func(c *inspect.Cluster) (int, bool) { return c.Margin, hasMargin(c) })
	w.startGauge("dissenting_operators", "Operators of the cluster that are not on its most common chain and root.")
	writeClusters(func(c *inspect.Cluster) (int, bool) { return len(c.Dissenting), hasMargin(c) })
	w.startGauge("operators_without_signer",
		"Operators of the cluster at which no signer receives some of its duties. Absent if there is none.")
	writeClusters(func(c *inspect.Cluster) (int, bool) { return len(c.WithoutSigner), len(c.WithoutSigner) > 0 })
	return w.Flush()
}

func hasMargin(cluster *inspect.Cluster) bool {
	return cluster.State != inspect.ClusterIdle && cluster.State != inspect.ClusterUnknown
}
