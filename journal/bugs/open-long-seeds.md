# Open: the failures of 3,000 long seeds

- **Found by** seeds 9000001 to 9003000 with 1,000 slots, at `eccfcdf`. 113 fail. A model traced these five:

| Seed | Failure | Cause |
|-|-|-|
| 9000972 | Busy loop | [Fixed](earliest-stands-still.md) |
| 9000442 | A firing before its due time | A reboot with a clock 840 ms fast |
| 9001354 | An aggregation fires twice | [Fixed](slow-clock-repeats-after-corruption.md) |
| 9001600 | A sync message fires twice | [Fixed](fast-clock-firing-repeats-after-power-loss.md) |
| 9002436 | A subscriber lacks a stored event | [The checker's error](checker-requires-a-wiped-record.md) |

- **Not traced:** 9002476 and 9002740 fire a proposal for a validator that has none. Most others have a stale answer or a lost or late firing.
