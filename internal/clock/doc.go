// Package clock turns raw clock samples into an interval that contains true time. It performs no I/O.
//
// Invariant: the interval covers the wall clock ± MaxDrift. The top of estimator.go explains the algorithm, and
// docs/clock.md the states.
//
// # Acceptance
//
// A head is current if it is at most two slots plus 3 s old. A majority of the upstreams accepts a provisional clock,
// if one of them has a current head. A Date header that is pending, imprecise or ahead postpones that until
// voteDuration after the start. Time sources that confirm the wall clock outweigh the Date headers and lift the limit
// of maxLeadEpochs, but never end a holdover.
//
// A Date header that is behind does not vote in these cases:
//
//   - It precedes the last commit, and there is no holdover.
//   - Its own upstream's head is early on it.
//   - An upstream is timely.
//
// # Fences
//
// Date headers that are ahead lengthen a fence if they are a majority, and lead by at most two slots plus 3 s. The
// first upstream that has or can still send one breaks a tie. Without an accepted clock or a recent commit, the lead
// wins it. While pending answers can form that majority, the duties that the fence could reach wait for up to 3 s.
package clock
