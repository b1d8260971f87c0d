package display

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"bifrost.internal/dutyd/duty"
)

// maxSubscriberRows bounds the subscriber table, which lists the slowest first.
const maxSubscriberRows = 10

// FormatStatus returns a summary, followed by tables of upstreams, time sources, duty sets and subscribers.
func FormatStatus(status duty.NodeStatus) string {
	return formatTables(listSummaryRows(&status), listReplicaRows(status.Replicas, len(status.Clusters) == 0),
		listUpstreamRows(status.Upstreams), listTimeSourceRows(status.Clock.Sources),
		listEpochRows(status.Epochs, len(status.Clusters) == 0), listSubscriberRows(status.Subscribers))
}

func listSummaryRows(status *duty.NodeStatus) [][]string {
	readiness, slot := "yes", "unknown until an upstream answers"
	if !status.Ready {
		readiness = "no: " + strings.Join(status.NotReadyReasons, "; ")
	}
	if status.Chain != nil {
		slot = fmt.Sprintf("%d (epoch %d)", status.Slot, status.Epoch)
	}
	counts := status.Validators
	rows := [][]string{
		{"Ready", readiness},
		{"Slot", slot},
		{"Clock", describeClock(&status.Clock)},
		{
			"Validators", fmt.Sprintf("%d: %d active, %d pending, %d exited, %d unknown",
				counts.Total, counts.Active, counts.Pending, counts.Exited, counts.Unknown),
		},
		{"Subscribers", strconv.Itoa(len(status.Subscribers))},
	}
	if len(status.Clusters) > 0 { // The status of such a token has no counts and no store.
		rows[3] = []string{"Clusters", fmt.Sprintf("the token is limited to %d", len(status.Clusters))}
	} else if len(status.Replicas) == 0 { // A gateway has no store.
		rows = append(rows, []string{"Store", describeStore(&status.Store)})
		rows = append(rows, []string{"Reboot", describeReboot(&status.Store)})
	}
	count := len(status.ReadyTypes)
	if !status.Ready && count > 0 && count+len(status.DisabledTypes) < int(duty.TypeCount) {
		rows = slices.Insert(rows, 1, []string{"Ready for", "only " + formatTypes(status.ReadyTypes)})
	}
	if len(status.DisabledTypes) > 0 {
		rows = append(rows,
			[]string{"Disabled", formatTypes(status.DisabledTypes) + ": offset and max-drift leave no window"})
	}
	for _, warning := range status.Warnings {
		rows = append(rows, []string{"Warning", fmt.Sprintf("%s: %s", warning.Kind, warning.Message)})
	}
	if status.Ready && counts.Unknown > 0 {
		rows = append(rows,
			[]string{"Note", fmt.Sprintf("the chain does not know %d validators: %s", counts.Unknown, unknownValidatorHint)})
	}
	if status.FaultInjection {
		rows = append(rows, []string{"Warning", "fault injection is enabled"})
	}
	return rows
}

func describeClock(clock *duty.ClockStatus) string {
	text := fmt.Sprintf("%s ± %s", formatTime(clock.Estimate), formatSeconds(clock.UncertaintySeconds))
	if clock.Synchronized {
		text += ", corrected by " + formatSeconds(clock.OffsetSeconds) + ", proposals wait " +
			formatSeconds(clock.MarginSeconds)
	}
	if !clock.Confirmed {
		text += ", not in use"
	}
	if clock.Problem != "" {
		text += "; " + clock.Problem
	}
	return text
}

func formatTypes(types []duty.Type) string {
	names := make([]string, len(types))
	for index, dutyType := range types {
		names[index] = dutyType.String()
	}
	return strings.Join(names, ", ")
}

func describeStore(store *duty.StoreStatus) string {
	text := fmt.Sprintf("%.1f MiB, %.1f GiB free", float64(store.SizeBytes)/(1<<20), float64(store.FreeBytes)/(1<<30))
	if store.IsMarkerOnDisk {
		text += "; runtime-dir is not on tmpfs"
	}
	if !store.FencedUntil.IsZero() {
		text += "; fenced, all firing resumes at " + formatTime(store.FencedUntil)
	}
	if store.Error != "" {
		text += "; " + store.Error
	}
	return text
}

func describeReboot(store *duty.StoreStatus) string {
	switch {
	case store.RebootCost != "":
		return "would cost the rest of this epoch's attestations: " + store.RebootCost
	case store.RebootSafeUntil.IsZero():
		return "costs only the duties of the downtime"
	}
	return "costs only the duties of the downtime if dutyd runs again by " + formatTime(store.RebootSafeUntil)
}

func listReplicaRows(replicas []duty.ReplicaStatus, hasCounts bool) [][]string {
	rows := [][]string{{"REPLICA", "STATE", "VOTES", "DISAGREEMENTS", "ABSENCES", "VOTE LAG", "LAG IN SLOTS"}}
	for _, replica := range replicas {
		rows = append(rows, []string{
			replica.URL, string(replica.State), fmt.Sprint(replica.VoteCount), fmt.Sprint(replica.DisagreementCount),
			fmt.Sprint(replica.AbsenceCount), formatSeconds(replica.VoteLagSeconds), fmt.Sprint(replica.LagSlots),
		})
	}
	if !hasCounts {
		for index, row := range rows {
			rows[index] = slices.Delete(row, 2, 6)
		}
	}
	return rows
}

func listUpstreamRows(upstreams []duty.UpstreamStatus) [][]string {
	rows := [][]string{{"UPSTREAM", "STATE", "STREAM", "HEAD SLOT", "DEPENDENT ROOT", "LAST ERROR"}}
	for _, upstream := range upstreams {
		stream := "closed"
		if upstream.StreamOpen {
			stream = "open"
		}
		rows = append(rows, []string{
			upstream.Name, string(upstream.State), stream, fmt.Sprint(upstream.HeadSlot), abbreviateRoot(upstream.DependentRoot),
			upstream.LastError,
		})
	}
	return rows
}

func listTimeSourceRows(sources []duty.TimeSourceStatus) [][]string {
	rows := [][]string{{"TIME SOURCE", "STATE", "OFFSET", "UNCERTAINTY", "ERROR"}}
	for _, source := range sources {
		rows = append(rows, []string{
			source.Name, string(source.State), formatSeconds(source.OffsetSeconds), formatSeconds(source.UncertaintySeconds),
			source.Error,
		})
	}
	return rows
}

func listEpochRows(epochs []duty.EpochStatus, hasCounts bool) [][]string {
	rows := [][]string{{"EPOCH", "TYPE", "DUTIES", "DEPENDENT ROOT"}}
	for _, epoch := range epochs {
		duties := formatOutcome(duty.Unresolved, epoch.Reason)
		if epoch.Resolved && hasCounts {
			duties = strconv.Itoa(epoch.DutyCount)
		} else if epoch.Resolved {
			duties = "resolved"
		}
		rows = append(rows,
			[]string{fmt.Sprint(epoch.Epoch), epoch.Type.String(), duties, abbreviateRoot(epoch.DependentRoot)})
	}
	return rows
}

func listSubscriberRows(subscribers []duty.SubscriberStatus) [][]string {
	sorted := slices.SortedFunc(slices.Values(subscribers), func(a, b duty.SubscriberStatus) int {
		return cmp.Or(cmp.Compare(b.LagSlots, a.LagSlots), cmp.Compare(a.Name, b.Name))
	})
	var rows [][]string
	for _, subscriber := range sorted {
		rows = append(rows,
			[]string{cmp.Or(subscriber.Name, "-"), fmt.Sprint(subscriber.Slot), fmt.Sprint(subscriber.LagSlots)})
	}
	return append([][]string{{"SUBSCRIBER", "SLOT", "LAG IN SLOTS"}}, limitRows(rows, maxSubscriberRows)...)
}
