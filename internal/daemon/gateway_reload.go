package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/gateway"
	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/settings"
)

func (d *gatewayDaemon) reloadFiles() (duty.ValidatorChanges, error) {
	logger := d.reloader.logger
	next, err := d.reloadSettings()
	d.reloader.hasFailed.Store(err != nil)
	if err != nil {
		err = errors.New(settings.RedactURLs(err.Error()))
		logger.Error("reload failed", "error", err)
		return duty.ValidatorChanges{}, err
	}
	logger.Info("tokens reloaded")
	return duty.ValidatorChanges{
		RestartRequired:  reportRestartSettings(logger, next.FormatRestartSettings(), d.options.FormatRestartSettings()),
		UnlistedClusters: d.reloader.tokenClusters.reportUnlistedClusters(),
	}, nil
}

func (d *gatewayDaemon) reloadSettings() (*GatewayOptions, error) {
	next, err := d.options.ReadGatewaySettings()
	if err != nil {
		return nil, d.reloader.credentials.revokeAfterSettingsError(err)
	}
	_, settingsErr := gateway.New(next.Gateway)
	err = d.reloader.credentials.switchFilesOfSettings(&next.AccessOptions, cmp.Or(settingsErr, next.checkListeners()))
	replicaFiles := next
	if !slices.Equal(next.Gateway.Replicas, d.options.Gateway.Replicas) {
		replicaFiles = nil // The next paths belong to replicas that are not in use until a restart.
	}
	return next, errors.Join(err, d.loadReplicaCredentials(replicaFiles))
}

func (d *gatewayDaemon) readNextPolicy() (access.Policy, error) {
	next, err := d.options.ReadGatewaySettings()
	if err != nil {
		return nil, err
	}
	return next.readValidPolicy(d.reloader.credentials.getContext()), nil
}

func (d *gatewayDaemon) pollCredentials() error {
	return errors.Join(d.reloader.credentials.pollFiles(), d.loadReplicaCredentials(nil))
}

// loadReplicaCredentials reads the files that options names, or those in use if options is nil. Polls read its paths
// only once that has succeeded.
func (d *gatewayDaemon) loadReplicaCredentials(options *GatewayOptions) error {
	d.replicaMutex.Lock()
	defer d.replicaMutex.Unlock()
	options = cmp.Or(options, d.replicaFiles)
	rootCAs, err := settings.ReadRootCAs(options.CAFile)
	if err != nil {
		return fmt.Errorf("--tls-ca-file: %w", err)
	}
	d.gateway.SetRootCAs(rootCAs)
	tokens := make([]string, len(options.ReplicaTokenFiles))
	for index, path := range options.ReplicaTokenFiles {
		tokens[index], err = settings.ReadListedToken(path)
		if err != nil {
			return fmt.Errorf("--replica-token-files: %w", err)
		}
	}
	if err := d.gateway.SetReplicaTokens(tokens); err != nil {
		return fmt.Errorf("--replica-token-files: %w", err)
	}
	d.replicaFiles = options
	return nil
}
