#!/usr/bin/env bash
# Runs the plans of PLAN_LIST with other seeds, and prints one totals file for `seeds compare`. A plan runs with the
# seeds 301 to 304. The mark 100 after its name adds 101 to 104, and the mark 200 adds 201 to 206.
# Usage: [ABLATED_SWITCHES=...] run_plans.sh SEEDS_BINARY PLAN_LIST
set -euo pipefail
totals_path=$(mktemp)
trap 'rm "$totals_path"' EXIT
first_line=1
for seed in {101..104} {201..206} {301..304}; do
	mapfile -t plans < <(awk -v mark="${seed:0:1}00" \
		'mark == 300 || $2 == mark || $3 == mark { print "internal/sim/deterministic/testdata/" $1 ".yaml" }' "$2")
	: >"$totals_path"
	"$1" run "${plans[@]}" --set "seed=$seed" --messages 0 --totals-file "$totals_path" >&2 || test -s "$totals_path"
	tail -n "+$first_line" "$totals_path" | sed "s/\.yaml,/@$seed,/"
	first_line=2
done
