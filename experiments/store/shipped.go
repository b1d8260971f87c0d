//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"errors"
	"path/filepath"
	"reflect"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store"
)

// encodedRowSize is the stored size of one row of newRandomRows.
const encodedRowSize = 57

// shippedEngine is the production store. Its commit includes the frame's encoding and the rollback marker.
type shippedEngine struct {
	*store.Store
	nextRecord       record.Record
	maintenanceError error
}

func newRandomRows(rowCount int) *record.Rows {
	rows := &record.Rows{Clusters: make([]record.ClusterKey, rowCount)}
	for validator := range duty.ValidatorIndex(rowCount) {
		definition := duty.Definition{ValidatorIndex: validator}
		_, _ = rand.Read(definition.PublicKey[:])
		rows.Validators, rows.Definitions = append(rows.Validators, validator), append(rows.Definitions, definition)
	}
	return rows
}

func openShippedStore(directory string, commitSize, _ int) (engine, error) {
	options := store.Options{DataDir: filepath.Join(directory, "data"), RuntimeDir: filepath.Join(directory, "run")}
	if err := store.Init(options); err != nil {
		return nil, err
	}
	opened, err := store.Open(context.Background(), options)
	return &shippedEngine{
		Store: opened, nextRecord: record.Record{Rows: newRandomRows(max(1, commitSize/encodedRowSize))},
	}, err
}

// prepareCommit does the work that the scheduler does between firing instants.
func (e *shippedEngine) prepareCommit() {
	previous := e.nextRecord.Rows
	e.nextRecord.Header.ID.Slot++
	e.nextRecord.Rows = &record.Rows{
		Validators: previous.Validators, Clusters: previous.Clusters, Definitions: previous.Definitions,
	}
	e.PrepareRows(e.nextRecord.Rows)
	e.maintenanceError = e.Maintain(0)
}

func (e *shippedEngine) commitBatch() error {
	return errors.Join(e.maintenanceError, e.Commit(record.Commit{Records: []record.Record{e.nextRecord}}))
}

func (e *shippedEngine) verifyLastCommit() error {
	history, err := e.LoadHistory(record.HistoryRequest{FromSlot: e.nextRecord.Header.ID.Slot})
	if err == nil && (len(history.Records) != 1 ||
		!reflect.DeepEqual(history.Records[0].Rows.Definitions, e.nextRecord.Rows.Definitions)) {
		return errors.New("the last commit differs from its record")
	}
	return err
}
