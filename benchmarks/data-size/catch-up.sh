#!/usr/bin/env bash
# Rebuilds a follower of a new local group three times under load, and prints the group's p99 around each rebuild.
#
#   catch-up.sh RECORD_COUNT RATE SECONDS [FIRST_CPU [FIRST_PORT]]
#
# SECONDS must cover the rebuilds and 5 s after each. The nodes take three cores from FIRST_CPU on.
set -euo pipefail
data_size=$(dirname "$0")/data-size.sh
hollowbrook=$(dirname "$0")/../../bin/hollowbrook
first_cpu=${4:-0} port=${5:-7000}
DATA_DIRECTORY=$(mktemp -d)
export DATA_DIRECTORY HOSTNAME=127.0.0.1 RECORD_COUNT=$1 RESULT_DIRECTORY=$DATA_DIRECTORY
export HOLLOWBROOK_ENDPOINTS=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))
trap 'for offset in 0 1 2 3 4 5; do "$data_size" kill $((port + offset)); done; rm -rf "$DATA_DIRECTORY"' EXIT

for index in 0 1 2; do
  "$data_size" start catalog $((port + index))
  taskset -c $((first_cpu + index)) "$data_size" start node $((port + 3 + index))
done
{
  "$hollowbrook" init --allow-shared-hosts
  until "$hollowbrook" group add --count 1; do sleep 0.5; done
  "$data_size" load
  "$hollowbrook" group transfer-leader 1 "$HOSTNAME-$((port + 3))"
} >"$DATA_DIRECTORY/setup.log" 2>&1 || { cat "$DATA_DIRECTORY/setup.log" >&2 && exit 1; }

"$data_size" play mixed zipf "$3" "$2" &
sleep 8
for _ in 1 2 3; do
  taskset -c $((first_cpu + 2)) "$data_size" rebuild $((port + 5))
  sleep 5
done
wait $! || exit_code=$?
jq -r '"p99 of each second in ms: \([.streams[0].seconds[].p99_ms | round] | join(" "))"' "$RESULT_DIRECTORY"/*.json
exit "${exit_code:-0}"
