// Package fatal ends a benchmark or an experiment at its first error. The daemon and the library do not use it.
package fatal

import "log"

// ExitOnError logs err and ends the process, unless err is nil.
func ExitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// RequireValue returns value after ExitOnError(err).
func RequireValue[T any](value T, err error) T {
	ExitOnError(err)
	return value
}
