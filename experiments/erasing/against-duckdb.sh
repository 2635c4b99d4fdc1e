#!/usr/bin/env bash
# Erases from a day of Austin's buses, corrects one, and compares every figure with DuckDB's.
#
#   experiments/erasing/against-duckdb.sh NEW_FOLDER CSV_FILE
#
# The file is 2016-05-30 of scascketta/CapMetrics. It needs duckdb, and exits with 1 if any differs.
set -euo pipefail
dir=$1 file=$2 url=http://127.0.0.1:8400/v1/datasets
to=--to=2016-06-01T00:00:00Z

sql() {
  duckdb -csv -noheader -c "CREATE VIEW sent AS SELECT vehicle_id AS sensor, timestamp AS time,
    latitude AS lat, longitude AS lon, speed::DECIMAL(18, 6) AS value FROM '$file';
    CREATE VIEW readings AS SELECT DISTINCT * FROM sent; $1"
}
totals() { sql "SELECT count(*), sum(value)::DOUBLE, max(value)::DOUBLE FROM readings WHERE NOT ($1)"; }
numbers() { grep -oP "\"($1)\":\K[0-9.]+" | paste -sd,; }
same() {
  echo "$1: $2"
  [[ $2 == "$3" ]] || { echo "but DuckDB has $3" && exit 1; }
}
has() { same "$1" "$(curl -sf "$url/$1/aggregate" | numbers 'count|sum|max')" "$(totals "$2")"; }
send() { curl -sf -H 'Content-Type: text/csv' --data-binary "@$dir/$2.csv" "$url/$1/readings"; }
erase() { bin/gridfold erase "$1" case "${@:2}" --yes --wait >/dev/null; }

check() {
  send "$1" true >/dev/null
  erase "$1" "${@:3}"
  same "$1, sent again" "$(send "$1" true | numbers 'accepted|erased')" \
    "$(sql "SELECT count_if(NOT ($2)), count_if($2) FROM sent")"
  has "$1" "$2"
}

mkdir "$dir" "$dir/repository"
sql "COPY (SELECT * REPLACE (epoch_ms(time) AS time) FROM sent) TO '$dir/true.csv';
  COPY (SELECT * REPLACE (epoch_ms(time) AS time, if(sensor = 2217, 3.6, 1) * value AS value)
    FROM sent) TO '$dir/wrong.csv'"
bin/gridfold local --nodes 3 --memory 512m --dir "$dir/nodes" --set checkpoint=2s >/dev/null &
trap 'kill $!; wait' EXIT
curl -sf --retry 60 --retry-delay 2 --retry-all-errors "$url" >/dev/null

send speed wrong >/dev/null
bin/gridfold backup --to "$dir/repository"
erase speed --sensor 2217 $to
bin/gridfold erase speed case --lift
send speed true >/dev/null
has speed false
for rewrite in '' --rewrite; do
  bin/gridfold backup --to "$dir/repository" $rewrite
  bin/gridfold restore "$dir/repository" --as "last$rewrite"
  has "last$rewrite" false
  bin/gridfold restore "$dir/repository" --as "first$rewrite" --backup 1
  has "first$rewrite" 'sensor = 2217'
  bin/gridfold delete "last$rewrite" --yes
  bin/gridfold delete "first$rewrite" --yes
done

check bus 'sensor = 2217' --sensor 2217 $to
check shift "sensor = 2217 AND time >= '2016-05-30T17:00:00Z' AND time < '2016-05-30T21:00:00Z'" \
  --sensor 2217 --from 2016-05-30T17:00:00Z --to 2016-05-30T21:00:00Z
check box 'sensor = 2217 AND lon >= -97.75 AND lat >= 30.26 AND lon <= -97.73 AND lat <= 30.28' \
  --sensor 2217 --bbox=-97.75,30.26,-97.73,30.28 $to
check fast "value >= 25 AND time >= '2016-05-30T00:00:00Z'" \
  --min-value 25 --from 2016-05-30T00:00:00Z $to
