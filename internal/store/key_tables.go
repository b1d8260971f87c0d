package store

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/store/keytable"
)

const (
	keyTableExtension = ".keys"
	// maxCachedTableCount holds a base and its overlay. The current tables do not count.
	maxCachedTableCount = 2
)

func getKeyTableName(id uint64) string { return fmt.Sprintf("%016x%s", id, keyTableExtension) }

// keyTableCache holds the key tables that are in memory. It is safe for concurrent use.
type keyTableCache struct {
	currentMutex sync.Mutex
	// current holds the durable tables that new records refer to.
	current keytable.Stack

	// listedNames is that of the newest list. It is usually equal to the base table, and then spares a copy and reads.
	listedNames atomic.Pointer[keytable.Names]

	// mutex guards recent. It is held during a read, so that concurrent readers share it. Commit does not take it.
	mutex sync.Mutex
	// recent holds the tables that were read, least recently used first.
	recent keytable.Stack
}

func (c *keyTableCache) getCurrent() keytable.Stack {
	c.currentMutex.Lock()
	defer c.currentMutex.Unlock()
	return c.current
}

func (c *keyTableCache) getListedNames() *keytable.Names {
	return cmp.Or(c.listedNames.Load(), &keytable.Names{})
}

func (c *keyTableCache) setListedNames(registry *dutyset.Registry) keytable.Names {
	var names keytable.Names
	names.Indices, names.Clusters, names.PublicKeys = registry.GetColumns()
	c.listedNames.Store(&names)
	return names
}

func (c *keyTableCache) setCurrent(tables keytable.Stack) {
	c.currentMutex.Lock()
	defer c.currentMutex.Unlock()
	c.current = tables
}

// loadKeyTables returns the stack of ids.
func (c *catalog) loadKeyTables(ids []uint64) (tables keytable.Stack, err error) {
	tables = make(keytable.Stack, len(ids))
	for level, id := range ids {
		if tables[level], err = c.loadKeyTable(id); err != nil {
			return nil, err
		}
	}
	return tables, nil
}

func (c *catalog) loadKeyTable(id uint64) (table *keytable.Table, err error) {
	cache, hasID := &c.keyTables, func(table *keytable.Table) bool { return table.ID == id }
	current := cache.getCurrent()
	if index := slices.IndexFunc(current, hasID); index >= 0 {
		return current[index], nil
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if index := slices.IndexFunc(cache.recent, hasID); index >= 0 {
		table = cache.recent[index]
	} else if err = c.directory.readFile(getKeyTableName(id), func(reader *fileReader) (err error) {
		table, err = keytable.Read(reader.newStream(0), id, cache.getListedNames())
		return err
	}); err != nil {
		return nil, err
	}
	cache.recent = append(slices.DeleteFunc(cache.recent, hasID), table)
	cache.recent = slices.Delete(cache.recent, 0, max(len(cache.recent)-maxCachedTableCount, 0))
	return table, nil
}

// verifyInheritedKeyTables returns the tables of an earlier process if all of their content is intact and durable, or
// else none.
// They are in use while their keys are verified, because inline names would delay the first firing by 30 ms at
// 1,000,000 validators.
func (s *Store) verifyInheritedKeyTables(ids []uint64) (keytable.Stack, error) {
	tables, err := s.catalog.loadKeyTables(ids)
	for _, table := range tables {
		// A restore or a move has copied the file without a sync, and new records are unreadable without it.
		if s.directory.syncFile(getKeyTableName(table.ID)) != nil {
			return nil, nil //nolint:nilerr // The caller writes new tables.
		}
	}
	s.catalog.keyTables.setCurrent(tables)
	for _, table := range tables {
		if err == nil {
			err = s.directory.verifyKeys(s.stateContext, table)
		}
	}
	if err != nil {
		s.catalog.keyTables.setCurrent(nil)
		return nil, ignoreCorruption(err)
	}
	return tables, nil
}

func (d *dataDirectory) verifyKeys(ctx context.Context, table *keytable.Table) error {
	return d.readFile(getKeyTableName(table.ID), func(reader *fileReader) error {
		return table.VerifyKeys(pacing.NewReader(ctx, reader.newStream(table.GetKeyOffset(0))))
	})
}

// saveKeyTables makes saver.keyTables name the confirmed validators of registry.
func (s *Store) saveKeyTables(registry *dutyset.Registry) (err error) {
	saver := &s.saver
	if saver.inheritedTableIDs != nil {
		saver.keyTables, err = s.verifyInheritedKeyTables(saver.inheritedTableIDs)
		if err != nil {
			return err
		}
		saver.inheritedTableIDs = nil
	}
	if registry == nil || registry == saver.keyTableSource {
		return nil
	}
	tables, added, err := saver.keyTables.PlanUpdate(s.stateContext, s.catalog.keyTables.setListedNames(registry))
	if err != nil {
		return err
	}
	if len(added.Indices) > 0 {
		id := s.directory.fileSystem.GenerateID()
		if err := s.writeStateFile(getKeyTableName(id), func(writer io.Writer) error {
			table, err := keytable.Write(s.stateContext, writer, id, added)
			tables = append(tables, table)
			return err
		}); err != nil {
			return err
		}
	}
	saver.keyTables, saver.keyTableSource = tables, registry
	return nil
}
