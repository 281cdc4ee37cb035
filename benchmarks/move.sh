#!/usr/bin/env bash
# Moves 100 MiB between two groups with TLS, beside the load of move.yaml, and prints the clients' latency and the
# duration of the move. It checks the answers.
#
#   move.sh RATE
#
# The target serves 1.5 times RATE. HOLLOWBROOK is the program to measure; the default is this checkout's
# bin/hollowbrook. NODE_CPUS are the six CPUs of the storage nodes (0-5), and DURATION is that of the load (12s).
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
hollowbrook=${HOLLOWBROOK:-$root/bin/hollowbrook}
directory=$(mktemp -d)
trap '"$hollowbrook" cluster stop --dir "$directory/cluster" >/dev/null 2>&1; rm -rf "$directory"' EXIT

"$hollowbrook" cluster start --dir "$directory/cluster" --groups 2 --cpus "${NODE_CPUS:-0-5}" --base-port 0 --secure \
  --no-auto-split >/dev/null 2>&1
"$hollowbrook" workload run "$root/benchmarks/move.yaml" --dir "$directory/cluster" --count-scale 5 --rate-scale "$1" \
  --duration "${DURATION:-12s}" --check --json 2>/dev/null | "$root/benchmarks/sales/summarize.py"
grep -h '"handoff finished"' "$directory"/cluster/logs/node-*.log | sort | tail -n 1 |
  python3 -c 'import json, sys; print("  the move took {:.1f} s".format(json.load(sys.stdin)["elapsed"] / 1e9))'
