package adapter

import (
	"cmp"
	"context"

	"bifrost.internal/dutyd/internal/exchange"
)

// maxDutyIndexCount seven-digit indices take 16 MB. Lodestar refuses bodies above 20 MiB. Further batches are sent one
// after the other.
const maxDutyIndexCount = 1_600_000

// progressRowCount rows take at most 256 KiB. Reporting each such part keeps a slow response from counting as lost,
// which would divide the link among its repetitions.
const progressRowCount = 512

// maxReducedBatchCount is the number of accepted batches after which an attempt tries the full size again, because the
// server's limit can have been lifted. A refusal costs one request, and the next attempt resumes.
const maxReducedBatchCount = 32

func (a *attempt) getBatchSize(maxIDCount int) int {
	if (a.request.IsLimitTentative && a.completedBatchCount > 0) || a.completedBatchCount >= maxReducedBatchCount {
		return maxIDCount
	}
	return min(cmp.Or(a.request.MaxIDCount, maxIDCount), maxIDCount)
}

// sendBatch calls send, which requests idCount validators and passes each row's result to recordRowResult.
func (a *attempt) sendBatch(ctx context.Context, idCount int, send func() error) error {
	a.hasRows = false
	err := context.Cause(ctx)
	if err == nil {
		err = send()
	}
	if a.rowErr != nil {
		// A client that goes on after the callback's error must not turn an invalid row into "no duty".
		err = wrapInvalidResponse(cmp.Or(err, a.rowErr))
	}
	if err != nil {
		a.response.FailedIDCount = idCount
		return err
	}
	a.markStarted()
	a.completedBatchCount++
	return nil
}

// recordRowResult records and returns the result of validating one row.
func (a *attempt) recordRowResult(err error) error {
	a.markStarted()
	a.rowCount++
	if a.rowCount%progressRowCount == 0 && a.onStarted != nil {
		a.onStarted()
	}
	if a.rowErr == nil {
		a.rowErr = err
	}
	return a.rowErr
}

func (a *attempt) markStarted() {
	if !a.hasRows && a.onStarted != nil {
		a.onStarted()
	}
	a.hasRows = true
}

// saveProgress is called after a failed batch. progress holds a builder with the rows of all batches so far. If the
// failed batch has added rows, their dependent root is unknown, and only the progress from before this attempt remains.
func (a *attempt) saveProgress(progress exchange.Progress) {
	switch {
	case a.rowErr != nil:
	case a.hasRows || progress.IDCount == a.getProgress().IDCount:
		a.response.Progress = a.request.Progress
	default:
		a.response.Progress = &progress
	}
}

// getProgress returns the progress that the attempt starts with.
func (a *attempt) getProgress() exchange.Progress {
	if a.request.Progress == nil {
		return exchange.Progress{}
	}
	return *a.request.Progress
}
