package deterministic

import (
	"fmt"
	"strings"

	"bifrost.internal/dutyd/duty"
)

// Counter names something that a run counts.
type Counter int

// The counters.
const (
	CountSlots Counter = iota
	CountSteps
	CountRequests
	CountOperatorFaults
	CountRequiredDuties
	CountExemptFiredDuties
	CountExemptMissedDuties
	CountResolvedQueries
	CountRequiredQueries
	CountOutageQueries
	CountVoidRecords
	CountUnconfirmedRecords
	CountRecoveredRecords
	CountMovedAttestations
	CountFencedDuties
	CountExpiredLeases
	CountUnverifiedFirings
	CountNonCanonicalFirings
	CountBoundaryReorgs
	CountExpiredDeliveries
	CountStoreErrors
	CountCancellations
	// CountFiredDuties is the first of one counter per duty type.
	CountFiredDuties

	counterCount = CountFiredDuties + Counter(duty.TypeCount)
)

var counterNames = [...]string{
	CountSlots:               "slots",
	CountSteps:               "state machine steps",
	CountRequests:            "upstream requests",
	CountOperatorFaults:      "operator faults",
	CountRequiredDuties:      "duties required to fire",
	CountExemptFiredDuties:   "exempt duties that fired",
	CountExemptMissedDuties:  "exempt duties that a running process did not fire",
	CountResolvedQueries:     "resolved query answers checked",
	CountRequiredQueries:     "queries required to be resolved",
	CountOutageQueries:       "queries required to be unresolved",
	CountVoidRecords:         "void records",
	CountUnconfirmedRecords:  "unconfirmed records delivered",
	CountRecoveredRecords:    "records fired by a later process",
	CountMovedAttestations:   "moved attestations suppressed",
	CountFencedDuties:        "fenced duties",
	CountExpiredLeases:       "leases found expired by a query",
	CountUnverifiedFirings:   "records fired unverified",
	CountNonCanonicalFirings: "records fired unverified under a root that no majority had replaced yet",
	CountBoundaryReorgs:      "chain_reorg events without a head event in the last second of a pre-Fulu epoch",
	CountExpiredDeliveries:   "records delivered expired",
	CountStoreErrors:         "failed store operations",
	CountCancellations:       "cancellations",
}

func (c Counter) String() string {
	if c >= CountFiredDuties {
		return duty.Type(c-CountFiredDuties).String() + " duties fired"
	}
	return counterNames[c]
}

// Counts holds a value per Counter.
type Counts [counterCount]int

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	for counter, value := range other {
		c[counter] += value
	}
}

// String returns one line per counter.
func (c Counts) String() string {
	var text strings.Builder
	for counter := range counterCount {
		fmt.Fprintf(&text, "%13d  %s\n", c[counter], counter)
	}
	return text.String()
}
