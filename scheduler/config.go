package scheduler

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/duty"
)

// Defaults of Config.
const (
	DefaultDataDir   = "dutyd-data"
	DefaultRetention = 168 * time.Hour
	DefaultMaxDrift  = 500 * time.Millisecond
)

const maxBeaconNodeCount = 16

// Config configures a Scheduler. Only BeaconNodes or Upstreams is required; a zero field takes its default.
type Config struct {
	// BeaconNodes holds the upstreams' base URLs, in order of preference.
	BeaconNodes []string
	// Upstreams holds the host's own clients. They precede BeaconNodes in the order of preference. Each has one vote,
	// so no two may lead to the same node.
	Upstreams []Upstream
	// BeaconHeaders holds request headers, keyed by an element of BeaconNodes.
	BeaconHeaders map[string]http.Header
	// Network is "mainnet", "hoodi", "sepolia", "gnosis" or a genesis validators root. Upstreams of another chain are
	// never used. Without it, the chain is the store's, or at a first start that of a majority of the upstreams.
	Network string
	// Validators is the initial list. Those that the previous process did not list are fenced, as in SetValidators.
	Validators []duty.Validator
	// LoadValidators replaces Validators for a list that is slow to parse. Run and ReloadValidators call it.
	LoadValidators ValidatorLoader

	// DataDir holds the durable records. One process locks it.
	DataDir string
	// RuntimeDir holds the rollback marker. It must survive restarts, and must not be backed up with DataDir.
	// The default is $RUNTIME_DIRECTORY, or else a private per-user directory in the temporary directory.
	RuntimeDir string
	// Retention is how long records are kept.
	Retention time.Duration
	// CommitLead saves each batch this long before its due time, at most one slot ahead, which takes the disk's sync
	// off the firing path. It is off because such a record spends its duties, so a stop, a crash or a reorg within the
	// lead costs that batch. Set it to the sync's p99 if DataDir shares a busy disk. See journal/commit-lead.md.
	CommitLead time.Duration

	// MaxDrift bounds the error of the wall clock.
	MaxDrift time.Duration
	// TimeSources holds "ntp://HOST[:PORT]" or "kernel". They align operators to within milliseconds, and a proposal
	// then waits that long instead of MaxDrift. There are none by default, because a wrong source makes duties early.
	// Set "kernel" on a host with a time daemon, or three NTP servers. See journal/time-sources.md.
	TimeSources []string
	// DutyOffsets overrides the chain's offsets into the slot, in every fork.
	DutyOffsets map[duty.Type]time.Duration

	// FaultFile names a JSON file of clock and disk faults to inject in tests. ReloadFaults reads it again.
	FaultFile string

	// Logger receives the logs. The default discards them.
	Logger *slog.Logger
	// Registerer receives the metrics, while Run is running. The default registers none.
	Registerer prometheus.Registerer
	// HTTPClient sends the upstream requests. Its Timeout is ignored, because event streams stay open. The Beacon
	// API clones an *http.Transport for its own connections. It shares any other, which must then not limit them.
	HTTPClient *http.Client
}

// applyDefaults returns a copy in which each zero field has its default.
func (c Config) applyDefaults() Config {
	c.DataDir = cmp.Or(c.DataDir, DefaultDataDir)
	c.Retention = cmp.Or(c.Retention, DefaultRetention)
	c.MaxDrift = cmp.Or(c.MaxDrift, DefaultMaxDrift)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.DutyOffsets, c.BeaconNodes, c.BeaconHeaders = maps.Clone(
		c.DutyOffsets,
	), slices.Clone(
		c.BeaconNodes,
	), cloneHeaders(
		c.BeaconHeaders,
	)
	return c
}

// cloneHeaders returns a deep copy, so that SetBeaconNodes detects a header that the host has changed in place.
func cloneHeaders(headers map[string]http.Header) map[string]http.Header {
	cloned := make(map[string]http.Header, len(headers))
	for url, header := range headers {
		cloned[url] = header.Clone()
	}
	return cloned
}

func (c Config) validate() error {
	switch {
	case len(c.BeaconNodes)+len(c.Upstreams) == 0:
		return errors.New("beacon-nodes is required")
	case len(c.BeaconNodes)+len(c.Upstreams) > maxBeaconNodeCount:
		return fmt.Errorf("beacon-nodes has %d URLs, the limit is %d",
			len(c.BeaconNodes)+len(c.Upstreams), maxBeaconNodeCount)
	case c.Retention < 0:
		return fmt.Errorf("retention %s is negative", c.Retention)
	case c.CommitLead < 0:
		return fmt.Errorf("commit-lead %s is negative", c.CommitLead)
	case c.LoadValidators != nil && len(c.Validators) > 0:
		return errors.New("both Validators and LoadValidators are set")
	case c.MaxDrift < 0:
		return fmt.Errorf("max-drift %s is negative", c.MaxDrift)
	}
	for dutyType, offset := range c.DutyOffsets {
		if dutyType >= duty.TypeCount {
			return fmt.Errorf("duty-offsets: %s is not a duty type", dutyType)
		}
		if offset < 0 {
			return fmt.Errorf("duty-offsets: offset %s of %s is negative", offset, dutyType)
		}
	}
	return checkUnsetKeys(c.Validators)
}
