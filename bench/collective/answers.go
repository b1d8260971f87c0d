//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
)

// answerTotals compares the answers to queries with the chain.
type answerTotals struct {
	resolvedCount, wrongCount, staleCount int
	// lastStaleAt is when the last query was sent whose answer has an orphaned root.
	lastStaleAt      time.Duration
	unresolvedCounts map[duty.Slot]int
}

// checkAnswer adds a query that has an answer to r.answers.
func (r *recordedRun) checkAnswer(query *history.Query) {
	totals := &r.answers
	if query.Status == duty.Unresolved {
		totals.unresolvedCounts[r.chain.GetSlot(query.SentAt)]++
		return
	}
	totals.resolvedCount++
	epoch := r.chain.GetEpoch(query.Slot)
	canonicalRoot := r.chain.GetCanonicalRoot(query.Type, epoch, query.SentAt)
	root := cmp.Or(query.DependentRoot, canonicalRoot)
	if root != canonicalRoot && root != r.chain.GetCanonicalRoot(query.Type, epoch, query.ReceivedAt) {
		totals.staleCount++
		totals.lastStaleAt = max(totals.lastStaleAt, query.SentAt)
	}
	if status, digest := r.computeAnswer(query, root); query.Status != status || query.Digest != digest {
		totals.wrongCount++
	}
}

// computeAnswer returns the right answer under root.
func (r *recordedRun) computeAnswer(query *history.Query, root duty.Root) (duty.Status, history.Digest) {
	status, digest, epoch := duty.NotAssigned, history.Digest(0), r.chain.GetEpoch(query.Slot)
	if !r.chain.IsEnabled(query.Type, epoch) {
		return status, digest
	}
	clusters := []int{r.servers.GetClusterIndex(query.Validator)}
	if query.IsSlotQuery {
		clusters = r.servers.Operators[query.Operator].Clusters
	}
	duties := r.chain.GetDuties(query.Type, epoch, root)
	for _, index := range clusters {
		cluster := &r.servers.Clusters[index]
		first, count := query.Validator, 1
		if query.IsSlotQuery || query.IsClusterQuery {
			first, count = cluster.FirstValidator, cluster.ValidatorCount
		}
		for offset := range duty.ValidatorIndex(count) {
			if slices.Contains(cluster.Operators[:], query.Operator) && duties.IsAssigned(query.Slot, first+offset) {
				status = duty.Assigned
				digest += history.ComputeDigest(duties.GetDefinition(query.Slot, first+offset))
			}
		}
	}
	return status, digest
}

func (r *recordedRun) printAnswers(output io.Writer) {
	totals := &r.answers
	fmt.Fprintf(output, "  %d resolved: %d wrong, %d under an orphaned root\n",
		totals.resolvedCount, totals.wrongCount, totals.staleCount)
	if slot := r.chain.GetSlot(totals.lastStaleAt); totals.staleCount > 0 {
		fmt.Fprintf(output, "  the last of those was sent %s ms into slot %d\n",
			formatMilliseconds(totals.lastStaleAt-r.chain.GetSlotStart(slot)), slot)
	}
	for _, slot := range slices.Sorted(maps.Keys(totals.unresolvedCounts)) {
		fmt.Fprintf(output, "  slot %d: %d unresolved\n", slot, totals.unresolvedCounts[slot])
	}
}

func (t *answerTotals) getError() error {
	if t.wrongCount > 0 {
		return fmt.Errorf("%d answers were wrong under their own root, expected 0", t.wrongCount)
	}
	return nil
}
