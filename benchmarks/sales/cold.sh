#!/usr/bin/env bash
# Plays scenarios/sales/cold-step.yaml on six groups with TLS whose tables are in no cache, and prints a summary of each
# run. Every run checks its answers. It needs 32 cores and 4 GB of disk.
#
#   cold.sh DIRECTORY SCALE...
#
# The step is to twice each SCALE. The first call loads the seats into DIRECTORY, which later calls copy for each run.
# HOLLOWBROOK is the program to measure; the default is this checkout's bin/hollowbrook. GROUP_COUNT replaces the six.
set -euo pipefail
directory=$(realpath -m "$1") && shift
root=$(cd "$(dirname "$0")/../.." && pwd)
hollowbrook=${HOLLOWBROOK:-$root/bin/hollowbrook}
scenario=$root/scenarios/sales/cold-step.yaml
group_count=${GROUP_COUNT:-6}
cluster=$directory/cluster loaded=$directory/loaded

start_cluster() { "$hollowbrook" cluster start --dir "$cluster" --cpus "0-$((3 * group_count - 1))" "$@" >/dev/null 2>&1; }
stop_cluster() { "$hollowbrook" cluster stop --dir "$cluster" >/dev/null 2>&1; }
trap 'stop_cluster || true; rm -rf "$cluster"' EXIT

if [[ ! -d $loaded ]]; then
  start_cluster --groups "$group_count" --base-port 0 --secure
  "$hollowbrook" workload setup "$scenario" --dir "$cluster" >/dev/null 2>&1
  sleep 35 # A checkpoint follows, so that no restart replays the seats into the cache.
  stop_cluster
  mv "$cluster" "$loaded"
fi
for scale in "$@"; do
  rm -rf "$cluster"
  cp -a "$loaded" "$cluster"
  sync -f "$cluster"
  start_cluster
  sleep 1 # The nodes load their tables' indexes.
  find "$cluster" -name '*.sst' -exec dd if={} iflag=nocache count=0 status=none \;
  echo "cold step to $((2 * scale))/s"
  "$hollowbrook" workload run "$scenario" --dir "$cluster" --skip-setup --rate-scale "$scale" --duration 6s --check --json \
    2>/dev/null | tee "${RESULT:-/dev/null}" | "$root/benchmarks/sales/summarize.py"
  stop_cluster
done
