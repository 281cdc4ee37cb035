#!/usr/bin/env bash
# Prints the goodput of each checkout scenario with the scheduler paused and on, on new local clusters with TLS. Every
# run checks its answers. It exits with 1 if a median with the scheduler on is below 0.95 of the paused one.
#
#   goodput.sh [SCENARIO:RATE...]
#
# SCENARIO names a file in scenarios/transactions/, and RATE is its --rate-scale. The defaults suit one core a node.
# HOLLOWBROOK is the program to measure; the default is this checkout's bin/hollowbrook. REPEATS is the number of runs of
# each (3), NODE_CPUS the nine CPUs of the storage nodes (0-8), and FLAGS are further flags of "workload run".
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
hollowbrook=${HOLLOWBROOK:-$root/bin/hollowbrook}
(($# > 0)) || set -- checkout:130000 checkout-two-counters:100000 checkout-sections:220000 checkout-neighbors:80000

# measure_goodput SCENARIO RATE [FLAGS] prints the successful operations a second, and then a description of the run.
measure_goodput() {
  # shellcheck disable=SC2086 # FLAGS holds several words.
  "$hollowbrook" workload run "$root/scenarios/transactions/$1.yaml" --rate-scale "$2" --groups 3 \
    --cpus "${NODE_CPUS:-0-8}" --check --json ${FLAGS:-} "${@:3}" 2>/dev/null | python3 -c '
import json, sys
result = json.load(sys.stdin)
seconds = result["duration_s"]
print(round(sum(stream["succeeded"] for stream in result["streams"]) / seconds), end=" a second:")
for stream in result["streams"]:
    print(" {name} {succeeded} of {scheduled};".format(**stream), end="")
print(" {catalog_changes} changes, {routes_end} routes".format(**result["control_plane"]))'
}

get_median() { printf '%s\n' "$@" | sort -n | sed -n "$((($# + 1) / 2))p"; }

summaries=()
status=0
for sale in "$@"; do
  paused_rates=() on_rates=()
  for _ in $(seq "${REPEATS:-3}"); do
    line=$(measure_goodput "${sale%:*}" "${sale#*:}" --no-auto-split)
    echo "$sale paused: $line"
    paused_rates+=("${line%% *}")
    line=$(measure_goodput "${sale%:*}" "${sale#*:}")
    echo "$sale on:     $line"
    on_rates+=("${line%% *}")
  done
  paused_rate=$(get_median "${paused_rates[@]}") on_rate=$(get_median "${on_rates[@]}")
  summaries+=("$sale: paused $paused_rate/s, on $on_rate/s, $((100 * on_rate / paused_rate))%")
  ((100 * on_rate >= 95 * paused_rate)) || status=1
done
printf '%s\n' "${summaries[@]}"
exit $status
