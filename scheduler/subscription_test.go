package scheduler_test

import (
	"log/slog"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

func TestSubscribeWarnsOfAnUnknownCluster(t *testing.T) {
	var logs strings.Builder
	node, err := scheduler.New(scheduler.Config{
		BeaconNodes: []string{"http://127.0.0.1:1"}, DataDir: t.TempDir(),
		Validators: []duty.Validator{{Index: 1, Cluster: "alpha"}},
		Logger:     slog.New(slog.NewTextHandler(&logs, nil)),
	})
	require.NoError(t, err)
	for cluster, isExpected := range map[string]bool{"": false, "alpha": false, "Alpha": true} {
		logs.Reset()
		subscription, err := node.Subscribe(duty.SubscribeOptions{Cluster: cluster})
		require.NoError(t, err)
		subscription.Close()
		if isLogged := strings.Contains(logs.String(), "not in the validator list"); isLogged != isExpected {
			t.Errorf("cluster %q: logs are %q, expected a warning: %t", cluster, logs.String(), isExpected)
		}
	}
}

func TestSubscribeDoesNotWarnBeforeTheListIsLoaded(t *testing.T) {
	var logs strings.Builder
	node, err := scheduler.New(scheduler.Config{
		BeaconNodes: []string{"http://127.0.0.1:1"}, DataDir: t.TempDir(), Logger: slog.New(slog.NewTextHandler(&logs, nil)),
		LoadValidators: func([32]byte) ([]duty.Validator, [32]byte, error) {
			return []duty.Validator{{Index: 1, Cluster: "alpha"}}, [32]byte{}, nil
		},
	})
	require.NoError(t, err)
	subscription, err := node.Subscribe(duty.SubscribeOptions{Cluster: "alpha"})
	require.NoError(t, err)
	if subscription.Close(); logs.Len() > 0 {
		t.Errorf("logs are %q, expected none", logs.String())
	}
}
