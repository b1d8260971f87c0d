package adapter_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
)

// otherKeyClient serves validator 1 with the public key of validator 2, and keeps only the text of the callback's
// error.
type otherKeyClient struct{ upstream.Client }

func (otherKeyClient) GetAttesterDuties(
	_ context.Context, _ duty.Epoch, _ []duty.ValidatorIndex, addRow upstream.AddDutyFunc,
) (duty.Root, error) {
	return duty.Root{1}, errors.New(addRow(&duty.Definition{PublicKey: getPublicKey(2), ValidatorIndex: 1}).Error())
}

func TestKeyMismatchIsReportedThroughAClientThatDoesNotWrapErrors(t *testing.T) {
	response := adapter.Execute(t.Context(), otherKeyClient{}, newAttesterRequest(t), nil)
	if !errors.Is(response.Err, dutyset.ErrKeyMismatch) || response.StatusCode != exchange.StatusInvalidResponse {
		t.Errorf("the error is %v with status %d, expected ErrKeyMismatch in an invalid response",
			response.Err, response.StatusCode)
	}
}

func TestExitIsUnconfirmedIfTheValidatorAttestsOrIsExcluded(t *testing.T) {
	for _, isFallback := range []bool{false, true} {
		request := newAttesterRequest(t)
		request.Epoch, request.IsFallback = 1, isFallback
		unconfirmed := executeRequest(t, &stubClient{root: duty.Root{1}}, request).Set.ListUnconfirmed()
		if !slices.Equal(unconfirmed, []duty.ValidatorIndex{0}) {
			t.Errorf("IsFallback %t: the unconfirmed validators are %v, expected [0]", isFallback, unconfirmed)
		}
	}
}
