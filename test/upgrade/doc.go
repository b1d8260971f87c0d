// Package upgrade runs the earlier releases and this version on one data directory, and the examples of 0.1.0 against
// this version's library. Run it with `make test-upgrade`.
package upgrade
