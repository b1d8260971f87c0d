package daemon

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/scheduler"
)

func (o *Options) checkListeners() error {
	if _, err := o.resolveAddress("--listen", o.ListenAddress); err != nil {
		return err
	}
	if o.BeaconAPIAddress != "" {
		_, err := o.resolveAddress(beaconAPIFlag, o.BeaconAPIAddress)
		return err
	}
	if o.HasBeaconAPIGate {
		return errors.New("--beacon-api-gate needs --beacon-api-listen")
	}
	return nil
}

func resolveListenAddress(text string) (*net.TCPAddr, error) {
	if strings.Contains(text, "://") { // The resolver would quote its path, which can be a key.
		return nil, errors.New("expected HOST:PORT, not a URL")
	}
	address, err := net.ResolveTCPAddr("tcp", text)
	host, _, _ := net.SplitHostPort(text)
	if lookupErr, isLookupError := errors.AsType[*net.DNSError](err); isLookupError && lookupErr.Name == host {
		err = markTransient(err) // A host, unlike a port, can resolve later in the boot.
	}
	return address, err
}

func (o *Options) checkDirectories() error {
	return store.CheckPaths(store.Options{DataDir: o.Scheduler.DataDir, RuntimeDir: o.Scheduler.RuntimeDir})
}

// checkNextStart returns an error for settings that a start would refuse. running and chain, which can be nil, are
// those of this process. chain has its own offsets. A directory that is already in use is not checked, so that a
// failing disk fails no reload.
func (o *Options) checkNextStart(running *Options, chain *duty.ChainSpec) error {
	if o.ValidatorsPath == "" {
		return errors.New("validators is not set")
	}
	if _, err := scheduler.New(o.Scheduler); err != nil {
		return err
	}
	hasSameBeaconAPI := o.BeaconAPIAddress == running.BeaconAPIAddress && o.HasBeaconAPIGate == running.HasBeaconAPIGate
	if o.AccessOptions != running.AccessOptions || o.ListenAddress != running.ListenAddress || !hasSameBeaconAPI {
		if err := o.checkListeners(); err != nil {
			return err
		}
	}
	hasSameStore := o.Scheduler.DataDir == running.Scheduler.DataDir
	if !hasSameStore || o.Scheduler.RuntimeDir != running.Scheduler.RuntimeDir {
		if err := o.checkDirectories(); err != nil {
			return err
		}
	}
	hasSameUpstreams := o.Scheduler.Network == running.Scheduler.Network &&
		slices.Equal(o.Scheduler.BeaconNodes, running.Scheduler.BeaconNodes)
	if chain == nil || (!hasSameStore && !hasSameUpstreams) {
		return nil
	}
	return checkChainSettings(&o.Scheduler, *chain)
}

func checkChainSettings(next *scheduler.Config, spec duty.ChainSpec) error {
	network, err := identity.ParseNetwork(next.Network)
	if root := network.GenesisValidatorsRoot; err != nil || (!root.IsZero() && root != spec.GenesisValidatorsRoot) {
		return errors.Join(err,
			fmt.Errorf("network is %q, but the data directory is of %s", next.Network, identity.NewChain(&spec)))
	}
	_, err = dutytable.ApplyOffsets(spec, next.DutyOffsets, next.MaxDrift)
	return err
}
