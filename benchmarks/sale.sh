#!/usr/bin/env bash
# Plays a scenario under --check on a new cluster of six groups, with one pinned core per storage node.
#
#   benchmarks/sale.sh SCENARIO RATE_SCALE [FLAGS OF "cluster start"]
#   benchmarks/sale.sh calibrate
#
# Flags for "workload run" go in $RUN_FLAGS. It needs bin/hollowbrook ("make build") and about 32 cores.
set -euo pipefail
hollowbrook=${HOLLOWBROOK:-$(dirname "$0")/../bin/hollowbrook}
directory=$(mktemp -d)
trap '"$hollowbrook" cluster stop --dir "$directory" >/dev/null; rm -rf "$directory"' EXIT

"$hollowbrook" cluster start --dir "$directory" --groups 6 --cpus 0-17 --base-port 0 "${@:3}" >/dev/null
# shellcheck disable=SC2086 # RUN_FLAGS holds several words.
if [[ $1 == calibrate ]]; then
  "$hollowbrook" workload calibrate --dir "$directory" ${RUN_FLAGS:-}
else
  "$hollowbrook" workload run "$1" --rate-scale "$2" --dir "$directory" --check ${RUN_FLAGS:-}
fi
