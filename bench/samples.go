//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"sync"
	"text/tabwriter"
	"time"

	"bifrost.internal/dutyd/internal/fatal"
)

// sampleSet holds named series of measurements. Values can be added concurrently.
type sampleSet struct {
	mutex  sync.Mutex
	series map[string][]float64
}

func (s *sampleSet) addValues(name string, values ...float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.series == nil {
		s.series = map[string][]float64{}
	}
	if len(values) > 0 {
		s.series[name] = append(s.series[name], values...)
	}
}

func (s *sampleSet) addSeries(prefix string, series map[string][]float64) {
	for name, values := range series {
		s.addValues(prefix+name, values...)
	}
}

// printSamples hands a child process's samples to collectSamples.
func (s *sampleSet) printSamples() { fatal.ExitOnError(json.NewEncoder(os.Stdout).Encode(s.series)) }

func (s *sampleSet) addDuration(name string, duration time.Duration) {
	s.addValues(name+"_ms", duration.Seconds()*1000)
}

func (s *sampleSet) getSorted(name string) []float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(slices.Values(s.series[name]))
}

// addRatio adds the quotient of a percentile of two series, if both exist.
func (s *sampleSet) addRatio(name, dividend, divisor string, percent int) {
	if dividends, divisors := s.getSorted(dividend), s.getSorted(divisor); len(dividends) > 0 && len(divisors) > 0 {
		s.addValues(name, getPercentile(dividends, percent)/getPercentile(divisors, percent))
	}
}

// addCountAbove adds the number of values in the series source that exceed limit.
func (s *sampleSet) addCountAbove(name, source string, limit float64) {
	s.addValues(name,
		float64(len(slices.DeleteFunc(s.getSorted(source), func(value float64) bool { return value <= limit }))))
}

func (s *sampleSet) printTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "case\tmetric\tcount\tp50\tp90\tp99\tmax")
	for _, name := range slices.Sorted(maps.Keys(s.series)) {
		values := s.series[name]
		slices.Sort(values)
		fmt.Fprintf(table, "%s\t%d", name, len(values))
		for _, percent := range []int{50, 90, 99, 100} {
			fmt.Fprint(table, "\t", formatValue(getPercentile(values, percent)))
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

// getPercentile uses the nearest rank, so the 99th percentile of fewer than 100 values is their maximum.
func getPercentile(sorted []float64, percent int) float64 {
	return sorted[(len(sorted)*percent+99)/100-1]
}

func formatValue(value float64) string {
	if math.Abs(value) >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
