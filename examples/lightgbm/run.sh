#!/usr/bin/env bash
# Installs the example's packages with micromamba, and runs it and the guide. LIGHTGBM_ENV names the folder for the packages.
set -euo pipefail
cd "$(dirname "$0")"
packages=${LIGHTGBM_ENV:-$PWD/.env}
../demo.sh "$packages"
# A release archive has no source, and its binary is at the top.
binaries=../..
[ ! -d ../../cmd ] || binaries=../../bin
exec ./guide.sh "$packages/bin" "$binaries"
