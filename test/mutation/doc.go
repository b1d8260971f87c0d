// Package mutation shows that the checks can fail. It plants defects in copies of production files, builds them with
// the go command's -overlay flag, and requires dutysim's checker or a named test to catch each one.
//
// `go test` checks only that every replacement still matches its source. `make test-mutation` runs the mutants.
package mutation
