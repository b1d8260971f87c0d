package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

func TestUnresolvedListenHostPermitsARestart(t *testing.T) {
	t.Setenv(notifySocketVariable, "unused")
	// The resolver refuses an empty label without sending a query.
	for address, expected := range map[string]int{
		"dutyd..test:3700": 1, "127.0.0.1": exitInvalidSettings, "127.0.0.1:3700/": exitInvalidSettings,
	} {
		if err := (&Options{ListenAddress: address}).checkListeners(); err == nil || GetExitStatus(err) != expected {
			t.Errorf("listen %q: error %v has exit status %d, expected %d", address, err, GetExitStatus(err), expected)
		}
	}
}

func TestErrorOmitsThePathOfAURLInListen(t *testing.T) {
	err := (&Options{ListenAddress: "https://127.0.0.1/secret"}).checkListeners()
	if err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("error %v, expected one without the URL's path", err)
	}
}

// newRunningOptions returns valid options and their chain, which has 2 s slots.
func newRunningOptions(t *testing.T) (Options, *duty.ChainSpec) {
	directory := t.TempDir()
	options := Options{ValidatorSource: ValidatorSource{ValidatorsPath: "validators.txt"}, ListenAddress: "127.0.0.1:3700",
		Scheduler: scheduler.Config{
			BeaconNodes: []string{"http://127.0.0.1:5052"}, DataDir: filepath.Join(directory, "data"),
			RuntimeDir: filepath.Join(directory, "runtime"),
			MaxDrift:   700 * time.Millisecond, DutyOffsets: map[duty.Type]time.Duration{duty.Aggregator: time.Second},
		}}
	options.AuthTokenFile = filepath.Join(directory, "token")
	require.NoError(t, os.WriteFile(options.AuthTokenFile, []byte("token"), 0o600))
	chain := &duty.ChainSpec{SlotDuration: 2 * time.Second, SlotsPerEpoch: 32}
	chain.Offsets[duty.Aggregator], chain.GloasOffsets[duty.Aggregator] = 1333*time.Millisecond, 1333*time.Millisecond
	require.NoError(t, options.checkNextStart(&options, chain))
	return options, chain
}

func TestReloadWithoutTokensKeepsAuthentication(t *testing.T) {
	running, _ := newRunningOptions(t)
	c := &credentials{logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, c.loadFiles(&running.AccessOptions))
	if c.switchFilesOfSettings(&AccessOptions{}, nil) == nil || len(c.GetPolicy()) != 1 {
		t.Error("the token was removed")
	}
}

func TestReloadChecksTheWindowsOfANewDirectoryOnTheSameUpstreams(t *testing.T) {
	running, chain := newRunningOptions(t)
	next := running
	next.Scheduler.DataDir, next.Scheduler.DutyOffsets = t.TempDir(), map[duty.Type]time.Duration{
		duty.Attester: 3 * time.Second,
	}
	if next.checkNextStart(&running, chain) == nil {
		t.Error("an offset outside the slot was accepted")
	}
	next.Scheduler.BeaconNodes = []string{"http://127.0.0.1:5053"} // Its slots can be longer.
	require.NoError(t, next.checkNextStart(&running, chain))
}

// The chain's own offset of 1,333 ms has no window under a max-drift of 700 ms.
func TestReloadRefusesTheRemovalOfANeededOffset(t *testing.T) {
	running, chain := newRunningOptions(t)
	next := running
	next.Scheduler.DutyOffsets = nil
	if next.checkNextStart(&running, chain) == nil {
		t.Error("the removal was accepted")
	}
}
