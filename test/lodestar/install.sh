#!/bin/sh
# Installs Lodestar 2.2.0 into the directory $1, unless it is already there.
set -eu

node_version=$(node --version 2>/dev/null || echo none)
if [ "${node_version%%.*}" != v24 ]; then
	echo "Lodestar 2.2.0 needs Node.js 24 on PATH, but the version of node is $node_version. One way to get it:" >&2
	echo "  micromamba create -p DIR -c conda-forge nodejs=24 && export PATH=DIR/bin:\$PATH" >&2
	exit 1
fi

[ -e "$1/installed" ] && exit 0
npm install --prefix "$1" --ignore-scripts --no-audit --no-fund --loglevel=error @chainsafe/lodestar@2.2.0
touch "$1/installed"
