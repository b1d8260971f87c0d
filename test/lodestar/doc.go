// Package lodestar tests the dutyd binary against a real Lodestar beacon node. Run it with `make test-lodestar`.
package lodestar
