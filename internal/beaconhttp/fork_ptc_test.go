package beaconhttp_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

func TestForkEpochPTCDependentRoot(t *testing.T) {
	// Gloas starts in epoch 8. A root is named by its first byte: 7 is R(7), 8 is R(8), 99 is on another branch, and 0
	// fails the request.
	type rootsByPath map[string][]byte
	for name, test := range map[string]struct {
		epoch        duty.Epoch
		responses    rootsByPath
		expectedRoot byte
	}{
		"specified root":          {8, rootsByPath{"attester/9": {8}, "ptc/8": {8}}, 8},
		"attester root":           {8, rootsByPath{"attester/9": {8, 8}, "ptc/8": {7}, "attester/8": {7}}, 8},
		"reorg before the duties": {8, rootsByPath{"attester/9": {8}, "ptc/8": {99}, "attester/8": {7}}, 99},
		"reorg between probes":    {8, rootsByPath{"attester/9": {8, 99}, "ptc/8": {7}, "attester/8": {7}}, 7},
		"clock before the fork":   {8, rootsByPath{"attester/9": {0}, "ptc/8": {7}}, 7},
		"last probe fails":        {8, rootsByPath{"attester/9": {8, 0}, "ptc/8": {7}, "attester/8": {7}}, 7},
		"epoch after the fork":    {9, rootsByPath{"ptc/9": {8}}, 8},
	} {
		t.Run(name, func(t *testing.T) {
			slot := testSpec.FirstSlot(test.epoch) + 3
			client := newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
				path := strings.TrimPrefix(r.URL.Path, "/eth/v1/validator/duties/")
				roots := test.responses[path]
				if len(roots) == 0 {
					t.Fatalf("unexpected request for %s", path)
				}
				if test.responses[path] = roots[1:]; roots[0] == 0 {
					http.Error(w, "invalid epoch", http.StatusBadRequest)
					return
				}
				rows := ""
				if strings.HasPrefix(path, "ptc/") {
					rows = fmt.Sprintf(`{"pubkey":"%s","validator_index":"1","slot":"%d"}`, getPublicKey(1), slot)
				}
				fmt.Fprintf(w, `{"dependent_root":"%s","data":[%s]}`, duty.Root{roots[0]}, rows)
			})
			request := newDutyRequest(t, dutyset.PTCEndpoint, 2)
			request.Spec, request.Epoch = &duty.ChainSpec{SlotsPerEpoch: 32, GloasForkEpoch: 8}, test.epoch
			request.ProbesForkRoot = true
			set := executeRequest(t, client, request).Set
			checkDuty(t, set, duty.Definition{ValidatorIndex: 1, Slot: slot})
			if expected := (duty.Root{test.expectedRoot}); set.DependentRoot != expected {
				t.Errorf("dependent root = %s, expected %s", set.DependentRoot, expected)
			}
			for path, roots := range test.responses {
				if len(roots) > 0 {
					t.Errorf("%d expected requests for %s were not sent", len(roots), path)
				}
			}
		})
	}
}
