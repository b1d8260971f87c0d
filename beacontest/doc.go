// Package beacontest simulates an Ethereum chain and its beacon nodes, for tests.
//
// A Chain is a block tree and the duties that follow from it. A Node shows a Chain with latency, limited capacity, a
// wrong clock and faults. Both are functions of their configuration and of time, so they are also the ground truth
// against which a test checks a scheduler. A Node is reached through upstream.Client (Node.NewClient) or HTTP
// (Node.ServeHTTP, Node.NewHTTPClient). It needs no shutdown, and works under testing/synctest.
//
// Every instant in this package is a time.Duration of true time since genesis.
package beacontest

import (
	"math"
	"time"
)

// Never is later than every instant, and far enough from the end of the range to add a delay to it.
const Never time.Duration = math.MaxInt64 / 2
