#!/bin/sh
# Installs Lodestar 1.5.1 into the directory $1, unless it is already there.
# Needs Node.js 20 with headers, Python, make and g++.
set -eu

mkdir -p "$1"
cd "$1"
[ -e installed ] && exit 0

# Lodestar's version ranges now resolve to incompatible releases, so they are pinned.
echo '{"private": true}' >package.json
npm pkg set overrides.mortice=3.0.6 overrides.@multiformats/multiaddr@12=12.1.14
for name in api beacon-node config db fork-choice light-client params reqresp state-transition types utils validator; do
	npm pkg set "overrides.@lodestar/$name=1.5.1"
done
npm install --ignore-scripts --no-audit --no-fund --loglevel=error @chainsafe/lodestar@1.5.1

# With nodedir, node-gyp uses the installed headers instead of downloading them.
node_directory=$(node -p 'path.resolve(process.execPath, "../..")')
JOBS=max npm_config_nodedir=$node_directory npm_config_build_from_source=true npm rebuild bcrypto snappy
touch installed
