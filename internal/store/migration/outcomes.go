// Package migration decodes what only earlier releases wrote: the blocks and files of format 1, and it names the
// outcome files of format 2. It is frozen: the stores in ../testdata must always open whole.
package migration

// Format 2 kept the outcomes that waited for a commit in a file of the data directory. While that refused them, it
// kept firings in a runtime file. frame.DecodeOutcomes reads both.
const (
	OutcomesName           = "outcomes"
	FiredOutcomesExtension = ".outcomes"
)
