#!/usr/bin/env bash
# Serves a pipeline of the LightGBM example's model and then the ONNX example's, on real processes. It checks its answers against
# direct calls, and times both. The arguments go to the program in this folder.
# LIGHTGBM_ENV and DLRM_ENV name the folders that the two examples' run.sh have installed their packages in.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
trees=${LIGHTGBM_ENV:-$root/examples/lightgbm/.env}/bin/python
onnx=${DLRM_ENV:-$root/examples/dlrm/.env}/bin/python
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2>/dev/null; wait; rm -rf "$work"' EXIT
(cd "$root" && go build -o "$work" ./cmd/larkspur ./tools/two-stages)
cd "$work"
export XDG_CACHE_HOME=$work/cache PYTHONPATH=$root/examples/common PYTHONDONTWRITEBYTECODE=1

# announce FILE COMMAND... starts a command, and waits for its first line.
announce() {
  "${@:2}" > "$1" &
  until [ -s "$1" ]; do kill -0 $! && sleep 0.2 || exit 1; done
}

"$trees" "$root/examples/lightgbm/train.py" all.txt
"$trees" -c "import lightgbm; lightgbm.Booster(model_file='all.txt').save_model('light.txt', num_iteration=20)"
"$onnx" "$root/examples/dlrm/model.py" dlrm.onnx 1
announce light.url "$trees" "$root/examples/lightgbm/server.py" light.txt --name=light --version=1 --port=0 --per-row
announce dlrm.url "$onnx" "$root/examples/dlrm/server.py" dlrm.onnx --port=0 '--settings=repeat=user&per_row=dense,sparse,category,click,purchase'
for model in light dlrm; do
  ./larkspur profile "$(cat $model.url)" --type=cpu --usd-per-hour=0.05 --slots=1 --largest=1000 --repeats=10 --soak=0 > $model.yaml
done

cat > shop.yaml <<'END'
name: two-stages
catalog: light.yaml
budget_usd_per_hour: 1
dispatchers: 2
classes: [{name: ranking, share: 1, deadline: 60ms, sizes: [[800, 1]]}]
models: [{name: light, version: "1"}, {name: dlrm, version: "1", catalog: dlrm.yaml}]
pipelines:
  - name: search
    stages: [{model: light}, {model: dlrm, best: 100, score: click}]
    per_row: [features, dense, sparse, category]
    per_query: user
    top_k: 20
    demand_qps: 50
END
announce cluster.json ./larkspur up shop.yaml --no-cloud --json
for model in light dlrm; do
  ./larkspur worker --model "$(cat $model.url)" --catalog $model.yaml --name $model \
    --dispatchers "$(jq -r '.dispatchers[0].addr' cluster.json)" --credentials "$(jq -r .credentials cluster.json)" 2> $model.log &
done
./two-stages -light "$(cat light.url)" -heavy "$(cat dlrm.url)" -cluster cluster.json "$@"
