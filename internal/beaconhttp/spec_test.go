package beaconhttp_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
)

const (
	minimalSpec = `"SECONDS_PER_SLOT":"2","SLOTS_PER_EPOCH":"32"`
	healthBody  = `{"data":{"head_slot":"71","sync_distance":"3","is_syncing":false}}`
)

var genesisMembers = fmt.Sprintf(`"genesis_time":"1606824023","genesis_validators_root":"%s"`, testRoot)

// fetchDocument answers request with the members of "data".
func fetchDocument(t *testing.T, request exchange.Request, members string) exchange.Response {
	return newBodyClient(t, `{"data":{`+members+`}}`).Execute(t.Context(), request, nil)
}

func fetchSpec(t *testing.T, members string) exchange.Response {
	return fetchDocument(t, exchange.Request{Kind: exchange.FetchSpec}, members)
}

func fetchGenesis(t *testing.T, members string) exchange.Response {
	return fetchDocument(t, exchange.Request{Kind: exchange.FetchGenesis}, members)
}

func newOffsets(milliseconds ...time.Duration) (offsets [duty.TypeCount]time.Duration) {
	for dutyType, value := range milliseconds {
		offsets[dutyType] = value * time.Millisecond
	}
	return offsets
}

func TestSpecIsParsedAndValidated(t *testing.T) {
	const never = duty.FarFutureEpoch
	for members, expected := range map[string]duty.ChainSpec{
		minimalSpec: {
			SlotDuration: 2 * time.Second, SlotsPerEpoch: 32, EpochsPerSyncCommitteePeriod: 256, AltairForkEpoch: never,
			FuluForkEpoch: never, GloasForkEpoch: never,
			Offsets: newOffsets(0, 667, 1333, 667, 1333, 1500), GloasOffsets: newOffsets(0, 500, 1000, 500, 1000, 1500),
		},
		// Both duration keys, arrays, a misspelled key and an unscheduled fork.
		`"SECONDS_PER_SLOT":"6","SLOT_DURATION_MS":"12000","SLOTS_PER_EPOCH":"32","BLOB_SCHEDULE":[{"EPOCH":"1"}],"AGGREGRATE_DUE_BPS":"1",
		"ALTAIR_FORK_EPOCH":"74240","FULU_FORK_EPOCH":"411392","GLOAS_FORK_EPOCH":"18446744073709551615"`: {
			SlotDuration: 12 * time.Second, SlotsPerEpoch: 32, EpochsPerSyncCommitteePeriod: 256, AltairForkEpoch: 74240,
			FuluForkEpoch: 411392, GloasForkEpoch: never,
			Offsets: newOffsets(0, 4000, 8000, 4000, 8000, 9000), GloasOffsets: newOffsets(0, 3000, 6000, 3000, 6000, 9000),
		},
		`"SLOT_DURATION_MS":"1000","SLOTS_PER_EPOCH":8,"EPOCHS_PER_SYNC_COMMITTEE_PERIOD":"4","ALTAIR_FORK_EPOCH":"0","FULU_FORK_EPOCH":"1","GLOAS_FORK_EPOCH":"2",
		"ATTESTATION_DUE_BPS":"14","AGGREGATE_DUE_BPS":"15","SYNC_MESSAGE_DUE_BPS":"30","CONTRIBUTION_DUE_BPS":"40","PAYLOAD_ATTESTATION_DUE_BPS":"50",
		"ATTESTATION_DUE_BPS_GLOAS":"60","AGGREGATE_DUE_BPS_GLOAS":"70","SYNC_MESSAGE_DUE_BPS_GLOAS":"80","CONTRIBUTION_DUE_BPS_GLOAS":"90"`: {
			SlotDuration: time.Second, SlotsPerEpoch: 8, EpochsPerSyncCommitteePeriod: 4, FuluForkEpoch: 1, GloasForkEpoch: 2,
			Offsets: newOffsets(0, 1, 2, 3, 4, 5), GloasOffsets: newOffsets(0, 6, 7, 8, 9, 5),
		},
	} {
		expected.GenesisTime, expected.GenesisValidatorsRoot = time.Unix(1606824023, 0).UTC(), testRoot
		response := fetchSpec(t, members)
		if response.Err != nil ||
			*exchange.CombineSpec(fetchGenesis(t, genesisMembers).Genesis, response.Parameters) != expected {
			t.Errorf("spec = %+v with error %v, expected %+v", response.Parameters, response.Err, expected)
		}
	}
}

func TestInvalidSpecIsAnError(t *testing.T) {
	for members, expected := range map[string]string{
		`"SLOTS_PER_EPOCH":"32"`:                                 "SECONDS_PER_SLOT are both missing",
		`"SECONDS_PER_SLOT":"2"`:                                 "SLOTS_PER_EPOCH is missing",
		`"SECONDS_PER_SLOT":"0","SLOTS_PER_EPOCH":"32"`:          "SECONDS_PER_SLOT is 0, expected 1 to 3600",
		`"SECONDS_PER_SLOT":"2","SLOTS_PER_EPOCH":"99999999999"`: "SLOTS_PER_EPOCH is 99999999999",
		minimalSpec + `,"SLOT_DURATION_MS":"12"`:                 "SLOT_DURATION_MS is 12",
		minimalSpec + `,"EPOCHS_PER_SYNC_COMMITTEE_PERIOD":"0"`:  "EPOCHS_PER_SYNC_COMMITTEE_PERIOD is 0",
		minimalSpec + `,"AGGREGATE_DUE_BPS":"10000"`:             "AGGREGATE_DUE_BPS is 10000",
		minimalSpec + `,"GLOAS_FORK_EPOCH":"soon"`:               "GLOAS_FORK_EPOCH is not an unsigned",
	} {
		checkFailure(t, fetchSpec(t, members), 200, expected)
	}
	checkFailure(t, fetchGenesis(t, `"genesis_time":"1"`), 200, `"genesis_validators_root" is missing`)
	for _, seconds := range []string{"0", "1606824023000"} {
		checkFailure(t, fetchGenesis(t, strings.Replace(genesisMembers, "1606824023", seconds, 1)), 200,
			"genesis_time is "+seconds)
	}
}

func TestSyncStatusStandsInForTheHeader(t *testing.T) {
	request := exchange.Request{Kind: exchange.FetchHead, IsFallback: true}
	// is_syncing is ignored, and is_optimistic and el_offline can be absent.
	for replacement, isOptimistic := range map[string]bool{
		`false`: false, `true`: false, `false,"is_optimistic":true,"el_offline":false`: true,
	} {
		head := executeRequest(t, newBodyClient(t, strings.Replace(healthBody, "false", replacement, 1)), request).Head
		if expected := (exchange.HeadHeader{Slot: 71, IsOptimistic: isOptimistic}); head != expected {
			t.Errorf("head = %+v, expected %+v", head, expected)
		}
	}
	for body, expected := range map[string]string{
		`{}`: `"data" is missing`, `{"data":null}`: `data: "{" expected`, `{"data":{}}`: `"head_slot" is missing`,
	} {
		checkFailure(t, newBodyClient(t, body).Execute(t.Context(), request, nil), 200, expected)
	}
}

func TestScheduledSlotDurationIsParsed(t *testing.T) {
	for members, expected := range map[string]string{
		`"SLOT_DURATION_SCHEDULE":[]`: "[]",
		`"SLOT_DURATION_SCHEDULE":[{"EPOCH":"0","SLOT_DURATION_MS":"2000"},{"EPOCH":"18446744073709551615","SLOT_DURATION_MS":"1000"}]`:             "[]",
		`"SLOT_DURATION_SCHEDULE":[{"EPOCH":"5","SLOT_DURATION_MS":"2000"},{"EPOCH":9,"SLOT_DURATION_MS":500},{"EPOCH":7,"SLOT_DURATION_MS":1000}]`: "[{7 1s} {9 500ms}]",
		`"SLOT_DURATION_MS":"1000","SLOT_DURATION_SCHEDULE":[{"EPOCH":"0","SLOT_DURATION_MS":"2000"},{"EPOCH":"7","SLOT_DURATION_MS":"1000"}]`:      "[{7 1s}]",
		`"SLOT_DURATION_MS_EIP7782":"1000"`:                          "[]",
		`"SLOT_DURATION_MS_EIP7782":"1000","EIP7782_FORK_EPOCH":"8"`: "[{8 1s}]",
	} {
		response := fetchSpec(t, minimalSpec+","+members)
		require.NoError(t, response.Err)
		spec := response.Parameters
		changes := fmt.Sprint(spec.SlotSchedule.ListStartedChanges(duty.FarFutureEpoch))
		if spec.SlotDuration != 2*time.Second || changes != expected {
			t.Errorf("%s: spec = %+v, expected 2 s slots with the changes %s", members, spec, expected)
		}
	}
	longSchedule := minimalSpec
	for epoch := 1; epoch <= 6; epoch++ {
		longSchedule += fmt.Sprintf(`,"F%d_FORK_EPOCH":"%[1]d","SLOT_DURATION_MS_F%[1]d":"%[1]d00"`, epoch)
	}
	checkFailure(t, fetchSpec(t, longSchedule), 200, "changes 6 times, expected at most 5")
	checkFailure(t, fetchSpec(t, minimalSpec+`,"SLOT_DURATION_SCHEDULE":[7]`), 200,
		"SLOT_DURATION_SCHEDULE is not an array of objects")
	checkFailure(t, fetchSpec(t, minimalSpec+`,"SLOT_DURATION_SCHEDULE":[{"EPOCH":"7"}]`), 200,
		"SLOT_DURATION_SCHEDULE.SLOT_DURATION_MS is not an unsigned")
}
