// Command host is built as a separate module. It embeds the scheduler and prints its first fired attestation.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	_ "bifrost.internal/dutyd/client" // It must be importable too.
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	config := scheduler.Config{BeaconNodes: os.Args[1:], Validators: []duty.Validator{{Index: 2}}, RuntimeDir: "runtime"}
	checkError(scheduler.InitStore(config))
	s, err := scheduler.New(config)
	checkError(err)
	subscription, err := s.Subscribe(scheduler.SubscribeOptions{Types: []duty.Type{duty.Attester}})
	checkError(err)
	go func() {
		defer cancel()
		for {
			event, err := subscription.Next(ctx)
			checkError(err)
			if event.Status == duty.Fired {
				fmt.Println(event.Slot, event.Definitions[0].PublicKey)
				return
			}
		}
	}()
	checkError(s.Run(ctx))
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
