package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
)

// node is a dutyd process with a subscriber.
type node struct {
	directory, url string
	process        *exec.Cmd
	// isListed has an element for each validator of the chain.
	isListed []bool
}

func checkError(err error) {
	if err != nil {
		log.Panic(err) // Unlike log.Fatal, this lets main stop the processes.
	}
}

func formatList(isListed []bool) []byte {
	var text strings.Builder
	text.WriteString("# public key, cluster\n")
	for index, isIncluded := range isListed {
		if isIncluded {
			fmt.Fprintf(&text, "%s,cluster-%d\n", beacontest.GetPublicKey(duty.ValidatorIndex(index)),
				index/clusterSize)
		}
	}
	return []byte(text.String())
}

// setListed edits the list for the validators from first until before end, and does not reload.
func (n *node) setListed(first, end int, isListed bool) {
	for index := first; index < end; index++ {
		n.isListed[index] = isListed
	}
	checkError(os.WriteFile(filepath.Join(n.directory, "validators.txt"), formatList(n.isListed), 0o600))
}

func (n *node) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(*dutydPath, arguments...)
	command.Dir = n.directory
	command.Env = []string{"DUTYD_RUNTIME_DIR=runtime", "DUTYD_URL=" + n.url}
	return command
}

func (n *node) runCommand(arguments ...string) string {
	output, err := n.newCommand(arguments...).CombinedOutput()
	if err != nil {
		log.Panicf("dutyd %s: %v: %s", arguments[0], err, output)
	}
	return string(output)
}

func startNode(directory, beaconURL string, listedCount, clockOffsetMS int) *node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(err)
	address := listener.Addr().String()
	checkError(listener.Close())
	n := &node{directory: directory, url: "http://" + address, isListed: make([]bool, *validatorCount)}
	checkError(os.MkdirAll(directory, 0o700))
	n.setListed(0, listedCount, true)
	checkError(
		os.WriteFile(filepath.Join(directory, "faults.json"),
			fmt.Appendf(nil, `{"clock_offset_ms": %d}`, clockOffsetMS), 0o600),
	)
	n.runCommand("init")
	n.process = n.newCommand("run", "--beacon-nodes", beaconURL, "--validators", "validators.txt", "--listen", address,
		"--fault-file", "faults.json")
	n.process.Stderr, err = os.Create(filepath.Join(directory, "log"))
	checkError(err)
	checkError(n.process.Start())
	return n
}

// followEvents passes each duty event to observe, until the node stops.
func (n *node) followEvents(observe func(duty.Event)) {
	api, err := client.New(n.url, client.Options{})
	checkError(err)
	ctx, options := context.Background(), duty.SubscribeOptions{Name: "signer", OmitDefinitions: true}
	subscription, err := api.Subscribe(ctx, options)
	for ; err != nil; subscription, err = api.Subscribe(ctx, options) {
		time.Sleep(100 * time.Millisecond)
	}
	for event, err := subscription.Next(ctx); err == nil; event, err = subscription.Next(ctx) {
		if event.Kind == duty.DutyEvent {
			observe(event)
		}
	}
}
