#!/usr/bin/env bash
# Measures one run of the named rows of the comparisons in docs/performance.md, side by side on cores of their own, and keeps each
# row's log in a folder. A name's number is the cores that it takes. Run it from the project's root, after
#
#	go build -o bin/ ./cmd/larkspur ./tools/leastconn ./tools/batcher
#
#	tools/leastconn/table.sh FOLDER SEED whole-5 unequal32-7
#
# It needs haproxy, and the packages of examples/lightgbm and examples/gpu in $LIGHTGBM_ENV and $GPU_ENV.
set -euo pipefail
logs=$1 seed=$2
shift 2
mkdir -p "$logs"
export PYTHONPATH=$PWD/examples/common
python=${LIGHTGBM_ENV:-examples/lightgbm/.env}/bin/python torch=${GPU_ENV:-examples/gpu/.env}/bin/python
for features in 32 301; do
	[ -e "$logs/$features.txt" ] || "$python" examples/lightgbm/train.py "$logs/$features.txt" 1 $features
done
trees=("$python" examples/lightgbm/server.py --port=0)
compare=(bin/leastconn --bin=bin/larkspur --products=scenarios/sizes.csv --runs=1 "--seed=$seed" "--trial=${TRIAL:-5s}" --profile=--repeats=8)

# A server that is rated gets a row's first $1 cores to itself, as on a machine of its own, and the cluster gets the rest.
rate() {
	local own=$1 options=$2
	shift 2
	command=(taskset --cpu-list "$((first + own))-$last" "$python" examples/gpu/measure.py bin/larkspur --profiles=1 "--seconds=${STEP:-5}"
		"--keep=$logs/$row.$seed" "$options" -- taskset --cpu-list "$first-$((first + own - 1))" "$@")
}
even='--sizes=[[37, 1]]' uneven=--sizes=$PWD/scenarios/sizes.csv

# On unequal servers, --maxconn is the better of 1 and 2.
describe() {
	case $1 in
	whole-5) command=("${compare[@]}" "--speeds=1,1" --maxconn=2 -- "${trees[@]}" "$logs/32.txt" "--sample=$logs/32-sample.json") ;;
	wholeapart-6) command=("${compare[@]}" "--speeds=1,1" --maxconn=2 --apart -- "${trees[@]}" "$logs/32.txt" "--sample=$logs/32-sample.json") ;;
	unequal32-7) command=("${compare[@]}" "--speeds=1,1,0.25,0.25" --maxconn=1 -- "${trees[@]}" --per-row "$logs/32.txt" "--sample=$logs/32-sample.json") ;;
	unequal301-8) command=("${compare[@]}" "--speeds=1,1,0.25,0.25" --maxconn=2 -- "${trees[@]}" --per-row "$logs/301.txt" "--sample=$logs/301-sample.json") ;;
	features-12) command=("${compare[@]}" --speeds=1 --cores=4 --profile=--slots=6 --profile=--largest=8192 -- bin/batcher --features=128) ;;
	ids-12) command=("${compare[@]}" --speeds=1 --cores=4 --profile=--slots=8 -- bin/batcher --grpc) ;;
	trees-3) command=("${compare[@]}" --speeds=1 -- "${trees[@]}" --per-row "$logs/32.txt" "--sample=$logs/32-sample.json") ;;
	ratetrees-4) rate 2 "$even" "${trees[@]}" --per-row "$logs/32.txt" ;;
	ratesampled-4) rate 2 "$even" "${trees[@]}" --per-row "$logs/32.txt" "--sample=$(realpath "$logs/32-sample.json")" ;;
	dcn-4 | sequence-4) rate 2 "$even" "$torch" examples/gpu/server.py "${1%-*}" --size=small --port=0 ;;
	standin-8) rate 2 "$uneven" "$python" examples/gpu/stand_in.py ;;
	batcher-8) rate 2 "$uneven" bin/batcher --grpc ;;
	*) echo "no row is called $1" >&2 && exit 2 ;;
	esac
}

first=${FIRST_CORE:-0}
for row; do
	last=$((first + ${row#*-} - 1))
	describe "$row"
	taskset --cpu-list "$first-$last" "${command[@]}" >"$logs/$row.$seed.log" 2>&1 &
	first=$((last + 1))
done
wait
for row; do
	echo "$row: $(tail -n 2 "$logs/$row.$seed.log" | head -n 1)"
done
