package host

import (
	"context"
	"errors"
	"time"

	"bifrost.internal/dutyd/duty"
)

// readRetryDelay separates the attempts to read a slot from a failing disk.
const readRetryDelay = 50 * time.Millisecond

// consumeEvents calls handleEvent until it or the subscription fails.
func consumeEvents(ctx context.Context, source duty.Source, options duty.SubscribeOptions, handleEvent func(duty.Event) error) error {
	subscription, err := source.OpenSubscription(ctx, options)
	if err != nil {
		return err
	}
	defer subscription.Close()
	for {
		event, err := subscription.Next(ctx)
		if errors.Is(err, duty.ErrStoreRead) {
			time.Sleep(readRetryDelay)
			continue
		} else if err == nil {
			err = handleEvent(event)
		}
		if err != nil {
			return err
		}
	}
}
