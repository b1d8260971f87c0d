package scheduler

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/actor"
)

// Errors that InitStore and Run wrap. Test for them with errors.Is.
var (
	// ErrStoreLocked means that another process, or another scheduler in this process, uses Config.DataDir.
	ErrStoreLocked = duty.ErrStoreLocked
	// ErrStoreExists means that InitStore found a store or its rollback marker, so this is not a first start.
	ErrStoreExists = duty.ErrStoreExists
	// ErrWrongChain means that Config.DataDir belongs to another chain than the upstreams or the configured network.
	ErrWrongChain = duty.ErrWrongChain
)

// ErrListUnavailable can be wrapped by the error of a [ValidatorLoader], so that Run starts with the stored list. Unless
// [Scheduler.GetStoredValidatorCount] reports that as current, the scheduler is not ready, and fires nothing until the
// list has been set, reloaded or polled.
var ErrListUnavailable = actor.ErrListUnavailable
