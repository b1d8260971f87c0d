package daemon

import (
	"context"
	"errors"
	"net/http"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/beaconapi"
	"bifrost.internal/dutyd/internal/httpapi"
	"bifrost.internal/dutyd/scheduler"
)

const beaconAPIFlag = "--beacon-api-listen"

func (d *daemon) openBeaconAPI() (err error) {
	if address := d.options.BeaconAPIAddress; address != "" {
		d.beaconListener, err = d.reloader.credentials.openListener(&d.options.AccessOptions, beaconAPIFlag, address)
	}
	return err
}

func (d *daemon) serveBeaconAPI(ctx context.Context) error {
	current, err := d.scheduler.waitForScheduler()
	if errors.Is(err, scheduler.ErrStopped) {
		return nil
	}
	handler, err := current.NewBeaconAPIHandler(scheduler.BeaconAPIOptions{
		Gate: d.options.HasBeaconAPIGate, CheckAccess: d.checkBeaconAPIAccess, Registerer: d.registry,
	})
	if err != nil {
		return err
	}
	d.logger.Info("beacon API started", "url", d.reloader.credentials.formatURL(d.beaconListener),
		"gate", d.options.HasBeaconAPIGate)
	httpapi.DisableListenerPacing(d.beaconListener)
	tlsConfig := d.reloader.credentials.NewTLSConfig()
	return markTransient(beaconapi.Serve(ctx, d.beaconListener, tlsConfig, handler, d.api.Budget))
}

// checkBeaconAPIAccess also takes the token as a password, because many validator clients accept only a URL.
func (d *daemon) checkBeaconAPIAccess(request *http.Request) (clusterIDs []string, statusCode int, err error) {
	if _, password, isBasic := request.BasicAuth(); isBasic {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", "Bearer "+password)
	}
	grant, err := d.reloader.credentials.GetPolicy().CheckRequest(request)
	if refusal, isRefused := errors.AsType[*access.Refusal](err); isRefused {
		return nil, refusal.StatusCode, refusal
	}
	return grant.Clusters, http.StatusOK, nil
}
