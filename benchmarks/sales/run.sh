#!/usr/bin/env bash
# Plays one case of docs/reference/performance.md on a new local cluster with TLS, and prints its summary. It needs 32
# cores.
#
#   run.sh CASE SCALE [FLAGS OF "workload run"]
#
# HOLLOWBROOK is the program to measure; the default is this checkout's bin/hollowbrook. RESULT is a file for the whole result.
set -euo pipefail
name=$1 scale=$2 && shift 2
root=$(cd "$(dirname "$0")/../.." && pwd)
hollowbrook=${HOLLOWBROOK:-$root/bin/hollowbrook}
directory=$(mktemp -d)
trap '"$hollowbrook" cluster stop --dir "$directory/cluster" >/dev/null 2>&1; rm -rf "$directory"' EXIT

# start_cluster GROUP_COUNT [FLAGS]
start_cluster() {
  "$hollowbrook" cluster start --dir "$directory/cluster" --groups "$1" --cpus "0-$((3 * $1 - 1))" --base-port 0 --secure \
    "${@:2}" >/dev/null 2>&1
}

run_workload() { "$hollowbrook" workload "$@" --dir "$directory/cluster"; }

# play_scenario FILE [FLAGS]
play_scenario() {
  run_workload run "$@" --rate-scale "$scale" --json 2>/dev/null | tee "${RESULT:-/dev/null}" |
    "$root/benchmarks/sales/summarize.py"
}

sales=$root/scenarios/sales
echo "$name at $scale"
case $name in
puts-step) start_cluster 6 && play_scenario "$root/scenarios/scheduler/step.yaml" "$@" ;;
sale-step) start_cluster 6 && play_scenario "$sales/step.yaml" "$@" ;;
ramp) start_cluster 6 && play_scenario "$sales/ramp.yaml" "$@" ;;
ramp-paused) start_cluster 6 --no-auto-split && play_scenario "$sales/ramp.yaml" "$@" ;;
capacity) start_cluster 6 && play_scenario "$sales/capacity.yaml" "$@" ;;
capacity-by-hand)
  sed 's/preload: true/&, presplit: true/' "$sales/capacity.yaml" >"$directory/presplit.yaml"
  start_cluster 6 --no-auto-split && play_scenario "$directory/presplit.yaml" "$@"
  ;;
saturated) start_cluster 3 && play_scenario "$sales/saturated.yaml" "$@" ;;
saturated-paused) start_cluster 3 --no-auto-split && play_scenario "$sales/saturated.yaml" "$@" ;;
oversized) # The other keys have a process of their own, because the event saturates its generator.
  grep -v '{name: sale,' "$sales/oversized.yaml" >"$directory/browse.yaml"
  grep -v '{name: browse,' "$sales/oversized.yaml" >"$directory/sale.yaml"
  start_cluster 3 && run_workload setup "$sales/oversized.yaml" >/dev/null 2>&1
  flags=(--skip-setup --start-at $(($(date +%s) + 3)) "$@")
  (taskset -p -c 9-10 $BASHPID >/dev/null && RESULT='' play_scenario "$directory/browse.yaml" "${flags[@]}") &
  (taskset -p -c 11-31 $BASHPID >/dev/null && play_scenario "$directory/sale.yaml" "${flags[@]}")
  wait
  ;;
holds) start_cluster 1 && play_scenario "$root/scenarios/transactions/holds.yaml" "$@" ;;
hold-ramp) start_cluster 6 && play_scenario "$root/scenarios/transactions/ramp.yaml" "$@" ;;
*) echo "unknown case $name" >&2 && exit 1 ;;
esac
