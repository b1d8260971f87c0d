package duty

import "errors"

// Errors that InitStore and Run wrap. Their texts continue a sentence that names the data directory.
var (
	// ErrStoreLocked means that another process, or another scheduler in this process, uses the data directory.
	ErrStoreLocked = errors.New("locked by another dutyd process")
	// ErrStoreExists means that InitStore found a store or its rollback marker, so this is not a first start.
	ErrStoreExists = errors.New("already has a store")
	// ErrWrongChain means that the data directory belongs to another chain than the upstreams or the configured
	// network.
	ErrWrongChain = errors.New("belongs to another chain")
)
