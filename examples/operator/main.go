// Command operator is a minimal operator node that embeds the scheduler. Four of them form a cluster: each one
// acknowledges its fired duties to the others, and prints the duties that three of the four have acknowledged.
// An acknowledgement stands for a partial signature. It is not authenticated, so keep the nodes on loopback.
//
// docs/embedding.md has the commands that start a cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
)

func main() {
	node, err := configureNode()
	if err == nil {
		err = serveNode(node)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func configureNode() (*operatorNode, error) {
	index := pflag.Int("index", 0, "this operator's index in --operators")
	addresses := pflag.StringSlice("operators",
		[]string{"127.0.0.1:4700", "127.0.0.1:4701", "127.0.0.1:4702", "127.0.0.1:4703"}, "addresses of the four operators")
	beaconNodes := pflag.StringSlice("beacon-nodes", []string{"http://127.0.0.1:5052"}, "URLs of the upstreams")
	validators := pflag.UintSlice("validators", []uint{0, 1, 2, 3}, "indices of the cluster's validators")
	dataDir := pflag.String("data-dir", scheduler.DefaultDataDir, "directory of this operator's durable records")
	isFirstStart := pflag.Bool("init", false, "declare a first start")
	pflag.Parse()

	config := scheduler.Config{BeaconNodes: *beaconNodes, DataDir: *dataDir, Logger: slog.With("operator", *index)}
	for _, validator := range *validators {
		config.Validators = append(config.Validators, duty.Validator{Index: duty.ValidatorIndex(validator)})
	}
	node, err := newOperatorNode(config, *index, *addresses, func(id dutyID) {
		fmt.Printf("operator %d: quorum for slot %d, %s, validator %d\n", *index, id.slot, id.dutyType, id.validator)
	})
	if err == nil && *isFirstStart {
		err = scheduler.InitStore(config)
	}
	return node, err
}

func serveNode(node *operatorNode) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	server := &http.Server{Addr: node.addresses[node.index], Handler: node.collector, ReadTimeout: 10 * time.Second}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { server.Close() })
	group.Go(server.ListenAndServe)
	group.Go(func() error { return node.performDuties(ctx) })
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
