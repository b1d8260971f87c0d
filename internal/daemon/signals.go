package daemon

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// reloadSignals each buffer one signal, so that a signal during start-up or a reload is handled afterwards.
type reloadSignals struct{ validators, faults chan os.Signal }

// installSignalHandlers returns a context that SIGTERM and SIGINT cancel. The handlers stay installed until the
// process exits, so that a repeated signal cannot change the exit status.
func installSignalHandlers(parent context.Context) (context.Context, reloadSignals) {
	ctx, _ := signal.NotifyContext(parent, syscall.SIGTERM, syscall.SIGINT)
	signals := reloadSignals{make(chan os.Signal, 1), make(chan os.Signal, 1)}
	signal.Notify(signals.validators, syscall.SIGHUP)
	signal.Notify(signals.faults, syscall.SIGUSR1)
	// By default, a write to stderr after its reader has exited terminates the process.
	signal.Ignore(syscall.SIGPIPE)
	return ctx, signals
}

func handleSignals(ctx context.Context, signals <-chan os.Signal, handle func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
			handle()
		}
	}
}
