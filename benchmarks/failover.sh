#!/usr/bin/env bash
# Measures failover on several one-group clusters side by side, one for each ACTION:TRIALS argument.
#
#   benchmarks/failover.sh RATE kill:50 kill:50 pause:20
#
# Each cluster uses 10 CPUs, three for its nodes and seven for the clients, starting at $FIRST_CPU
# (default 0). $CPUS_PER_CLUSTER changes that. It needs bin/hollowbrook and jq.
set -euo pipefail
hollowbrook=${HOLLOWBROOK:-$(dirname "$0")/../bin/hollowbrook}
rate=$1 first_cpu=${FIRST_CPU:-0} cpu_count=${CPUS_PER_CLUSTER:-10}

# measure_failover ACTION TRIALS FIRST_CPU runs in a subshell, which owns the trap.
measure_failover() {
  directory=$(mktemp -d)
  trap '"$hollowbrook" cluster stop --dir "$directory" >/dev/null; rm -rf "$directory"' EXIT
  local pinned=(taskset -c "$3-$(($3 + cpu_count - 1))" "$hollowbrook")
  "${pinned[@]}" cluster start --dir "$directory" --groups 1 --cpus "$3-$(($3 + 2))" --base-port 0 --no-auto-split >/dev/null
  "${pinned[@]}" workload failover --dir "$directory" --rate "$rate" --actions "$1" --trials "$2" --json |
    jq -r '.failovers[] | "\(.action): \(.gaps_ms | length) trials, gap p50 \(.gap_p50_ms | round) ms, longest \(.gaps_ms | sort | .[-5:] | map(round)) ms," +
      " at a rejoin \(.rejoin_gap_max_ms | round) ms, \(.failed) of \(.scheduled) operations failed"'
}

pids=()
for run in "${@:2}"; do
  measure_failover "${run%:*}" "${run#*:}" "$first_cpu" &
  pids+=($!) first_cpu=$((first_cpu + cpu_count))
done
for pid in "${pids[@]}"; do
  wait "$pid" || status=$?
done
exit "${status:-0}"
