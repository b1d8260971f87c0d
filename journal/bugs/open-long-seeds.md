# Open: the failures of 3,000 long seeds

- **Found by** seeds 9000001 to 9003000 with 1,000 slots, at `eccfcdf`. 113 fail. A model traced these five:

| Seed | Failure | Cause |
|-|-|-|
| 9000972 | Busy loop | [Fixed](earliest-stands-still.md) |
| 9000442 | A firing before its due time | A reboot with a clock 840 ms fast |
| 9001354 | An aggregation fires twice | A corrupt store, and then a reboot with a clock 5 s slow |
| 9001600 | A sync contribution fires twice | A clock 96 s fast fired it early, as its last commit. After the correction and a reboot it fired again in its true slot. Why only that commit repeats was not found. The shrunk plan passes with the code and checker of 0.2.0. |
| 9002436 | A subscriber lacks a stored event | A clock 5 s fast, and a disk that was wiped a second later |

- **Not traced:** 9002476 and 9002740 fire a proposal for a validator that has none. Most others have a stale answer or a lost or late firing.
