// Package repro runs the scripts that show open bugs on real processes. Run it with `make test-repro`.
//
// A script takes the directory of the binaries and that of the checkout. It exits with 1 if the bug shows, with 0 if
// the promise holds, and with 2 after an error of its own. With CONTROL=1 it leaves the trigger out. A fix replaces its
// script with a Go test, unless that would need the same processes.
package repro
