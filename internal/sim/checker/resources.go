package checker

import (
	"cmp"
	"time"

	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
)

const (
	bytesPerMiB   = 1 << 20
	trendBinCount = 120
	trendCount    = 4
)

// resourceUsage accumulates the samples of one operator.
type resourceUsage struct {
	previous history.Resources
	// cpuTime was used in sampledTime, which excludes the warmup.
	cpuTime, sampledTime        time.Duration
	peakRSSBytes, peakDiskBytes int64
	lastValues                  [trendCount]float64
	nextBin                     int
}

type mean struct{ sum, count float64 }

// trendBins holds the mean of each resource in each part of the run.
type trendBins [trendCount][trendBinCount]mean

func (c *checker) addResourceSample(sample *history.Resources) {
	run := interval{c.scenario.GetStartTime(), c.scenario.GetEndTime()}
	usage := &c.operators[sample.Operator].usage
	usage.peakRSSBytes = max(usage.peakRSSBytes, sample.RSSBytes, sample.PeakRSSBytes)
	usage.peakDiskBytes = max(usage.peakDiskBytes, sample.DiskBytes)
	if sample.At < run.start {
		return
	}
	// A CPU time that decreases belongs to a new process.
	if previous := usage.previous; previous.At >= run.start && sample.CPUTime >= previous.CPUTime {
		usage.cpuTime += sample.CPUTime - previous.CPUTime
		usage.sampledTime += sample.At - previous.At
	}
	usage.previous = *sample
	// A sample stands for every bin since the operator's previous one. Otherwise the operators' staggered sampling
	// times would give each bin a different mix of large and small operators.
	lastBin := int(min((sample.At-run.start)/(run.getLength()/trendBinCount), trendBinCount-1))
	for index, value := range [trendCount]float64{
		float64(sample.RSSBytes) / bytesPerMiB, float64(sample.DiskBytes) / bytesPerMiB, float64(sample.GoroutineCount), float64(sample.FileDescriptorCount),
	} {
		if value > 0 {
			usage.lastValues[index] = value
		}
	}
	c.fillTrendBins(usage, lastBin+1)
}

func (c *checker) fillTrendBins(usage *resourceUsage, endBin int) {
	for ; usage.nextBin < endBin; usage.nextBin++ {
		for index, value := range usage.lastValues {
			if bin := &c.trends[index][usage.nextBin]; value > 0 {
				*bin = mean{bin.sum + value, bin.count + 1}
			}
		}
	}
}

func (c *checker) summarizeResources() {
	resources := &c.report.Resources
	var cpuSeconds, peakRSS histogram
	var totalCPUSeconds, totalRSSMiB, validatorCount float64
	order := sortOperators(c.plan.Operators, func(a, b *plan.Operator) int { return cmp.Compare(b.ValidatorCount, a.ValidatorCount) })
	for rank, index := range order {
		usage, operator := &c.operators[index].usage, &c.plan.Operators[index]
		if c.fillTrendBins(usage, trendBinCount); usage.sampledTime == 0 {
			continue
		}
		epochCPUSeconds := float64(usage.cpuTime) / float64(usage.sampledTime) * c.getEpochStart(1).Seconds()
		rssMiB := computeRatio(float64(usage.peakRSSBytes), bytesPerMiB)
		cpuSeconds.addValue(epochCPUSeconds)
		peakRSS.addValue(rssMiB)
		totalCPUSeconds, totalRSSMiB, validatorCount = totalCPUSeconds+epochCPUSeconds, totalRSSMiB+rssMiB, validatorCount+float64(operator.ValidatorCount)
		// Ranks 1, 2, 4, 8, ... and the last sample a Zipf distribution evenly.
		if rank&(rank+1) == 0 || rank == len(order)-1 {
			resources.Operators = append(resources.Operators, report.OperatorResources{
				Name: operator.Name, ValidatorCount: operator.ValidatorCount, CPUSecondsPerEpoch: roundValue(epochCPUSeconds),
				PeakRSSMiB: rssMiB, PeakDiskMiB: computeRatio(float64(usage.peakDiskBytes), bytesPerMiB),
			})
		}
	}
	resources.OperatorCPUSecondsPerEpoch, resources.OperatorPeakRSSMiB = cpuSeconds.getDistribution(), peakRSS.getDistribution()
	resources.ValidatorCPUMicrosecondsPerEpoch = computeRatio(totalCPUSeconds*1e6, validatorCount)
	resources.ValidatorPeakRSSKiB = computeRatio(totalRSSMiB*1024, validatorCount)
	for index, name := range [trendCount]string{"rss_mib", "disk_mib", "goroutine_count", "file_descriptor_count"} {
		if trend := c.summarizeTrend(name, &c.trends[index]); len(trend.Series) > 0 {
			resources.Trends = append(resources.Trends, trend)
		}
	}
}

func (c *checker) summarizeTrend(name string, bins *[trendBinCount]mean) report.Trend {
	trend := report.Trend{Name: name}
	var quarters [len(trend.QuarterMeans)]mean
	for index, bin := range bins {
		if bin.count > 0 {
			seconds := (float64(index) + 0.5) / trendBinCount * c.getRunSeconds(c.scenario.GetEndTime())
			trend.Series = append(trend.Series, report.Point{X: seconds, Y: bin.sum / bin.count})
			quarter := &quarters[index*len(quarters)/trendBinCount]
			*quarter = mean{quarter.sum + bin.sum, quarter.count + bin.count}
		}
	}
	for index, quarter := range quarters {
		trend.QuarterMeans[index] = computeRatio(quarter.sum, quarter.count)
	}
	trend.GrowthPercent = computeRatio(100*(trend.QuarterMeans[3]-trend.QuarterMeans[2]), trend.QuarterMeans[2])
	return trend
}
