// Package host shows patterns for a Go host of dutyd. Each takes a [duty.Source], so it works with the library and with
// the daemon. docs/embedding.md lists a host's obligations. [StartLog] keeps a restart from repeating a duty.
//
// # From Charon
//
// These are the calls of core/scheduler at commit 8711e314.
//
//   - Run and Stop: Run(ctx), and cancelling ctx.
//   - SubscribeSlots: slot events. Skip those with status Missed.
//   - SubscribeDuties: [DutyStore.Run]. core.Duty is Event.Type and Event.Slot, and DutyDefinitionSet is
//     Event.Definitions by PublicKey. Omit SyncMessage, which Charon's validator client starts.
//   - GetDutyDefinition: [DutyStore.WaitForDefinitions].
//   - HandleChainReorgEvent: not needed.
//   - HandleHeadEvent and RegisterFetcherFetchOnly: at HeadNotice, the host's early fetch with definitions from a
//     query.
//   - BuilderRegistrationProvider: the host submits registrations on slot events.
//   - The lock's validators: Config.Validators, by distributed public key and not by key share.
//
// # From SSV
//
// These are the calls of operator/duties at commit 304ef0af. SSV's runners do their own waiting, so it needs
// [NewZeroOffsets].
//
//   - Start and Wait: Run(ctx).
//   - SlotTickerProvider: slot events.
//   - ExecuteDuties: duty events with status Fired. Deadline bounds the start of a duty, and the host sets its timeout.
//   - ExecuteCommitteeDuties and HandleHeadEvent: [AttestOnBlock], with the committee ID as the cluster.
//   - The dutystore's ValidatorDuty, SyncCommitteeDuties.Duty, CommitteeSlotDuties and SlotIndices: the fired events,
//     then a query. SSV's nil is either NotAssigned or Unresolved.
//   - The dutystore's IsEpochSet and IsEpochStale: EpochNotice.
//   - ValidatorProvider and IndicesChgCh: SetValidators.
package host
