#!/usr/bin/env bash
# Measures what backups cost clients, on six groups with one pinned core per storage node.
#
#   benchmarks/backup.sh RATE [BACKUP_COUNT]
#
# RATE puts/s of 128 bytes go to $KEY_COUNT keys on all groups for 20 s. The backups (default 3) begin
# 5 s apart; 0 gives the control run. It needs bin/hollowbrook ("make build"), jq and about 32 cores.
# $CLUSTER_FLAGS replaces the pinning and TLS.
set -euo pipefail
rate=$1 backup_count=${2:-3}
hollowbrook=${HOLLOWBROOK:-$(dirname "$0")/../bin/hollowbrook}
directory=$(mktemp -d)
cluster=(--dir "$directory/cluster")
trap '"$hollowbrook" cluster stop "${cluster[@]}" >/dev/null; rm -rf "$directory"' EXIT

cat >"$directory/scenario.yaml" <<END
{name: backup, seed: 1, duration: 20s, timeout: 1s,
 datasets: [{name: seats, key: "seat/{i:09}", count: ${KEY_COUNT:-1200000}, value_size: 128, preload: true, presplit: true}],
 streams: [{name: puts, dataset: seats, operations: {put: 1}, distribution: {type: uniform}, rate: [[0s, $rate]]}]}
END

# shellcheck disable=SC2086 # CLUSTER_FLAGS holds several words.
"$hollowbrook" cluster start "${cluster[@]}" --groups 6 --base-port 0 ${CLUSTER_FLAGS---cpus 0-17 --secure} &>/dev/null
"$hollowbrook" workload setup "$directory/scenario.yaml" "${cluster[@]}" &>/dev/null

start=$(($(date +%s) + 2))
"$hollowbrook" workload run "$directory/scenario.yaml" "${cluster[@]}" --skip-setup --start-at "$start" --json \
  >"$directory/result.json" 2>"$directory/workload.log" &
for ((index = 0; index < backup_count; index++)); do
  while (($(date +%s) < start + 3 + 5 * index)); do sleep 0.1; done
  TIMEFORMAT="in %R s"
  time "$hollowbrook" backup "$directory/backup-$index" "${cluster[@]}" 2> >(grep -v ^Copied >&2)
done
wait $! || { tail -n 3 "$directory/workload.log" && echo "the run failed"; }

jq -r '.streams[] | "p99 by second: \([.seconds[].p99_ms | round])",
  "\(.failed) of \(.scheduled) failed; p99 \(.p99_ms) ms; p99.9 \(.p999_ms) ms; longest wait \(.max_ms) ms"' "$directory/result.json"
