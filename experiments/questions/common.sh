#!/usr/bin/env bash
# What the other scripts share. The README names their variables.
home=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
root=$home/../..
: "${WORK:?}" "${CORES:=0-3}" "${LOAD_CORES:=4}" "${PORT:=8400}" "${CHECKOUT:=$root}"
mkdir -p "$WORK"
export WORK CORES LOAD_CORES PORT CHECKOUT
export GRIDFOLD_NO_BUILD=1 GRIDFOLD_NO_PREPARE=1
jdk=$("$root/bin/gridfold" --java-home)

compile() {
  "$jdk/bin/javac" -proc:none -d "$WORK/classes" -cp "$root/cli/target/lib/*" "$home"/*.java
}

# study SYSTEM DATA COMMAND..., with further -D options in OPTS. A peer runs inside it, on CORES.
study() {
  local cores=$CORES own=(-Ddir="$WORK/$1-$2" -Dlibchdb="${LIBCHDB:-}")
  if [[ $1 == gridfold* ]]; then
    cores=$LOAD_CORES own=(-Dport="$PORT" -Dpid="$(<"$WORK/pid-$PORT")")
  fi
  # shellcheck disable=SC2086 # OPTS is a list.
  taskset -c "$cores" "$jdk/bin/java" -Xmx3g -XX:+UseParallelGC --enable-native-access=ALL-UNNAMED "${own[@]}" ${OPTS:-} \
    -cp "$WORK/classes:$root/cli/target/lib/*:${DUCKDB_JAR:-}" io.gridfold.bench.workload.Study "$@"
}

# start SYSTEM DATA OPTION...: one node of CHECKOUT's build.
start() {
  local dir=$WORK/$1-$2 sizes=(--set bin-rows=131072) founded=
  # The district has a 28th of a full tile's rows, and so gets segments of a 32nd, in one tile.
  [[ $2 != day ]] || sizes=(--set bin-rows=4096 --set segment-rows=131072 --set tile-rows-per-second=100000000)
  [[ ! -d $dir ]] || founded=1
  taskset -c "$CORES" "$CHECKOUT/bin/gridfold" node --name n0 --dir "$dir" --founders "n0=127.0.0.1:$((PORT + 1))" \
    --port "$PORT" --peer-port $((PORT + 1)) --memory 8g "${sizes[@]}" "${@:3}" >>"$dir.log" 2>&1 &
  echo $! >"$WORK/pid-$PORT"
  for _ in {1..240}; do
    [[ $founded ]] || { curl -fs -X POST "http://127.0.0.1:$PORT/v1/bootstrap?replace=any" >/dev/null && founded=1; }
    curl -fs "http://127.0.0.1:$PORT/readyz" >/dev/null && return
    sleep 0.5
  done
  echo "the node did not become ready" >&2
  return 1
}

stop() {
  local pid
  pid=$(<"$WORK/pid-$PORT")
  kill "$pid"
  while grep -qs '^State:.[^Z]' "/proc/$pid/status"; do sleep 0.2; done
  rm "$WORK/pid-$PORT"
}
