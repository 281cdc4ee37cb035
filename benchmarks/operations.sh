#!/usr/bin/env bash
# Times one kind of operation on a new group with one pinned core per node, and reports its memory.
#
#   benchmarks/operations.sh ramp    KEY_COUNT PEAK_RATE OPERATIONS [VALUE_SIZE]
#       raises the rate to PEAK_RATE in 20 s, and reports the best clean second and the best second
#   benchmarks/operations.sh hold    KEY_COUNT RATE OPERATIONS [VALUE_SIZE]
#       holds RATE for $DURATION seconds (default 30)
#   benchmarks/operations.sh pause   KEY_COUNT RATE OPERATIONS [VALUE_SIZE]
#       is hold, with one follower stopped by SIGSTOP for the first half of $DURATION
#   benchmarks/operations.sh expiry  KEY_COUNT RATE
#       writes KEY_COUNT holds at RATE, and times their removal beside 50,000 other operations/s
#   benchmarks/operations.sh churn   KEY_COUNT RATE
#       writes KEY_COUNT holds at RATE that expire after 10 s, and reports the size of the largest
#       store at each tenth of the run, and the holds that remain at its end
#   benchmarks/operations.sh restart KEY_COUNT RATE
#       kills all replicas after 10 s of puts at RATE, and times their start until a read succeeds
#
# OPERATIONS is a mix such as "get: 1, put: 1". Keys are uniform, and written in advance unless
# OPERATIONS has holds. $CLUSTER_FLAGS replaces the pinning, "--cpus 0-2", and $RUN_FLAGS goes to
# "workload run". It needs bin/hollowbrook ("make build"), curl, jq and Linux.
# shellcheck disable=SC2086 # The flag variables hold several words.
set -euo pipefail
mode=$1 key_count=$2 rate=$3 operations=${4:-put: 1} value_size=${5:-128}
hollowbrook=${HOLLOWBROOK:-$(dirname "$0")/../bin/hollowbrook}
directory=$(mktemp -d)
cluster=(--dir "$directory/cluster")
trap '"$hollowbrook" cluster stop "${cluster[@]}" >/dev/null; rm -rf "$directory"' EXIT

get_time_ms() { echo $(($(date +%s%N) / 1000000)); }

list_nodes() { jq -r ".processes[] | select(.group == 1) | .$1" "$directory/cluster/cluster.json"; }

# get_memory_mib prints the highest value of a field of /proc/PID/status among the nodes.
get_memory_mib() {
  for pid in $(list_nodes pid); do awk "/^$1:/ {print int(\$2 / 1024)}" "/proc/$pid/status"; done | sort -n | tail -n 1
}

get_expired_count() {
  curl -s "$(list_nodes http_address | head -n 1)/metrics" | awk '/^hollowbrook_node_expired_keys_total/ {printf "%d", $2}'
}

# play_stream DURATION_S STREAM_FIELDS runs one checked stream on the data set, and prints its summary.
play_stream() {
  local is_preloaded=true
  [[ $2 != *hold:* ]] || is_preloaded=false
  cat >"$directory/scenario.yaml" <<END
{name: $mode, seed: 1, duration: $1s, timeout: 1s,
 datasets: [{name: records, key: "$prefix/{i:09}", count: $key_count, value_size: $value_size, preload: $is_preloaded}],
 streams: [{name: load, dataset: records, $2}]}
END
  "$hollowbrook" workload run "$directory/scenario.yaml" "${cluster[@]}" --check --json ${RUN_FLAGS:-} 2>"$directory/errors" >"$directory/result.json" ||
    { tail -n 5 "$directory/errors" >&2 && return 1; }
  jq -c '.streams[0] | (.seconds | length / 10 | ceil) as $step | {failed, p50_ms, p99_ms, clean_seconds,
    best: ([.seconds[].succeeded] | max), best_clean: ([.seconds[] | select(.failed == 0 and .p99_ms <= 50) | .succeeded] | max),
    worst_p99_ms_by_tenth: (.seconds | group_by(.second / $step | floor) | map(map(.p99_ms) | max | round))}' "$directory/result.json"
}

hold_rate() { play_stream "${DURATION:-30}" "$fields, rate: [[0s, $rate]]"; }

# pause_follower waits until the data set is written, and then stops a follower for half of $DURATION.
pause_follower() {
  until grep -qs Preloaded "$directory/errors"; do [[ -d $directory ]] && sleep 0.2 || return; done
  local pid address
  while read -r pid address; do
    [[ $(curl -s "$address/metrics") == *$'\nhollowbrook_node_is_leader 1'* ]] || break
  done < <(paste <(list_nodes pid) <(list_nodes http_address))
  kill -STOP "$pid" && sleep $((${DURATION:-30} / 2)) && kill -CONT "$pid"
}

time_expiry() {
  local duration=$(((key_count + rate - 1) / rate))
  play_stream "$duration" "operations: {hold: 1}, ttl: $((duration + 5))s, distribution: {type: sequential}, rate: [[0s, $rate]]"
  local hold_count due_ms=$(($(get_time_ms) + (duration + 5) * 1000))
  hold_count=$(jq '.streams[0].state_changing_writes' "$directory/result.json")
  prefix=other key_count=200000 play_stream $((duration + 40)) "operations: {get: 1, put: 1}, $uniform, rate: [[0s, 50000]]" &
  until (($(get_expired_count) >= hold_count)); do sleep 0.2; done
  echo "$hold_count holds were removed $(($(get_time_ms) - due_ms)) ms after the last one expired"
  wait $!
}

get_store_mib() { du -sm "$directory"/cluster/data/node-*/store 2>/dev/null | sort -n | tail -n 1 | cut -f 1 || true; }

measure_churn() {
  local duration=$(((key_count + rate - 1) / rate)) sizes=""
  play_stream "$duration" "operations: {hold: 1}, ttl: 10s, distribution: {type: sequential}, rate: [[0s, $rate]]" &
  for _ in {1..10}; do
    sleep "$((duration / 10)).$((duration % 10))"
    sizes+=" $(get_store_mib)"
  done
  wait $!
  local hold_count
  hold_count=$(jq '.streams[0].state_changing_writes' "$directory/result.json")
  echo "store MiB by tenth:$sizes; $((hold_count - $(get_expired_count))) of $hold_count holds were not removed"
}

time_restart() {
  play_stream 10 "operations: {put: 1}, $uniform, rate: [[0s, $rate]]"
  list_nodes pid | xargs kill -KILL
  sleep 1
  local start_ms
  start_ms=$(get_time_ms)
  "$hollowbrook" cluster start "${cluster[@]}" >/dev/null 2>&1
  until "$hollowbrook" get "$prefix/000000000" "${cluster[@]}" >/dev/null 2>&1; do sleep 0.01; done
  echo "a read succeeded $(($(get_time_ms) - start_ms)) ms after the start"
}

"$hollowbrook" cluster start "${cluster[@]}" --groups 1 --base-port 0 --no-auto-split ${CLUSTER_FLAGS---cpus 0-2} >/dev/null 2>&1
idle_mib=$(get_memory_mib VmRSS) prefix=record uniform="distribution: {type: uniform}"
fields="operations: {$operations}, $uniform"
[[ $operations != *hold:* ]] || fields+=", ttl: 1h"
echo "$*"
case $mode in
  ramp) play_stream 20 "$fields, rate: [[0s, 0], [20s, $rate]]" ;;
  hold) hold_rate ;;
  pause) pause_follower & hold_rate && wait $! ;;
  expiry) time_expiry ;;
  churn) measure_churn ;;
  restart) time_restart ;;
  *) echo "mode $mode is not ramp, hold, pause, expiry, churn or restart" >&2 && exit 2 ;;
esac
echo "resident MiB: $idle_mib at the start, $(get_memory_mib VmHWM) at most"
