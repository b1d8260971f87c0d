# A change of the list costs the change

## Problem

A duty set refers to the validator columns that it was fetched for. After one of 400,000 validators was removed, every query filtered
its slot again with a binary search per row, and cluster queries fell from 1,586 to 126 per second on one connection. A reload took two to three
times as long as parsing the list.

## Queries

Rebuilding each set at the reload would put an estimated 3 to 8 ms per set before the actor can use the list, and need another step in the state
machine. Instead a set caches what follows from it and a registry: the uncovered validators and clusters at the first call, and a slot's
managed rows and cluster index at that slot's first query. An index of the whole registry by cluster was rejected, because every reload would
build it, and a large cluster would cost a search per member. Cluster queries ran at 2,916 per second before a removal and 3,658 after.

## Reloads

`BenchmarkRegistry` at 400,000 public keys in random order, on a busy machine; single runs, in ms:

| Step | Remove one | Confirm one added |
|-|-|-|
| A binary search per key; a lookup sorts all columns again | 707 | 94 |
| A temporary hash table; a lookup merges the added rows | 295 | 21 |
| Hashing, probing and comparing in separate passes | 160 | |

The first table spent 70% of its time on two dependent cache misses per key. Separate passes let the processor overlap them.

The whole reload still takes 1.6 to 2.0 times the parse, against a target of 1.5. In a profile of the daemon, parsing is 34%, this join and the
new columns 16%, and writing the list to the store 10%.

## Later: hashing once, and cluster IDs in columns

A profile of one reload at 400,000 public keys, in ms of CPU: parsing 500, two digests 90, the new registry 270, storing it 290.

- The digest was computed before and after parsing, to notice an edit in between. It now covers the bytes that the parser reads: 90 to 25.
- Cluster IDs were a map, which each reload built, each save sorted, each start rebuilt and each garbage collection traversed. They are now the sorted
  columns that the store already had. Writing the list went from 200 to 55, and the new registry from 270 to about 190.

Together, adding a validator went from 2.2 to 1.2 and 1.3 times the parse. A removal takes 1.8 and 1.9 times, because it also waits until the list
is stored. A bare write and sync of that size takes 60 to 150 ms. In three runs at `ce0d258`, adding took 1.37, 1.44 and 1.60 times the parse, and removing 1.91, 1.65 and 1.63.
Storing only the change would need a log of list changes, and was not built.
