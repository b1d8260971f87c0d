package beaconnode

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/chain"
)

// FaultKind names a failure mode.
type FaultKind string

// The fault kinds.
const (
	FaultHang             FaultKind = "hang"               // Requests block until the fault ends; streams are silent.
	FaultCutOff           FaultKind = "cut_off"            // Connections close without a response.
	FaultError            FaultKind = "error"              // Requests fail with StatusCode; open streams continue.
	FaultSyncing          FaultKind = "syncing"            // The head stops, is_syncing is true and duty requests get 503.
	FaultFrozen           FaultKind = "frozen"             // The head stops and is_syncing stays false.
	FaultMinorityFork     FaultKind = "minority_fork"      // The node follows its own branch of Depth slots.
	FaultOtherChain       FaultKind = "other_chain"        // The node serves another genesis; streams close at start and end.
	FaultStreamStalled    FaultKind = "stream_stalled"     // Streams stay open and lose every event.
	FaultStreamDropped    FaultKind = "stream_dropped"     // Streams close, and new ones close after their headers.
	FaultStreamLossy      FaultKind = "stream_lossy"       // Streams lose each event with Probability.
	FaultOldBranch        FaultKind = "old_branch"         // For Delay after a reorg, only streams show the new branch.
	FaultReorgWithoutHead FaultKind = "reorg_without_head" // A reorg sends only chain_reorg.
	FaultTruncatedBody    FaultKind = "truncated_body"     // The JSON body ends early.
	FaultOversizedBody    FaultKind = "oversized_body"     // 1 GiB of white space precedes the JSON body.
	FaultInconsistentBody FaultKind = "inconsistent_body"  // Duty rows have the next epoch's slots or an unrequested validator.
)

// ListFaultKinds returns every fault kind.
func ListFaultKinds() []FaultKind {
	return []FaultKind{
		FaultHang, FaultCutOff, FaultError, FaultSyncing, FaultFrozen, FaultMinorityFork, FaultOtherChain,
		FaultStreamStalled, FaultStreamDropped, FaultStreamLossy, FaultOldBranch, FaultReorgWithoutHead,
		FaultTruncatedBody, FaultOversizedBody, FaultInconsistentBody,
	}
}

// Fault is a failure mode that is active during [Start, End) in true time. Faults may overlap.
type Fault struct {
	Kind  FaultKind `json:"kind"`
	Start time.Time `json:"start,omitzero"` // Default: now.
	End   time.Time `json:"end,omitzero"`   // Default: never.
	// Endpoint restricts the fault to one endpoint. Default: all.
	Endpoint Endpoint `json:"endpoint,omitempty"`

	StatusCode  int           `json:"status_code,omitempty"` // FaultError. Default: 500.
	Depth       uint64        `json:"depth,omitempty"`       // FaultMinorityFork. Default: two epochs, which changes every root in use.
	Probability float64       `json:"probability,omitempty"` // FaultStreamLossy. Default: 0.5.
	Delay       time.Duration `json:"delay_ns,omitempty"`    // FaultOldBranch. Default: half a slot.

	// chain is what the node serves under FaultMinorityFork and FaultOtherChain.
	chain *chain.Chain
}

func (f *Fault) applyDefaults(config *chain.Config) {
	f.StatusCode = cmp.Or(f.StatusCode, http.StatusInternalServerError)
	f.Depth = cmp.Or(f.Depth, 2*config.SlotsPerEpoch+1)
	f.Probability = cmp.Or(f.Probability, 0.5)
	f.Delay = cmp.Or(f.Delay, config.SlotDuration/2)
}

func (f *Fault) validate() error {
	switch {
	case !slices.Contains(ListFaultKinds(), f.Kind):
		return fmt.Errorf("unknown fault kind %.40q, expected one of %v", f.Kind, ListFaultKinds())
	case f.Endpoint != "" && !slices.Contains(ListEndpoints(), f.Endpoint):
		return fmt.Errorf("unknown endpoint %.40q, expected one of %v", f.Endpoint, ListEndpoints())
	case !f.End.IsZero() && f.End.Before(f.Start):
		return fmt.Errorf("end %s is before start %s", f.End.Format(time.RFC3339Nano), f.Start.Format(time.RFC3339Nano))
	case f.StatusCode < 400 || f.StatusCode > 599:
		return fmt.Errorf("status_code %d is outside [400, 599]", f.StatusCode)
	case !(f.Probability > 0 && f.Probability <= 1):
		return fmt.Errorf("probability %g is outside (0, 1]", f.Probability)
	case f.Delay < 0:
		return fmt.Errorf("delay %s is negative", f.Delay)
	}
	return nil
}

func (f *Fault) isActive(endpoint Endpoint, instant time.Time) bool {
	return (f.Endpoint == "" || f.Endpoint == endpoint) && !instant.Before(f.Start) && (f.End.IsZero() || instant.Before(f.End))
}
