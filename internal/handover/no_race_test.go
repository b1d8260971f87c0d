//go:build !race

package handover_test

const hasRaceDetector = false
