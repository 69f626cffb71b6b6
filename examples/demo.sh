#!/usr/bin/env bash
# Installs the packages of the example in the current folder, checks its code, builds larkspur, and runs demo.py.
# Each example's run.sh calls it with the folder for the packages.
set -euo pipefail
packages=$1
if [ ! -x "$packages/bin/python" ]; then
  command -v micromamba >/dev/null || { echo "run.sh needs micromamba: https://mamba.readthedocs.io" >&2; exit 1; }
  micromamba create --quiet --yes --prefix "$packages" --file environment.yml
fi
"$packages/bin/ruff" check --config pyproject.toml . ../common
"$packages/bin/ruff" format --check --config pyproject.toml . ../common
"$packages/bin/mypy" . ../common
export PYTHONPATH=$PWD/../common
# A release archive has no source, and its binary is at the top.
[ -d ../../cmd ] || exec "$packages/bin/python" demo.py ../../larkspur
go build -o ../../bin/larkspur ../../cmd/larkspur
exec "$packages/bin/python" demo.py ../../bin/larkspur
