// Package upgrade runs release 0.1.0 and this version on one data directory, and the release's examples against this
// version's library. Run it with `make test-upgrade`.
package upgrade
