// Package store keeps what one node must remember: its duty records in a preallocated segment log, and the state that
// a start needs. It detects a data directory that has lost history. docs/store.md lists its files.
//
// Invariant: a commit that has returned without an error survives a power loss. Until its records expire, the next
// start either loads it or reports a history loss.
//
// It starts no goroutine and reads no clock. Its writers are Commit (with LoadHistory), Maintain and SaveState, and
// none waits for another. Load precedes them. The other methods are safe for concurrent use, and only Close waits for a
// write or a sync. So does a commit that finds the data directory changed.
//
// # Format 3
//
// u32 and u64 are little-endian, and other integers are LEB128. Package codec has the primitives:
//
//   - A block is its content, then the content's CRC-32C as u32.
//   - A column is a minimum, a bit width, then each value minus the minimum in that many bits.
//   - A sequence is a count, a mean step, then a column of the distances from that line. It can be searched in place.
//
// A log holds one frame per commit, then zeros. It ends when it is full (4 to 16 MiB), at 2,048 frames, at an eighth of
// the retention, after a failed commit, and with its process. Its first frame has a checkpoint that summarizes the 256
// segments before it, so a start reads only the newest log and one more per 256. A frame has these blocks:
//
//   - The header, of 52 bytes: "DUTY", the version as u32; a random file ID, its own offset, and the first and last
//     slot as u64; the lengths of the metadata and the rows as u32. Every version keeps it, so that a release refuses
//     later ones.
//   - The metadata: entries of kind, length and body, which package frame defines. Unknown kinds and trailing fields
//     are skipped.
//   - For each new set of rows, a sequence of validator indices, and a detail block: the IDs of up to two key tables,
//     the clusters and keys that they lack, columns of the slot and the committee fields, and sync committee indices.
//
// A record is stored as fired, or as unconfirmed if it is saved ahead. An outcome in a later frame, which aborts it or
// decides it, replaces it and keeps its rows if it has none. A cluster key is the first
// 8 bytes of the cluster ID's SHA-256. A key table lasts as long as the records that refer to it, and a list counts
// once a commit names it. Package dutyset encodes lists and sets. The two manifests are written in turn. Each is one
// block: length, sequence and head slot as u64, then JSON with the spec, the sets' keys, the key tables in use and the
// date of a list's lookup.
//
// Format 2 has the same frames. It stored each record as unconfirmed, and kept the outcomes that waited for a commit in
// unsynced files. The first commit takes over their content and deletes them.
//
// Format 1 has the same header, positional metadata, inline public keys, and outcomes in N.outcomes. Its files stay
// until they are pruned. testdata has a store of each format, which every release must open whole.
//
// The gaps are the holes between the complete ranges of the last commit. N.assignments holds the assignments of the
// gaps that end in the 256 slots before slot N. Each is a block with its first slot, its end slot, the end slot of its
// gap, its endpoint and a length as u64, and then the block of encodeAssignment. Endpoint 255 has the settings of a
// gap. A cluster list is one block with a count and the differences of the sorted keys. A reader treats an assignment
// or a list as unknown if it is damaged or missing, and reports that. Commits store the durable length of each
// N.assignments. The empty file N.pruned tells a pruned file from a lost one: pruning has deleted only files whose
// slots precede N.
//
// # The marker
//
// Its name is the first 16 bytes of the SHA-256 of the data directory's resolved path, in hex, plus ".marker". If the
// absolute form of the configured path differs, a second marker is named after that, and detects a symbolic link with a
// new target. Its first block is the same in every release: the SHA-256 of the boot ID, then store ID, segment number,
// log ID and end offset as u64. A block with the uptime of its last refresh follows.
// The clock record beside it ends in ".clock".
// While a removal of validators is not committed, a file that ends in ".removed" holds the body of a fence entry
// that names them, and a checksum. If that cannot be written, the marker is emptied to one byte.
// While commits fail, a file that ends in ".misses" holds their outcomes as one frame without key tables.
// The length of a sparse file that ends in ".withdrawn" names the sets whose root a reorg has replaced since the last
// manifest.
// With the Beacon API's gate, three files that end in ".signaturesN" take turns for 32 slots each. Every block there
// follows its length as u64. The first has the boot ID's SHA-256, then the store ID and the first complete slot as u64.
// Each other has a slot, and then the duty type, the validator and the u64 digest of each published signature.
//
// A store has lost history unless it reaches a marker of this boot. It also has if the marker is emptied, if a needed
// record is corrupt or pruned, or if an earlier loss has no durable fence.
package store
