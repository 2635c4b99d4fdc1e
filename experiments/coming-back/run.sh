#!/usr/bin/env bash
# run.sh CASE LAUNCHER [BENCH OPTION...]: one case of faults under load, on 32 cores, in about two minutes.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

case $1 in
  return) load=(--scale 3 --preload 30s --phases '20s:kill,45s:start,8s:pause-1,12s:resume') ;;
  early) load=(--scale 3 --preload 30s --back-at answers --phases '20s:kill,45s:start,8s:pause-0,12s:resume') ;;
  power) load=(--preload 4m --phases '5s:pause-0,4s:resume,5s:pause-1,4s:resume,5s:power-off,12s:start,13s,20s') ;;
esac
timeout "${LIMIT:-165}" python3 "$here/threads.py" "$work/c" 4 "${STEPS:-11}" -- "$here/../../bin/gridfold" bench --launcher "$2" --dir "$work/c" \
  --cores 0-3,4-7,8-11 --load-cores 12-27 --memory 13g --check 1 --warm-up 10s --timeline 2s "${load[@]}" "${@:3}" ||
  tail -n 4 "$work/c.txt" | cut -c1-200
