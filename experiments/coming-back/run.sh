#!/usr/bin/env bash
# On 32 cores, runs two clusters of the given build side by side, for about two and a half minutes.
# One has a node killed and started again, and then paused, at 3 x. The other loses power at 1 x.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

run() {
  local name=$1 cores=$2 load=$3
  shift 3
  python3 "$here/threads.py" "$work/$name" 4 8 -- "$here/../../bin/gridfold" bench --launcher "$launcher" \
    --dir "$work/$name" --cores "$cores" --load-cores "$load" --memory 13g --check 1 "$@" >"$work/$name.txt" 2>&1 || true
}

launcher=$1
run return 0-3,4-7,8-11 12-16 --scale 3 --preload 30s --warm-up 10s --back-at listens \
  --phases 20s:kill,35s:start,8s:pause-1,10s:resume &
run power 20-23,24-27,28-31 17-19 --port 8500 --preload 5m --warm-up 15s --phases 5s:power-off,12s:start,13s,15s
wait

brief() {
  sed -E 's/; [0-9.M]+ rows.s//; s/; (NOT )?held//; s/misses: //g; s/: the load.*//; s/ checked in [0-9. ]+s//; s/ 0\./ ./g' | cut -c1-"$1"
}
grep -E '^  node [0-9]' "$work/return.txt" | sed -n 2p | brief 130
sed -n '/^seed .* nodes/,$p' "$work/return.txt" | grep -vE '^(seed|speeds|preload|io|search|C1)' | brief 230
sed -n '/^seed .* nodes/,$p' "$work/power.txt" | grep -E '^(1[0-9]s|answers|\{)' | brief 190
