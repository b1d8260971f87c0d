//go:build history

// Package history records what clients of real dutyd processes send and receive under faults, and checks the record
// against the promises. It uses only the commands and their HTTP APIs, and shares no code with the simulator's checker.
package history

import (
	"fmt"
	"time"
)

const (
	slotDuration   = 12 * time.Second
	slotsPerEpoch  = 32
	maxDrift       = 500 * time.Millisecond
	maxQueryTime   = 50 * time.Millisecond
	maxExitTime    = 100 * time.Millisecond
	clusterModulus = 100 // The cluster "large" has each validator whose index is a multiple of it.
)

var dutyOffsets = map[string]time.Duration{
	"proposer":          0,
	"attester":          slotDuration / 3,
	"sync_message":      slotDuration / 3,
	"aggregator":        slotDuration * 2 / 3,
	"sync_contribution": slotDuration * 2 / 3,
}

// record is the history of one operator. All times are true time, which is the host's clock.
type record struct {
	Genesis  time.Time
	DutySets []*dutySet
	Streams  []*stream
	// Votes has one stream per replica, and none for a plain node.
	Votes   []*stream
	Queries []query
	// ControlTimes are the durations of requests to an idle server, which show the host's delays.
	ControlTimes []time.Duration
	ExitTimes    []time.Duration
	// Outages are the intervals in which a duty may be lost, if that is reported.
	Outages []interval
	// Downtimes are the intervals in which no process serves the clients.
	Downtimes []interval

	Handover      *handover // It is nil unless validators move to a second node.
	Backups       []backup
	TenantAnswers []tenantAnswer
	BeaconAnswers []beaconAnswer
}

type interval struct{ Start, End time.Time }

func (i interval) overlaps(other interval) bool {
	return i.Start.Before(other.End) && other.Start.Before(i.End)
}

func (r *record) getSlotStart(slot int) time.Time {
	return r.Genesis.Add(time.Duration(slot) * slotDuration)
}

func (r *record) getSlot(at time.Time) int { return int(at.Sub(r.Genesis) / slotDuration) }

type dutyKey struct {
	Type            string
	Slot, Validator int
}

// getSlashingKey returns the key under which a duty may fire once: a reorg can move an attestation inside its epoch.
func (k dutyKey) getSlashingKey() dutyKey {
	if k.Type == "attester" {
		k.Slot -= k.Slot % slotsPerEpoch
	}
	return k
}

type definition struct {
	PublicKey        string   `json:"pubkey"`
	Validator        int      `json:"validator_index,string"`
	Slot             int      `json:"slot,string"`
	CommitteeIndex   string   `json:"committee_index"`
	CommitteeLength  string   `json:"committee_length"`
	CommitteesAtSlot string   `json:"committees_at_slot"`
	Position         string   `json:"validator_committee_index"`
	SyncPositions    []string `json:"validator_sync_committee_indices"`
}

func (d definition) isEqual(other definition) bool { return fmt.Sprint(d) == fmt.Sprint(other) }

// dutySet has the duties of one branch, from a beacon node without faults.
type dutySet struct {
	Canonical interval
	Duties    map[dutyKey]definition `json:"-"`
	// Responses has the response for all validators by path, if the node serves the Beacon API.
	Responses map[string]beaconDuties `json:"-"`
}

type stream struct {
	Name                string
	FirstSlot, LastSlot int
	// IsPrompt says that the client reads live and without delay, as a signer does.
	IsPrompt bool
	// IsFiltered says that the client selects the attestations of the cluster "large".
	IsFiltered bool
	// IsScoped says that the client's token covers only the cluster "large".
	IsScoped bool
	Events   []event `json:"-"`
}

func (s *stream) selects(key dutyKey) bool {
	if key.Slot < s.FirstSlot || key.Slot > s.LastSlot {
		return false
	}
	if s.IsScoped {
		return key.Validator%clusterModulus == 0
	}
	return !s.IsFiltered || key.Type == "attester" && key.Validator%clusterModulus == 0
}

// event is a duty event, or a slot event if Type is empty.
type event struct {
	ReceivedAt  time.Time
	Connection  int
	ID          string       `json:"id"`
	Slot        int          `json:"slot,string"`
	Type        string       `json:"type"`
	Status      string       `json:"status"`
	Reason      string       `json:"reason"`
	FiredAt     string       `json:"fired_at"`
	Validators  []string     `json:"validators"`
	Definitions []definition `json:"definitions"`
}

type query struct {
	Duty       dutyKey
	Interval   interval
	Error      string
	Status     string     `json:"status"`
	Reason     string     `json:"reason"`
	Definition definition `json:"definition"`
}
