package daemon

import (
	"context"
	"errors"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/settings"
)

// redactingNode keeps the credentials of a --validators URL out of the error of a release.
type redactingNode struct{ duty.HandoverNode }

func (n redactingNode) ReleaseValidators(
	ctx context.Context, request duty.ReleaseRequest,
) (duty.HandoverReceipt, error) {
	receipt, err := n.HandoverNode.ReleaseValidators(ctx, request)
	if err != nil && settings.RedactURLs(err.Error()) != err.Error() {
		err = errors.New(settings.RedactURLs(err.Error()))
	}
	return receipt, err
}

func (s *startingScheduler) getHandoverNode() (duty.HandoverNode, error) {
	current, err := s.waitForStart()
	return redactingNode{current}, err
}
