# A signer on a real chain

**Problem.** A signer that followed the manual of release 0.1.0 failed in three ways. A stock `EventSource` closed for good at a proxy's
502. A restart inside a slot lost a block with a stored cursor, and acted twice without one. And "act only before `deadline`", read as
a bound on every signature, left no quorum at ±500 ms. The Lodestar test could show none of this, because its chain had its own validators.

**Decision.** No cursor across restarts: read the open slot again, and skip the IDs whose duties have completed. The deadline bounds
only the start. `TestFourSignersDriveTheChainToFinality` makes the chain depend on four such signers.

| Question | Options | Choice |
|-|-|-|
| What stands for a threshold signature | Shares between peers; a combiner that counts firings; a combiner that counts open requests | The last. Peers need consensus on the block. With a plain count, a share outlives its signer, so a restart can lose nothing and the test could not fail. |
| What three shares must agree on | Also the dependent root; only the type, slot and definitions | The latter. The first version included the root and lost slot 1's attestations: Lodestar 1.5.1 names another root until its first block, so the fast and the slow operators fired equal duties under different roots. |
| When to reboot | Any epoch; epoch 3 | Epoch 3, the first whose predecessor is justified, so the first with an epoch lock. Epoch 2 is then finalized at slot 128 only if the lock saved the attestations. |
| Aggregations | Require each; require finality | Finality. Their window is 167 ms at 2 s slots, which a busy host can miss. |

Each run has 128 slots and takes 285 s. The host's 32 cores were fully loaded by other work.

| Run | Slots without a block | Result |
|-|-|-|
| As committed, twice, pinned to 2 cores | 104 to 108: the reboot and its fence | Epoch 2 finalized, nothing repeated |
| The operator at −500 ms reboots instead | 104 to 108 | The same |
| That reboot lasts from slot 90 to 100, across an epoch boundary | 90 to 100 | No attestation in the rest of epoch 3 and no finality. The fence requires this, and the dead operator leaves no margin. |
| A signer that stores the ID before the duty | 40, and 104 to 108 | Fails, as it should |
| A signer that does not read its stored IDs | 104 to 108 | Fails, as it should: a second share for slot 50's block |
| Release 0.1.0 | | Fails before any fault. Its clock check stopped an operator at slot 1, and slot 40's proposal never fired. |

The runs found no fault in the present scheduler.
