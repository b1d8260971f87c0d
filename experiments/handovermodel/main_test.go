package main

import "testing"

// The cases with faults take minutes, and run only with the command.
func TestCasesWithoutFaults(t *testing.T) {
	for _, c := range listCases() {
		if c.maxFaults > 0 {
			continue
		}
		t.Run(c.name, func(t *testing.T) {
			if r := c.findCounterexample(); (r.trace == nil) != c.isExpectedSafe || r.trace == nil && !r.hasMovedDuty {
				t.Errorf("the result is %+v, expected safe to be %t", r, c.isExpectedSafe)
			}
		})
	}
}
