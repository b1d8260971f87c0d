package checker

import (
	"cmp"
	"time"

	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/report"
)

const (
	bytesPerMiB   = 1 << 20
	trendBinCount = 120
)

type mean struct{ sum, count float64 }

func (m *mean) addValue(value float64) { m.sum, m.count = m.sum+value, m.count+1 }

// summarizeResources reports what the operators consumed. CPU time excludes the warmup.
func (c *checker) summarizeResources() {
	var cpuSeconds, peakRSS histogram
	var totalCPUSeconds, totalRSSBytes, validatorCount float64
	for index, operator := range c.operators {
		var cpuTime, sampledTime time.Duration
		var peakRSSBytes int64
		previous := history.Resources{At: -infinity}
		for _, sample := range operator.samples {
			// A CPU time that decreases belongs to a new process.
			if previous.At >= c.scenario.GetStartTime() && sample.CPUTime >= previous.CPUTime {
				cpuTime, sampledTime = cpuTime+sample.CPUTime-previous.CPUTime, sampledTime+sample.At-previous.At
			}
			previous, peakRSSBytes = sample, max(peakRSSBytes, sample.RSSBytes, sample.PeakRSSBytes)
		}
		if sampledTime > 0 {
			epochCPUSeconds := float64(cpuTime) / float64(sampledTime) * c.getEpochStart(1).Seconds()
			cpuSeconds.addValue(epochCPUSeconds)
			peakRSS.addValue(float64(peakRSSBytes) / bytesPerMiB)
			totalCPUSeconds, totalRSSBytes = totalCPUSeconds+epochCPUSeconds, totalRSSBytes+float64(peakRSSBytes)
			validatorCount += float64(c.plan.Operators[index].ValidatorCount)
		}
	}
	c.report.Resources = report.Resources{
		OperatorCPUSecondsPerEpoch: cpuSeconds.getDistribution(), OperatorPeakRSSMiB: peakRSS.getDistribution(),
		ValidatorCPUMicrosecondsPerEpoch: computeRatio(totalCPUSeconds*1e6, validatorCount),
		ValidatorPeakRSSKiB:              computeRatio(totalRSSBytes/1024, validatorCount),
	}
	c.addTrend("rss_mib", func(sample history.Resources) float64 { return float64(sample.RSSBytes) / bytesPerMiB })
	c.addTrend("disk_mib", func(sample history.Resources) float64 { return float64(sample.DiskBytes) / bytesPerMiB })
	c.addTrend("goroutine_count", func(sample history.Resources) float64 { return float64(sample.GoroutineCount) })
	c.addTrend("file_descriptor_count", func(sample history.Resources) float64 {
		return float64(sample.FileDescriptorCount)
	})
}

// addTrend reports the mean of a resource in each part of the run. Each operator contributes its next sample to every
// part. Otherwise the staggered sampling times would give each part a different mix of large and small operators.
func (c *checker) addTrend(name string, getValue func(history.Resources) float64) {
	trend, start := report.Trend{Name: name}, c.scenario.GetStartTime()
	binWidth := (c.scenario.GetEndTime() - start) / trendBinCount
	var bins [trendBinCount]mean
	var quarters [len(trend.QuarterMeans)]mean
	for _, operator := range c.operators {
		for bin, value, samples := 0, 0.0, operator.samples; bin < trendBinCount && len(samples) > 0; bin++ {
			for len(samples) > 1 && samples[0].At < start+time.Duration(bin)*binWidth {
				samples = samples[1:]
			}
			if value = cmp.Or(getValue(samples[0]), value); value > 0 {
				bins[bin].addValue(value)
			}
		}
	}
	for index, bin := range bins {
		if bin.count > 0 {
			trend.Series = append(trend.Series,
				report.Point{X: (float64(index) + 0.5) * binWidth.Seconds(), Y: bin.sum / bin.count})
			quarters[index*len(quarters)/trendBinCount].addValue(bin.sum / bin.count)
		}
	}
	for index, quarter := range quarters {
		trend.QuarterMeans[index] = computeRatio(quarter.sum, quarter.count)
	}
	trend.GrowthPercent = computeRatio(100*(trend.QuarterMeans[3]-trend.QuarterMeans[2]), trend.QuarterMeans[2])
	if len(trend.Series) > 0 {
		c.report.Resources.Trends = append(c.report.Resources.Trends, trend)
	}
}

func (c *checker) summarizeRequests() {
	summary, requests := &c.report.UpstreamRequests, mean{}
	for second := c.scenario.GetLaunchTime().Truncate(time.Second); second < c.scenario.GetEndTime() &&
		len(c.requests) > 0; second += time.Second {
		summary.Series = append(summary.Series, report.Point{X: c.getRunSeconds(second), Y: float64(c.requests[second])})
		if second+time.Second > c.scenario.GetStartTime() {
			requests.addValue(float64(c.requests[second]))
			summary.BusiestSecond = max(summary.BusiestSecond, c.requests[second])
		}
	}
	summary.MeanPerSecond = computeRatio(requests.sum, requests.count)
	summary.BusiestToMeanRatio = computeRatio(float64(summary.BusiestSecond), summary.MeanPerSecond)
}
