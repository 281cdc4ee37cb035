#!/usr/bin/env bash
# Measures one group that stores far more than its memory; see docs/data-size.md. Every run is checked.
#
# On any host, with HOLLOWBROOK_ENDPOINTS set:
#   data-size.sh load                                     write RECORD_COUNT records, 100 million by default
#   data-size.sh play OPERATIONS KEYS SECONDS RATE...     play each rate until one has failed operations. OPERATIONS
#                                                         is get, put or mixed; KEYS is uniform, zipf or hot
#   data-size.sh sale RATE_SCALE                          play sale.yaml
# On the host of a process, with DATA_DIRECTORY set too:
#   data-size.sh start catalog|node PORT                  start it, without credentials
#   data-size.sh kill PORT                                kill it
#   data-size.sh restart PORT                             kill a node if it runs, start it, and time it until it is ready
#   data-size.sh rebuild PORT                             the same with an empty disk
#
# If RESULT_DIRECTORY is set, it receives each run's JSON result.
set -euo pipefail
script_directory=$(dirname "$0")
hollowbrook=$script_directory/../../bin/hollowbrook
count_scale=$(awk "BEGIN { print ${RECORD_COUNT:-100000000} / 100000000 }")

# Plays a scenario, prints one line for each stream, and fails if an operation or the check did.
run_scenario() {
  local label=$1 result=/dev/null
  [[ -z ${RESULT_DIRECTORY:-} ]] || result=$RESULT_DIRECTORY/$(date +%s)-${label// /-}.json
  "$hollowbrook" workload run "${@:2}" --skip-setup --count-scale "$count_scale" --check --json 2> >(grep -i error >&2) |
    tee "$result" | jq -r --arg name "$label" '. as $run | (.streams[] |
      "\($name) \(.name): \(.succeeded / $run.duration_s | floor)/s, \(.failed) failed, p50 \(.p50_ms) ms, p99 \(.p99_ms) ms," +
      " worst second \([.seconds[].p99_ms] | max) ms, \(.clean_seconds)/\(.seconds | length) clean, check passed: \($run.check.passed)"),
      if any(.streams[]; .failed > 0) then "" | halt_error(1) else empty end'
}

# Prints a scenario with the dataset of sale.yaml and one stream.
print_scenario() {
  local -A operations=([get]='{get: 1}' [put]='{put: 1}' [mixed]='{get: 1, put: 1}')
  local -A distributions=([uniform]='{type: uniform}' [zipf]='{type: zipf, theta: 0.99, scramble: true}'
    [hot]='{type: window, start: 0.25, width: 0.002, speed: 0}')
  # A new seed selects keys that earlier runs have not cached.
  echo "{duration: $3s, seed: $RANDOM, streams: [{name: users, dataset: users, rate: $4,"
  echo "  operations: ${operations[$1]}, distribution: ${distributions[$2]}}],"
  echo "  datasets: [$(sed -n 's/^  - \({name: users.*\)/\1/p' "$script_directory/sale.yaml")]}"
}

start_process() {
  local name=$HOSTNAME-$2 listen_host=0.0.0.0
  [[ $HOSTNAME != 127.* ]] || listen_host=$HOSTNAME
  mkdir -p "$DATA_DIRECTORY"
  "$hollowbrook" "$1" --name "$name" --insecure --data-dir "$DATA_DIRECTORY/$name" --listen "$listen_host:$2" \
    --advertise "$HOSTNAME:$2" --http "127.0.0.1:$(($2 + 1000))" </dev/null >>"$DATA_DIRECTORY/$name.log" 2>&1 &
}

# Kills the process that has locked its data directory, if there is one, and waits until it has closed its ports.
kill_process() {
  local pid
  pid=$(lslocks --noheadings --notruncate --output PID,PATH |
    awk -v path="$(realpath "$DATA_DIRECTORY")/$HOSTNAME-$1/LOCK" '$2 == path { print $1 }')
  [[ -n $pid ]] || return 0
  kill -KILL "$pid"
  while [[ $(ps -L -o state= -p "$pid") == *[RSD]* ]]; do sleep 0.05; done # Its last thread closes the files.
}

case $1 in
start) start_process "$2" "$3" ;;
kill) kill_process "$2" ;;
load) "$hollowbrook" workload setup "$script_directory/sale.yaml" --count-scale "$count_scale" ;;
play) for rate in "${@:5}"; do run_scenario "$2 $3 $rate" <(print_scenario "$2" "$3" "$4" "$rate"); done ;;
sale) run_scenario "sale $2" "$script_directory/sale.yaml" --rate-scale "$2" ;;
restart | rebuild)
  kill_process "$2"
  [[ $1 == restart ]] || rm -rf "${DATA_DIRECTORY:?}/$HOSTNAME-$2"
  start_time=$EPOCHREALTIME
  start_process node "$2"
  until curl --silent --fail "http://127.0.0.1:$(($2 + 1000))/readyz" >/dev/null; do kill -0 $! && sleep 0.1 || exit 1; done
  awk "BEGIN { printf \"$1: ready after %.1f s\n\", $EPOCHREALTIME - $start_time }"
  ;;
*)
  echo "unknown command $1" >&2
  exit 2
  ;;
esac
