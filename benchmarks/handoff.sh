#!/usr/bin/env bash
# Measures what a handoff costs its clients, on six groups with one pinned core per storage node.
#
#   benchmarks/handoff.sh split KEY_COUNT RATE OPERATIONS   an operator's 6-way split of a loaded span
#   benchmarks/handoff.sh move  KEY_COUNT RATE OPERATIONS   an operator's move of the span, which is paced
#   benchmarks/handoff.sh step  KEY_COUNT RATE OPERATIONS   the scheduler's answer to a step to RATE
#
# A record has 150 bytes, so 140000 keys are 20 MiB and 1800000 keys are 256 MiB. OPERATIONS is a mix
# such as "get: 1, put: 1". The change or step comes after $BEFORE seconds, and the run lasts $AFTER
# more. Other keys of all groups get $NEIGHBOUR_RATE operations/s throughout. It needs bin/hollowbrook
# ("make build"), jq and about 32 cores. $CLUSTER_FLAGS replaces the pinning.
set -euo pipefail
mode=$1 key_count=$2 rate=$3 operations=$4 before=${BEFORE:-2}
hollowbrook=${HOLLOWBROOK:-$(dirname "$0")/../bin/hollowbrook}
case $mode in
  split | move) after=${AFTER:-3} neighbour_rate=${NEIGHBOUR_RATE:-300000} rates="[[0s, $rate]]" ;;
  step) after=${AFTER:-8} neighbour_rate=${NEIGHBOUR_RATE:-20000} rates="[[${before}s, 0], [${before}s, $rate]]" ;;
  *) echo "mode $mode is not split, move or step" >&2 && exit 2 ;;
esac
directory=$(mktemp -d)
cluster=(--dir "$directory/cluster")
trap '"$hollowbrook" cluster stop "${cluster[@]}" >/dev/null; rm -rf "$directory"' EXIT

cat >"$directory/scenario.yaml" <<END
{name: $mode, seed: 1, duration: $((before + after))s, timeout: 1s,
 datasets: [
  {name: users, key: "user/{i:09}", count: 200000, value_size: 128, preload: true, presplit: true},
  {name: seats, key: "event/1/seat/{i:09}", count: $key_count, value_size: 128, preload: true}],
 streams: [
  {name: neighbours, dataset: users, operations: {get: 3, put: 1}, distribution: {type: uniform}, rate: [[0s, $neighbour_rate]]},
  {name: span, dataset: seats, operations: {$operations}, distribution: {type: uniform}, rate: $rates}]}
END

# shellcheck disable=SC2086 # CLUSTER_FLAGS holds several words.
"$hollowbrook" cluster start "${cluster[@]}" --groups 6 --base-port 0 --no-auto-split ${CLUSTER_FLAGS---cpus 0-17} &>/dev/null
"$hollowbrook" workload setup "$directory/scenario.yaml" "${cluster[@]}" &>/dev/null
"$hollowbrook" split event/ event0 "${cluster[@]}" >/dev/null
[[ $mode != step ]] || "$hollowbrook" scheduler resume "${cluster[@]}" >/dev/null

start=$(($(date +%s) + 2))
"$hollowbrook" workload run "$directory/scenario.yaml" "${cluster[@]}" --skip-setup --check --start-at "$start" --json \
  >"$directory/result.json" 2>"$directory/workload.log" &
sleep $((start + before - $(date +%s)))
case $mode in
  split) "$hollowbrook" prepare event/ event0 --groups 6 --until 1h "${cluster[@]}" &>/dev/null ;;
  move) "$hollowbrook" move event/ --to-group 2 --timeout "${after}s" "${cluster[@]}" &>/dev/null || echo "the move outlasted the run" ;;
esac
end=$(($(date +%s) - start))
wait $! || { tail -n 3 "$directory/workload.log" && echo "the run or its check failed"; }

echo "$*"
# "During" is the seconds from the change to the end of its handoffs, or to the end of a step's run.
[[ $mode != step ]] || end=$((before + after))
jq -r --argjson before "$before" --argjson stop "$((end + 1))" '
  def format_p99: map(.p99_ms * 10 | round / 10) | sort | "median \(.[length / 2 | floor]), worst \(.[-1])";
  (.streams[] | "\(.name): \(.failed) failed; highest \(.ticks.p99_ms[$before * 10:] | max | round) ms as p99 of 100 ms, \(.max_ms | round) ms in all; " +
    "p99 by second: before \(.seconds[1:$before] | format_p99); during \(.seconds[$before:$stop] | format_p99); relief after \([.episodes[].time_to_relief_ms]) ms"),
  "changes: \([.decisions[] | select(.action != "skip") | "\(.action) at \(.at_s) s"] | join(", ")); until \($stop) s; generator late in \(.generator.limited_seconds)"
' "$directory/result.json"
