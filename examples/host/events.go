package host

import (
	"context"
	"errors"

	"bifrost.internal/dutyd/duty"
)

// consumeEvents calls handleEvent until it or the subscription fails.
func consumeEvents(
	ctx context.Context, source duty.Source, options duty.SubscribeOptions, handleEvent func(duty.Event) error,
) error {
	subscription, err := source.OpenSubscription(ctx, options)
	if err != nil {
		return err
	}
	defer subscription.Close()
	for {
		event, err := subscription.Next(ctx)
		if errors.Is(err, duty.ErrStoreRead) {
			continue
		} else if err == nil {
			err = handleEvent(event)
		}
		if err != nil {
			return err
		}
	}
}
