#!/usr/bin/env bash
# Runs the sh blocks of docs/guide.md as they are written, but for their deadlines, in a copy of this example. Its arguments are the
# folders of the python and the larkspur to use.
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
  awk '/^```/ { inside = ($0 == "```sh"); next } inside' "$here/../../docs/guide.md" |
    sed -E 's/deadline: [0-9]+ms/deadline: 5s/' # the check is of the steps, so a slow host mustn't fail it
} > steps.sh
timeout 900 bash -ex steps.sh
