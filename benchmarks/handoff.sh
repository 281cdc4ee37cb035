#!/usr/bin/env bash
# Measures what one handoff costs its clients, on six groups with one pinned core per storage node.
#
#   benchmarks/handoff.sh split KEY_COUNT RATE OPERATIONS   an operator's 6-way split of a loaded span
#   benchmarks/handoff.sh step  KEY_COUNT RATE OPERATIONS   the scheduler's answer to a step to RATE
#   benchmarks/handoff.sh move  KEY_COUNT RATE OPERATIONS   a paced move of a span with little load
#
# A record has 150 bytes, so 140000 keys are 20 MiB and 1800000 keys are 256 MiB. OPERATIONS is a
# mix such as "put: 1". Other keys of all groups get 300,000 operations/s throughout. It needs
# bin/hollowbrook ("make build"), jq and about 32 cores. $CLUSTER_FLAGS replaces the pinning.
set -euo pipefail
mode=$1 key_count=$2 rate=$3 operations=$4
hollowbrook=${HOLLOWBROOK:-$(dirname "$0")/../bin/hollowbrook}
directory=$(mktemp -d)
cluster=(--dir "$directory/cluster")
trap '"$hollowbrook" cluster stop "${cluster[@]}" >/dev/null; rm -rf "$directory"' EXIT

case $mode in
  split) duration=6s rates="[[0s, $rate]]" ;;
  step) duration=10s rates="[[3s, 0], [3s, $rate]]" ;;
  move) duration=22s rates="[[0s, $rate]]" ;;
  *) echo "mode $mode is not split, step or move" >&2 && exit 2 ;;
esac
cat >"$directory/scenario.yaml" <<END
{name: $mode, seed: 1, duration: $duration, timeout: 1s,
 datasets: [
  {name: users, key: "user/{i:09}", count: 200000, value_size: 128, preload: true, presplit: true},
  {name: seats, key: "event/1/seat/{i:09}", count: $key_count, value_size: 128, preload: true}],
 streams: [
  {name: neighbours, dataset: users, operations: {get: 3, put: 1}, distribution: {type: uniform}, rate: [[0s, ${NEIGHBOUR_RATE:-300000}]]},
  {name: span, dataset: seats, operations: {$operations}, distribution: {type: uniform}, rate: $rates}]}
END

# shellcheck disable=SC2086 # CLUSTER_FLAGS holds several words.
"$hollowbrook" cluster start "${cluster[@]}" --groups 6 --base-port 0 --no-auto-split ${CLUSTER_FLAGS---cpus 0-17} >/dev/null
"$hollowbrook" workload setup "$directory/scenario.yaml" "${cluster[@]}" >/dev/null 2>&1
"$hollowbrook" split event/ event0 "${cluster[@]}" >/dev/null
[[ $mode != step ]] || "$hollowbrook" scheduler resume "${cluster[@]}" >/dev/null

start=$(($(date +%s) + 3))
"$hollowbrook" workload run "$directory/scenario.yaml" "${cluster[@]}" --skip-setup --start-at "$start" --json >"$directory/result.json" 2>/dev/null &
sleep $((start + 3 - $(date +%s)))
case $mode in
  split) "$hollowbrook" prepare event/ event0 --groups 6 --until 1h "${cluster[@]}" >/dev/null 2>&1 ;;
  move) "$hollowbrook" move event/ --to-group 2 "${cluster[@]}" >/dev/null 2>&1 ;;
esac
wait $!

echo "$*"
jq -c '(.streams[] | {name, failed, max_ms, p99_ms_by_second: [.seconds[].p99_ms | round], disturbed_ms: [.episodes[].disturbed_ms]}),
  {changes_at_s: [.decisions[] | select(.action != "skip") | .at_s] | unique}' "$directory/result.json"
for event in acquired finished; do
  echo "$event after: $(grep -rhI --include='*.log' "handoff $event" "$directory/cluster" | tail -n 5 | grep -oE 'elapsed\W+[0-9.]+[mµ]?s?' | grep -oE '[0-9].*' | xargs)"
done
