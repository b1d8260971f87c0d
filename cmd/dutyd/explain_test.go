package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestExplainFollowsADutyThroughAGatewayAndItsReplicas(t *testing.T) {
	t.Parallel()
	beaconURL := harness.ServeHandler(t, harness.NewBeaconNode(t))
	var urls []string
	for index := range 3 {
		replica := newNode(t, strings.Replace(beaconURL, "//", "//user:password@", 1))
		replica.writeFile("faults.json", "{}")
		replica.runCommand("init")
		process, url := replica.startDaemon("--fault-file faults.json")
		urls = append(urls, url)
		if index == 2 {
			harness.WaitForOK(t, url+"/readyz")
			replica.writeFile("faults.json", `{"disk_full": true}`)
			process.SendSignal(syscall.SIGUSR1)
		}
	}
	host := newNode(t, beaconURL)
	url := harness.StartProcess(t, host.newCommand("gateway --replicas "+strings.Join(urls, ","))).WaitForURL()
	api, err := client.New(url, client.Options{})
	require.NoError(t, err)
	options := duty.SubscribeOptions{Name: "signer", Types: []duty.Type{duty.Attester}}
	subscription, err := api.Subscribe(t.Context(), options)
	require.NoError(t, err)
	defer subscription.Close()
	readAttestation(t, subscription, duty.Fired) // The gateway can have started in this slot.
	fired := readAttestation(t, subscription, duty.Fired)
	readAttestation(t, subscription, duty.Fired)
	readAttestation(t, subscription, duty.Fired)
	validator := fired.Validators[0]
	cluster := [...]string{"alpha", "beta"}[validator/2]
	runExplain := func(url, flags string) string {
		return host.runCommand(fmt.Sprintf("explain %d --url %s %s", fired.Slot, url, flags))
	}
	expectRow := func(output string, cells ...string) {
		t.Helper()
		if pattern := "(?m)^" + strings.Join(cells, " +") + "$"; !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("expected %s in:\n%s", pattern, output)
		}
	}
	const firing = `fired( late)? at \+[0-9.]+s`
	index, included := fmt.Sprint(validator), fmt.Sprintf("included in slot %d", fired.Slot+1)
	output := runExplain(url, "--validator "+beacontest.GetPublicKey(validator).String())
	gatewayFiring := firing + `; missed \(store_error\) on ` + urls[2]
	expectRow(output, "attester", index, cluster, gatewayFiring, "in_time: signer", included)
	expectRow(output, "aggregator", index, cluster, ".*", "not_delivered", `unknown \(candidate\)`)
	expectRow(runExplain(urls[0], "--cluster "+cluster),
		"attester", index, cluster, firing, "in_time: dutyd gateway", included)
	expectRow(runExplain(urls[2], ""), "attester", index, cluster, `missed \(store_error\)`, "-", included)

	var explanation duty.Explanation
	output = runExplain(url, "--json --cluster "+cluster)
	require.NoError(t, json.Unmarshal([]byte(output), &explanation))
	for _, outcome := range explanation.Duties {
		if outcome.Cluster != cluster || len(outcome.Replicas) != 3 {
			t.Errorf("--cluster %s selects %+v", cluster, outcome)
		}
	}
	if len(explanation.Duties) < 6 || strings.Contains(output, "password") || strings.Contains(output, beaconURL[7:]) {
		t.Errorf("the explanation lacks duties, or names the upstream: %s", output)
	}
	for arguments, expected := range map[string]string{
		"":                                "expected SLOT",
		"abc":                             `slot "abc" is not`,
		"99999":                           "slot 99999 has not begun",
		"100 --validator=0xzz":            "--validator",
		"100 --validator 1 --validator 2": "occurs twice",
		"100 --validator 77":              "validator 77 is not listed",
		"100 --cluster absent --json":     `cluster "absent" is not listed`,
	} {
		for _, url := range []string{url, urls[0]} {
			output := host.runFailingCommand("explain --url " + url + " " + arguments)
			harness.AssertContains(t, output, expected)
			if strings.Count(output, "HTTP 400") > 1 || strings.Count(output, duty.ErrRejected.Error()) > 1 {
				t.Errorf("the error %q repeats its prefix", output)
			}
		}
	}
}
