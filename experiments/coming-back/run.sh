#!/usr/bin/env bash
# run.sh LAUNCHER CASE [CASE]: faults under load, for about three minutes. A case takes all cores, or two run side by side on 16 each.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
launcher=$1
cores=$(($# > 2 ? 16 : $(nproc)))
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

run() {
  local load at=$2 warm=8s
  case $1 in
    return) load=(--scale 3 --preload 20s --phases '4s:pause-0,4s:resume,20s:kill,36s:start,1s:stop-1,25s:start') ;;
    kill) warm=4s load=(--scale 3 --preload 10s --phases '4s:pause-0,3s:resume,20s:kill,46s:start') ;;
    roll) warm=4s load=(--scale 3 --preload 10s --phases '1s:stop-1,29s:start,4s:pause-0,3s:resume,20s:kill,38s:start') ;;
    cold) warm=0 load=(--preload 3m --phases '10s:30000,5s:30000,8s:30000,4s,3s:power-off,12s:start,13s,8s') ;;
    early) load=(--scale 3 --preload 20s --back-at answers --phases '20s:kill,60s:start') ;;
    dead) load=(--scale 2.5 --preload 1m --phases '5s,60s:kill') ;;
    power) load=(--preload 4m --phases '4s:pause-0,3s:resume,4s:pause-1,3s:resume,4s:pause-2,3s:resume,4s:kill-0,16s:start,3s:power-off,12s:start,13s,8s') ;;
  esac
  python3 "$here/threads.py" "$work/$1" 4 "${STEPS:-0}" -- timeout "${LIMIT:-300}" "$here/../../bin/gridfold" bench --launcher "$launcher" \
    --dir "$work/$1" --port $((8400 + at)) --cores "$at-$((at + 3)),$((at + 4))-$((at + 7)),$((at + 8))-$((at + 11))" \
    --load-cores "$((at + 12))-$((at + cores - 1))" --memory 13g --check 1 --warm-up $warm --timeline 2s "${load[@]}" >"$work/$1.out" 2>&1 ||
    echo "exit $?" >>"$work/$1.out"
}

run "$2" 0 &
[[ -z ${3:-} ]] || run "$3" 16
wait
cat "$work"/*.out
