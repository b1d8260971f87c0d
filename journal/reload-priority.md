# Reloads have the lowest priority

Work that grows with the validator list is divided into parts of at most about a millisecond, and waits at a gate between them.
