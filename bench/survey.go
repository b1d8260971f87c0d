//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

// surveyRepeatCount is how often each call is timed, each time with another validator and slot.
const surveyRepeatCount = 3

// measureSurvey times the calls that no other case does, each route beside the size of its body. Each input is drawn anew,
// so no cache of an earlier call helps. The other cases check the answers; here a call must only succeed.
func measureSurvey(w *worker) {
	d, validators := w.startDaemon(noLatency), w.listValidators()
	peer := w.startPeerDaemon()
	for _, operator := range []*daemon{d, peer} { // An operator counts in a margin only with a signer.
		signer := requireBody(http.MethodGet, operator.getURL()+"/v1/events?definitions=false", nil)
		defer signer.Close()
		go func() { _, _ = io.Copy(io.Discard, signer) }() // The stream ends with the daemon.
	}
	for range max(1, surveyRepeatCount/w.Divisor) {
		selected, slot := validators[rand.N(len(validators))], w.getCurrentSlot()
		inputs := strings.NewReplacer(
			"KEY", beacontest.GetPublicKey(selected.Index).String(), "SMALL", getClusterID(w.ValidatorCount/meanClusterSize-1),
			"LARGE", getClusterID(0),
			"NEXT", fmt.Sprint(slot+1+rand.N[duty.Slot](slotsPerEpoch)), "NOW", fmt.Sprint(slot-1), "URL", d.getURL(),
			"PEER", peer.getURL(),
		)
		w.measureRoutes(d, inputs)
		w.measureCommands(d, inputs)
	}
	w.addValues("peak_rss_mib", d.getPeakResidentMiB())
	d.terminateProcess()
	peer.terminateProcess()
	w.measureLibrary(validators)
}

// startPeerDaemon starts a second operator on the same upstream, which a quorum report with a margin needs.
func (w *worker) startPeerDaemon() *daemon {
	peer := &worker{instance: w.instance, chain: w.chain, upstreamAddress: w.upstreamAddress}
	peer.Directory = fatal.RequireValue(os.MkdirTemp(w.Directory, "peer"))
	d := peer.initDaemon(publicKeyList)
	d.startUntilReady()
	return d
}

func (w *worker) measureRoutes(d *daemon, inputs *strings.Replacer) {
	for _, target := range []string{
		"/livez", "/readyz", "/metrics", "/v1/status", "/v1/validators", "/v1/validators?cluster=SMALL",
		"/v1/duties/attester/NEXT/KEY", "/v1/duties/attester/NEXT?cluster=LARGE", "/v1/duties/aggregator/NEXT",
		"/v1/duties/sync_message/NEXT",
	} {
		start := time.Now()
		body := requireBody(http.MethodGet, d.getURL()+inputs.Replace(target), nil)
		size := fatal.RequireValue(io.Copy(io.Discard, body))
		w.addDuration("GET "+target, time.Since(start))
		w.addValues("GET "+target+"_kib", float64(size)/1024)
		fatal.ExitOnError(body.Close())
	}
}

func (w *worker) measureCommands(d *daemon, inputs *strings.Replacer) {
	for _, command := range []string{
		"status", "reload", "validators", "validators --json", "validators --cluster SMALL", "duties",
		"duties --cluster SMALL",
		"maintenance --duration 1s --restart-only --max-proposals 64",
		"query attester NEXT", "query attester NEXT KEY", "watch --from-slot NOW --to-slot NOW",
		"quorum --threshold 1 --timeout 1m URL PEER",
	} {
		if !regexp.MustCompile(w.PhasePattern).MatchString(command) {
			continue
		}
		arguments := strings.Fields(inputs.Replace(command))
		if arguments[0] != "quorum" {
			arguments = append(arguments, "--url", d.getURL())
		}
		// The output goes to the null device, because collecting 190 MB takes as long as a command does.
		start := time.Now()
		fatal.ExitOnError(w.newNodeCommand(arguments...).Run())
		w.addDuration("dutyd "+command, time.Since(start))
	}
}

func (w *worker) measureLibrary(validators []duty.Validator) {
	s := w.startScheduler(noLatency)
	for range max(1, surveyRepeatCount/w.Divisor) {
		selected, slot := validators[rand.N(len(validators))], w.getCurrentSlot()
		key := beacontest.GetPublicKey(selected.Index)
		timeCall := func(name string, call func() (isValid bool)) {
			start := time.Now()
			if !call() {
				log.Fatalf("%s failed in slot %d for validator %d", name, slot, selected.Index)
			}
			w.addDuration(name, time.Since(start))
		}
		timeCall("QueryDutyByPublicKey", func() bool {
			return s.QueryDutyByPublicKey(duty.Attester, slot, key).Status != duty.Unresolved
		})
		timeCall("QueryClusterDuties", func() bool {
			return s.QueryClusterDuties(duty.Attester, slot, selected.Cluster).Status != duty.Unresolved
		})
		timeCall("GetStatus", func() bool { return s.GetStatus().Validators.Total == len(validators) })
		timeCall("ListValidators", func() bool { return len(slices.Collect(s.ListValidators())) == len(validators) })
		timeCall("SetValidators", func() bool { return len(fatal.RequireValue(s.SetValidators(validators)).Removed) == 0 })
		timeCall("Subscribe and Next", func() bool {
			subscription := fatal.RequireValue(s.Subscribe(duty.SubscribeOptions{
				Cluster: selected.Cluster, FromSlot: new(slot - 1),
			}))
			defer subscription.Close()
			return fatal.RequireValue(subscription.Next(context.Background())).Slot == slot-1
		})
	}
}
