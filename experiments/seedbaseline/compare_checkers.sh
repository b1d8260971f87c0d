#!/usr/bin/env bash
# Adds the checker of release 0.3.0 to the command `seeds` in SOURCE_DIRECTORY, a copy of this repository. Its `run` then
# draws only the faults that 0.3.0 knew, and prints each violation that only the old checker finds in the same history.
# Usage: experiments/seedbaseline/compare_checkers.sh SOURCE_DIRECTORY OUTPUT_FILE
set -euo pipefail

simulator=$(realpath "${1:?expected the path of a copy of the repository}")/internal/sim
output_file=$(realpath "${2:?expected the path of the output file}")
cd "$(git rev-parse --show-toplevel)"

mkdir "$simulator/oldchecker"
git archive 861022f:internal/sim/checker | tar -x -C "$simulator/oldchecker"
sed -i 's/maxListedViolations = 20/maxListedViolations = 300/' "$simulator"/{old,}checker/violation.go
sed -i 's/plan.GenerateScenario/plan.GeneratePrimaryScenario/' "$simulator/seeds/main.go"
sed -i 's/^\tfor _, count := range s.requestCounts {/\ts.printOldViolations(recorded, result)\n&/' "$simulator/deterministic/simulation.go"
cp experiments/seedbaseline/old_violations.go.txt "$simulator/deterministic/old_violations.go"
go build -C "$simulator" -o "$output_file" ./seeds
