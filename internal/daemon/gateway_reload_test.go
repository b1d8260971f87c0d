package daemon

import (
	"fmt"
	"testing"

	"bifrost.internal/dutyd/gateway"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestPollsIgnoreAMistypedPathOfReplicaTokens(t *testing.T) {
	created, err := gateway.New(gateway.Config{Replicas: []string{"http://a.test", "http://b.test", "http://c.test"}})
	require.NoError(t, err)
	d, path := &gatewayDaemon{gateway: created}, harness.WriteFile(t, t.TempDir(), "token", "secret")
	require.NoError(t, d.loadReplicaCredentials(&GatewayOptions{ReplicaTokenFiles: []string{path}}))
	err = d.loadReplicaCredentials(&GatewayOptions{ReplicaTokenFiles: []string{path + "-mistyped"}})
	harness.AssertContains(t, fmt.Sprint(err), "token-mistyped")
	require.NoError(t, d.loadReplicaCredentials(nil))
}
