package store

import (
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/keytable"
)

// resolveNames sets the candidates from the filter's cluster and validator.
func (q *query) resolveNames() (err error) {
	q.cluster = record.NewClusterKey(q.filter.Cluster)
	if q.filter.Cluster != "" {
		if err := q.findCluster(); err != nil {
			return err
		}
	}
	if validator := q.filter.Validator; validator != nil {
		q.candidates = []duty.ValidatorIndex{validator.Index}
		if !validator.PublicKey.IsZero() {
			q.candidates[0], err = q.findIndex(validator.PublicKey)
		}
	}
	return err
}

func (q *query) findCluster() error {
	isKnown := false
	// Every table of the selected slots contributes candidates. The others only tell whether the cluster exists.
	for _, slots := range [...]frame.SlotRange{q.slots, getAllSlots()} {
		if _, err := q.visitKeyTables(slots, func(table *keytable.Table) (bool, error) {
			for position, cluster := range table.Clusters {
				if cluster == q.cluster {
					q.candidates, isKnown = append(q.candidates, table.Indices[position]), true
				}
			}
			return isKnown && slots != q.slots, nil
		}); err != nil || isKnown {
			q.candidates = slices.Compact(slices.Sorted(slices.Values(q.candidates)))
			return err
		}
	}
	isKnown, err := q.visitInlineRows(withClusters, func(rows *record.Rows) bool {
		return slices.Contains(rows.Clusters, q.cluster)
	})
	if err == nil && !isKnown {
		return fmt.Errorf("no record has cluster %q", q.filter.Cluster)
	}
	return err
}

// findIndex maps publicKey to an index, because missed events have no definitions.
func (q *query) findIndex(publicKey duty.PublicKey) (index duty.ValidatorIndex, err error) {
	isFound, err := q.visitKeyTables(getAllSlots(), func(table *keytable.Table) (bool, error) {
		for _, position := range table.ListKeyCandidates(publicKey) {
			if candidate, err := q.newKeyReader().readKey(table, position); err != nil || candidate == publicKey {
				index = table.Indices[position]
				return true, err
			}
		}
		return false, nil
	})
	if !isFound && err == nil {
		isFound, err = q.visitInlineRows(withDefinitions, func(rows *record.Rows) bool {
			rowIndex := slices.IndexFunc(rows.Definitions, func(d duty.Definition) bool { return d.PublicKey == publicKey })
			if rowIndex >= 0 {
				index = rows.Validators[rowIndex]
			}
			return rowIndex >= 0
		})
	}
	if !isFound && err == nil {
		err = fmt.Errorf("no record has public key %s", publicKey)
	}
	return index, err
}

// visitKeyTables calls visit for the key tables of slots, newest first, until it returns true or an error.
// The tables in use count for every range, so that a validator is known before its first record.
func (q *query) visitKeyTables(
	slots frame.SlotRange, visit func(*keytable.Table) (bool, error),
) (isDone bool, err error) {
	m, err := readManifest(q.catalog.directory)
	contents := q.catalog.getContents(slots)
	contents.IncludeContents(frame.Contents{KeyTables: m.KeyTables})
	for index := len(contents.KeyTables) - 1; index >= 0 && !isDone && err == nil; index-- {
		var table *keytable.Table
		if table, err = q.catalog.loadKeyTable(contents.KeyTables[index]); err == nil {
			isDone, err = visit(table)
		} else if ignoreCorruption(err) == nil {
			if id := contents.KeyTables[index]; slices.Contains(m.KeyTables, id) || q.probeKeyTableInUse(id) {
				q.keyTableErr = err
			}
			err = nil
		}
	}
	return isDone, err
}

// probeKeyTableInUse reports whether a log that exists refers to a key table. The tables of pruned logs are deleted.
func (q *query) probeKeyTableInUse(id uint64) bool {
	users := q.catalog.selectSegments(func(s *segment) bool { return slices.Contains(s.Contents.KeyTables, id) })
	return slices.ContainsFunc(users, func(s *segment) bool { return q.probeLogExists(s.Number) })
}

// visitInlineRows calls visit for the rows of the segments with inline names until it returns true. It starts with
// the selected slots.
func (q *query) visitInlineRows(detail rowDetail, visit func(*record.Rows) bool) (isDone bool, err error) {
	for _, slots := range slices.Compact([]frame.SlotRange{q.slots, getAllSlots()}) {
		isDone, err = q.visitEvents(slots, func(contents frame.Contents) bool {
			return contents.HasInlineNames
		}, func(event *locatedEvent) (bool, error) {
			if !event.hasRows() || !event.hasInlineNames {
				return false, nil
			}
			rows, err := q.readRows(event, detail, nil)
			return rows != nil && visit(rows), err
		})
		if isDone || err != nil {
			break
		}
	}
	return isDone, err
}
