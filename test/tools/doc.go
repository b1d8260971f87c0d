// Package tools checks the operator's commands against what then happens, on seeded fleets in virtual time. The race
// detector would need minutes for a seed, so it omits these tests.
package tools
