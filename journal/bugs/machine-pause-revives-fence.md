# Open: a virtual machine's pause moves a fence

- **Found by** a model tester.
- **Symptom:** A downtime of 2 s, a reboot or an addition in one epoch, and a pause of 12 s in the next: the rest of that epoch's attestations were `history_unknown`. A fence that still bars duties moves likewise.
- **Cause:** Each new clock dates the fences of this boot again from their counter values, in case the old one was slow. The counter stops during a pause, so that moves them later by its length. A fence that is over an epoch old on the counter bars nothing, wherever it moves.
- **Tried, and undone:** A fence's date was final once a head had followed its end, while most answering upstreams' heads and `Date` headers were not ahead of the clock.
- **Wrong guess:** That a later date could prevent no repeat, because the node already fires unfenced on that clock. A model reviewer doubted the majority, and [the search](open-fence-limits.md#the-search) found this trace. A validator attests in slot 0. The host loses its store and reboots a slot slow, as does the one upstream of three that answers. The fence ends with the previous epoch and becomes final. The clocks are corrected, a reorg moves the attestation to slot 1, and it fires again.
- **Rejected:** A majority of the configured upstreams. That is safe in 6.4 million states if one of three shares the error, and has the same trace if two do. A sole upstream on the same host always shares it.
- **No fix exists:** The correction of a slow clock that the upstreams share gives the same counter, wall clock, heads and headers as a pause. The two tests below run the same inputs. A second attestation is worse than one operator's loss of an epoch, so the fence moves.
- **Test:** `TestCorrectionOfASlowClockMovesAnEndedFence`, and the expected failure `TestPauseOfTheMachineMovesNoFence` (`machine-pause-moves-a-fence`), in `internal/actor`.
