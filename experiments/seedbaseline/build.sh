#!/usr/bin/env bash
# Builds the command `seeds` from the scheduler of release 0.3.0 and this checkout's generator, nodes and checker.
# Usage: experiments/seedbaseline/build.sh OUTPUT_FILE
set -euo pipefail

output_file=$(realpath "${1:?expected the path of the output file}")
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
cd "$(git rev-parse --show-toplevel)"

git archive 861022f | tar -x -C "$source_directory"
# The driver's request total and trace, and a request kind that they name and this scheduler never sends.
git show 13f51dd -- . ':!docs' ':!*_test.go' | patch --silent -p1 -d "$source_directory"
git archive 2c527fe internal/sim/deterministic/{simulation,trace}.go | tar -x -C "$source_directory"
# The driver's record of chain_reorg events.
git archive 8a29b8d5 internal/sim/deterministic/network.go | tar -x -C "$source_directory"
for path in upstream beacontest internal/sim/{bounds,checker,history,plan,report,seeds,deterministic/shrink.go}; do
	rm -rf "${source_directory:?}/$path"
	cp -r "$path" "$source_directory/$path"
done
# That release's ChainSpec has no slot schedule, and no seed draws one.
sed -i '/if config.ShortSlotDuration != 0 {/,/^\t}/d' "$source_directory/beacontest/chain.go"
go build -C "$source_directory" -o "$output_file" ./internal/sim/seeds
