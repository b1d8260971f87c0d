package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"bifrost.internal/dutyd/internal/beaconapi"
	"bifrost.internal/dutyd/scheduler"
)

// resolveBeaconAPIAddress returns nil if the Beacon API is off.
func (o *Options) resolveBeaconAPIAddress(hasToken bool) (*net.TCPAddr, error) {
	if o.BeaconAPIAddress == "" {
		if o.HasBeaconAPIGate {
			return nil, errors.New("--beacon-api-gate needs --beacon-api-listen")
		}
		return nil, nil
	}
	address, err := resolveListenAddress(o.BeaconAPIAddress)
	if err != nil {
		return nil, fmt.Errorf("--beacon-api-listen: %w", err)
	}
	if !address.IP.IsLoopback() && !hasToken {
		return nil, fmt.Errorf("--beacon-api-listen: %q is not a loopback address and needs --auth-token-file",
			o.BeaconAPIAddress)
	}
	return address, nil
}

func (d *daemon) openBeaconAPI() error {
	address, err := d.options.resolveBeaconAPIAddress(d.reloader.hadTokenAtStart)
	if address == nil {
		return err
	}
	if d.beaconListener, err = net.ListenTCP("tcp", address); err != nil {
		return fmt.Errorf("--beacon-api-listen: %w", markTransient(err))
	}
	d.reloader.isBeaconAPIPublic = !address.IP.IsLoopback()
	return nil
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
	d.logger.Info("beacon API started", "url", "http://"+d.beaconListener.Addr().String(),
		"gate", d.options.HasBeaconAPIGate)
	return markTransient(beaconapi.Serve(ctx, d.beaconListener, handler, d.logger))
}

// checkBeaconAPIAccess also takes the token as a password, because many validator clients accept only a URL.
func (d *daemon) checkBeaconAPIAccess(request *http.Request) (statusCode int, err error) {
	if _, password, isBasic := request.BasicAuth(); isBasic {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", "Bearer "+password)
	}
	return d.reloader.token.CheckRequest(request)
}
