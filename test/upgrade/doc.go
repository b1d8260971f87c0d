// Package upgrade runs release 0.1.0 and this version on one data directory. Run it with `make test-upgrade`.
package upgrade
