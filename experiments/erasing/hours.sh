#!/usr/bin/env bash
# Erases one car's hours from a cold disk, and one live car, while 1 x runs on the same node.
#
#   experiments/erasing/hours.sh NEW_FOLDER HOURS
#
# The hours are those of one tile at 1 x: a twelfth of the cars, all in one city. One node does all
# of 1 x, so the disk takes three times the hours. It needs cores 0-5, and 13 GB + 1.5 an hour.
set -euo pipefail
dir=$1 hours=$2 url=http://127.0.0.1:8400
bench=(bin/gridfold bench --url "$url" --load-cores "4-5")

get() { curl -sf --retry 30 --retry-delay 2 --retry-all-errors "$url$1"; }
count() { get "/v1/datasets/$old/aggregate" | grep -o '"count":[0-9]*,"sum":[0-9.]*'; }
metric() { get /metrics | awk -v name="gridfold_$1" '$1 == name { printf "%.0f\n", $2 }'; }
files_with_car() { grep -rlF "$car" "$dir" | wc -l || true; }

start() {
  bin/gridfold local --nodes 1 --dir "$dir" --cores 0-3 --memory 13g &
  cluster=$!
  get /readyz >/dev/null
}
stop() {
  kill "$cluster"
  wait "$cluster" || true
}
trap stop EXIT

start
"${bench[@]}" --scale 0.08333 --cities 1 --preload "${hours}h" --warm-up 0 --duration 1s --check 0
built=''
until [[ $built == "$(metric store_built_rows_total)" ]]; do
  built=$(metric store_built_rows_total)
  sleep 20
done
old=$(get /v1/datasets | grep -o 'kestrel-[0-9]*')
get "/v1/datasets/$old/readings?from=now-1h&to=now-3599s" >"$dir.csv"
car=$(shuf -n 1 <(tail -n +2 "$dir.csv") | cut -d, -f1)
get "/v1/datasets/$old/readings?sensor=$car" | tail -n +2 >"$dir.csv"
echo "$car has $(wc -l <"$dir.csv") readings, sum $(awk -F, '{ s += $5 } END { printf "%.1f", s }' "$dir.csv"), of $(count)"
stop
echo "its id is in $(files_with_car) files"
find "$dir" -name '*.segment' -o -name '*.slab' | while read -r file; do
  dd if="$file" iflag=nocache count=0 status=none
done

start
"${bench[@]}" --duration 2m --drill erase --drill-time 1m --recovery-time 1h --timeline 30s \
  >"$dir.log" 2>&1 &
live=$!
until grep -q '^step: ' "$dir.log"; do sleep 1; done
SECONDS=0 built=$(metric store_built_rows_total)
bin/gridfold erase "$old" car --sensor "$car" --to "$(date +%s%3N)" --yes --wait
echo "done in $SECONDS s, with $(($(metric store_built_rows_total) - built)) rows built, and $(count) left"
wait "$live"
cat "$dir.log"
echo "its id is in $(files_with_car) files"
