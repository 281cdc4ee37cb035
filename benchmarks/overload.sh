#!/usr/bin/env bash
# Plays overload.yaml and overload-other-client.yaml together, under --check, on one group with the
# splitter off. It prints each node's Raft term and peak memory before and after.
#
#   benchmarks/overload.sh C [FLAGS OF "workload run"]
#
# The nodes use the CPUs in $CPUS (default 0-2). It needs bin/hollowbrook, curl, jq and about 24 cores.
set -euo pipefail
hollowbrook=${HOLLOWBROOK:-$(dirname "$0")/../bin/hollowbrook}
directory=$(mktemp -d)
trap '"$hollowbrook" cluster stop --dir "$directory" >/dev/null; rm -rf "$directory"' EXIT

print_nodes() {
  jq -r '.processes[] | select(.role == "storage") | "\(.name) \(.pid) \(.http_address)"' "$directory/cluster.json" |
    while read -r name pid address; do
      term=$(curl -sf "http://$address/metrics" | awk '$1 == "hollowbrook_node_term" { print $2 }')
      echo "$name $1: term $term, peak memory $(awk '$1 == "VmHWM:" { print int($2 / 1024) }' "/proc/$pid/status") MiB" >&2
    done
}

"$hollowbrook" cluster start --dir "$directory" --groups 1 --cpus "${CPUS:-0-2}" --base-port 0 --no-auto-split >/dev/null
"$hollowbrook" split user/ visitor/ --dir "$directory" >/dev/null
print_nodes before
flags=(--rate-scale "$1" --dir "$directory" --check --start-at $(($(date +%s) + 3)) "${@:2}")
"$hollowbrook" workload run "$(dirname "$0")/overload-other-client.yaml" "${flags[@]}" >"$directory/other-client" 2>"$directory/progress" &
"$hollowbrook" workload run "$(dirname "$0")/overload.yaml" "${flags[@]}"
wait $! || status=$?
cat "$directory/progress" >&2
cat "$directory/other-client"
print_nodes after
exit "${status:-0}"
