#!/usr/bin/env bash
# Runs the sh blocks of docs/guide.md as they are written, in a copy of this example. Its arguments are the folders of
# the python and the larkspur to use. Under LARKSPUR_SLOW_HOST, the deadlines are 5 s.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
PATH=$(realpath "$1"):$(realpath "$2"):$PATH
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$here"/*.py "$work"
cd "$work"
# The commands must find this cluster, and no other that the user runs.
export XDG_CACHE_HOME=$work/cache
{
  # A failed step must not leave the servers running.
  echo "trap 'jobs -p | xargs -r kill 2>/dev/null || true' EXIT"
  awk '/^```/ { inside = ($0 == "```sh"); next } inside' "$here/../../docs/guide.md"
} > steps.sh
patience=300
if [ -n "${LARKSPUR_SLOW_HOST-}" ]; then
  sed -i -E 's/deadline: [0-9]+ms/deadline: 5s/' steps.sh
  patience=900
fi
timeout "$patience" bash -ex steps.sh
