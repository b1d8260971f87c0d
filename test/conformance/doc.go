// Package conformance checks dutyd against other projects' implementations of its formats. It is a separate module,
// so that their dependencies stay out of the builds of programs that import dutyd.
package conformance
