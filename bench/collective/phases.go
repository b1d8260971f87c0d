//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/plan"
)

// lastCount is the number of the slowest nodes that a phase lists.
const lastCount = 5

// completion is the time that one node or operator needed for a phase.
type completion struct {
	operator int
	duration time.Duration
}

func sortCompletions(completions []completion) (durations []time.Duration) {
	slices.SortFunc(completions, func(a, b completion) int { return cmp.Compare(a.duration, b.duration) })
	for _, completed := range completions {
		durations = append(durations, completed.duration)
	}
	return durations
}

// printFetchPhase prints a phase in which every node waits for its upstreams. roundSizes has the least number of
// concurrent requests in each of its serial round trips. getTimes selects the log lines that end it.
func (r *recordedRun) printFetchPhase(
	output io.Writer,
	name string,
	start time.Duration,
	roundSizes []int,
	getTimes func(*recordedShard) map[int][]time.Time,
) {
	var completions []completion
	for _, shard := range r.shards {
		for node, times := range getTimes(shard) {
			// The clock of an upstream can be ahead, so that it announces a reorg early.
			earliest := shard.genesisTime.Add(start - r.nodes.Scenario.Clocks.MaxError)
			if index := slices.IndexFunc(times, earliest.Before); index >= 0 {
				completions = append(completions, completion{node, times[index].Sub(shard.genesisTime) - start})
			}
		}
	}
	durations := sortCompletions(completions)
	fmt.Fprintf(output, "\n%s (%d of %d nodes)\n  measured: %s\n  limit:    %s\n",
		name, len(durations), len(r.nodes.Operators),
		formatPhase(durations), formatPhase(r.drawLimit(roundSizes)))
	end := start + getQuantile(durations, 0.9)
	r.printUsage(output, start, end)
	var requestCount, rejectedCount int64
	for _, second := range r.requests {
		if second.At+time.Second > start && second.At < start+getQuantile(durations, 1) {
			requestCount, rejectedCount = requestCount+second.RequestCount, rejectedCount+second.RejectedCount
		}
	}
	fmt.Fprintf(output, "  upstream requests until the last: %.1f per node, of which %d in all were rejected\n",
		float64(requestCount)/float64(len(r.nodes.Operators)), rejectedCount)
	for _, last := range completions[max(0, len(completions)-lastCount):] {
		fmt.Fprintf(output, "  last: %s ms, %s\n",
			formatMilliseconds(last.duration), describeOperator(&r.nodes.Operators[last.operator]))
	}
}

// drawLimit returns the times of nodes that send each request to all of their upstreams at once, take the first answer,
// and need no time for anything else. Each element is the median of its rank in many draws.
func (r *recordedRun) drawLimit(roundSizes []int) (limits []time.Duration) {
	const drawCount, normalP99 = 101, 2.326
	upstreams, random := r.nodes.Scenario.Upstreams, rand.New(rand.NewPCG(1, 1))
	sigma := math.Log(float64(max(upstreams.LatencyP99, upstreams.LatencyP50, 1))/float64(max(upstreams.LatencyP50,
		1))) / normalP99
	byRank := make([][]time.Duration, len(r.nodes.Operators))
	for range drawCount {
		durations := make([]time.Duration, len(byRank))
		for node := range durations {
			for _, requestCount := range roundSizes {
				slowest := math.Inf(-1)
				for range requestCount {
					fastest := math.Inf(1)
					for range r.nodes.Operators[node].Upstreams {
						fastest = min(fastest, random.NormFloat64())
					}
					slowest = max(slowest, fastest)
				}
				durations[node] += time.Duration(float64(upstreams.LatencyP50) * math.Exp(sigma*slowest))
			}
		}
		slices.Sort(durations)
		for rank, duration := range durations {
			byRank[rank] = append(byRank[rank], duration)
		}
	}
	for _, durations := range byRank {
		limits = append(limits, getQuantile(durations, 0.5))
	}
	return limits
}

// printUsage prints how the machines with nodes, and the others, spent their processors' time from start to end.
func (r *recordedRun) printUsage(output io.Writer, start, end time.Duration) {
	for _, role := range []string{"nodes", "clients and upstreams"} {
		var sum machineSample
		var seconds, busiest float64
		for _, shard := range r.shards {
			first, last := shard.findSample(start), shard.findSample(end)
			if hasNodes := len(shard.ReadyTimes) > 0; hasNodes != (role == "nodes") || !last.At.After(first.At) {
				continue
			}
			user, kernel, idle := last.User-first.User, last.Kernel-first.Kernel, last.Idle-first.Idle
			sum.User, sum.Kernel, sum.Idle = sum.User+user, sum.Kernel+kernel, sum.Idle+idle
			sum.IOWait, sum.Steal = sum.IOWait+last.IOWait-first.IOWait, sum.Steal+last.Steal-first.Steal
			sum.CPUStall, sum.IOStall = sum.CPUStall+last.CPUStall-first.CPUStall, sum.IOStall+last.IOStall-first.IOStall
			sum.NetworkByteCount += last.NetworkByteCount - first.NetworkByteCount
			seconds, busiest = seconds+last.At.Sub(first.At).Seconds(), max(busiest, (user+kernel)/(user+kernel+idle))
		}
		if percent := 100 / (sum.User + sum.Kernel + sum.Idle + sum.IOWait + sum.Steal); seconds > 0 {
			fmt.Fprintf(output,
				"  machines of %s: user %.1f%%, kernel %.1f%%, disk %.1f%%, stolen %.1f%%, idle %.1f%%; busiest %.0f%%; "+
					"a task waited for a processor %.0f%% of the time, and for the disk %.0f%%; %.1f MB/s each\n",
				role, sum.User*percent, sum.Kernel*percent, sum.IOWait*percent, sum.Steal*percent, sum.Idle*percent, busiest*100,
				100*sum.CPUStall/seconds, 100*sum.IOStall/seconds, sum.NetworkByteCount/seconds/1e6)
		}
	}
}

// findSample returns the sample that is nearest to instant.
func (s *recordedShard) findSample(instant time.Duration) machineSample {
	index, _ := slices.BinarySearchFunc(s.Machine, s.genesisTime.Add(instant-sampleInterval/2),
		func(sample machineSample, target time.Time) int {
			return sample.At.Compare(target)
		})
	return s.Machine[min(index, len(s.Machine)-1)]
}

func describeOperator(operator *plan.Operator) string {
	return fmt.Sprintf("%s with %d validators on machine %d", operator.Name, operator.ValidatorCount, operator.Machine)
}

func formatPhase(durations []time.Duration) string {
	return fmt.Sprintf("half %s, 90%% %s, last %s ms", formatMilliseconds(getQuantile(durations, 0.5)),
		formatMilliseconds(getQuantile(durations, 0.9)), formatMilliseconds(getQuantile(durations, 1)))
}

func formatRequests(durations []time.Duration) string {
	return fmt.Sprintf("p50 %s, p99 %s, maximum %s ms of %d", formatMilliseconds(getQuantile(durations, 0.5)),
		formatMilliseconds(getQuantile(durations, 0.99)), formatMilliseconds(getQuantile(durations, 1)), len(durations))
}

func formatMilliseconds(duration time.Duration) string {
	if duration.Abs() >= 100*time.Millisecond {
		return fmt.Sprint(duration.Milliseconds())
	}
	return fmt.Sprintf("%.2f", duration.Seconds()*1000)
}
