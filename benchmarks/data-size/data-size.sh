#!/usr/bin/env bash
# Measures one group that stores far more than its memory; see docs/data-size.md. Every run is checked.
#
# With HOLLOWBROOK_ENDPOINTS set, on a host that stores no data:
#   data-size.sh load                                     write the records
#   data-size.sh play OPERATIONS KEYS SECONDS RATE...     play each rate until one has failed operations;
#                                                         OPERATIONS is get, put or mixed, KEYS uniform or zipf
#   data-size.sh sale RATE_SCALE                          play sale.yaml
# With the variables of ../fleet/fleet.sh, on a storage host with one node:
#   data-size.sh restart                                  kill the node, start it, and time it until it is ready
#   data-size.sh rebuild                                  the same with an empty disk
#
# RECORD_COUNT is 100 million by default. If RESULT_DIRECTORY is set, it receives each run's JSON result.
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
  local -A distributions=([uniform]='{type: uniform}' [zipf]='{type: zipf, theta: 0.99, scramble: true}')
  # A new seed selects keys that earlier runs have not cached.
  echo "{duration: $3s, seed: $RANDOM, streams: [{name: users, dataset: users, rate: $4,"
  echo "  operations: ${operations[$1]}, distribution: ${distributions[$2]}}],"
  echo "  datasets: [$(sed -n 's/^  - \({name: users.*\)/\1/p' "$script_directory/sale.yaml")]}"
}

case $1 in
load) "$hollowbrook" workload setup "$script_directory/sale.yaml" --count-scale "$count_scale" ;;
play) for rate in "${@:5}"; do run_scenario "$2 $3 $rate" <(print_scenario "$2" "$3" "$4" "$rate"); done ;;
sale) run_scenario "sale $2" "$script_directory/sale.yaml" --rate-scale "$2" ;;
restart | rebuild)
  name=${FLEET_HOST:-$(hostname)}-7201
  kill -KILL "$(lslocks --noheadings --notruncate --output PID,PATH | awk -v path="$FLEET_DATA/$name/LOCK" '$2 == path { print $1 }')"
  flock "$FLEET_OUTPUT/$name.lock" true
  [[ $1 == restart ]] || rm -rf "${FLEET_DATA:?}/$name"
  start_time=$EPOCHREALTIME
  FLEET_NODES_PER_HOST=1 "$script_directory/../fleet/fleet.sh" start
  until curl --silent --fail http://127.0.0.1:8201/readyz >/dev/null; do sleep 0.1; done
  awk "BEGIN { printf \"$1 of $name: ready after %.1f s\n\", $EPOCHREALTIME - $start_time }"
  ;;
*)
  echo "unknown command $1" >&2
  exit 2
  ;;
esac
