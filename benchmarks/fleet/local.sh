#!/usr/bin/env bash
# Rehearses the fleet benchmark on one Linux machine: each host of fleet.sh is a loopback address. It measures no speed.
#
#   local.sh DIRECTORY PHASE...   start and load four groups, play the phases, copy data, stop, and print the report
set -euo pipefail
scripts=$(dirname "$0") directory=$(realpath "$1")
export FLEET_INVENTORY=$directory/inventory FLEET_DATA=$directory/data FLEET_OUTPUT=$directory/output
export FLEET_SECRETS=$directory/secrets FLEET_GROUPS=4 FLEET_NODES_PER_HOST=2 FLEET_MEMORY_MIB=256 FLEET_GAP_SECONDS=13 FLEET_THREADS=2
export FLEET_USERS_PER_GROUP=100000 FLEET_SEAT_COUNT=30000 FLEET_BUYER_COUNT=4000 FLEET_BACKGROUND_PER_GROUP=500

# run_on_hosts PATTERN ARGUMENT...: runs fleet.sh at once on the hosts whose line of the inventory matches.
run_on_hosts() (
  while read -r _ host _; do FLEET_HOST=$host "$scripts/fleet.sh" "${@:2}" </dev/null & done < <(grep -E "$1" "$FLEET_INVENTORY")
  wait
)

mkdir -p "$directory/results"
"$scripts/../../bin/hollowbrook" cert "$FLEET_SECRETS" --hosts 127.0.0.1,127.1.2.1,127.1.2.2 >/dev/null
{ seq -f 'catalog 127.1.0.%.0f' 3 && seq -f 'storage 127.1.1.%.0f' 9 && seq -f 'generator 127.1.2.%.0f' 2; } |
  awk '{ print $0, "zone-" NR % 3 }' >"$FLEET_INVENTORY"
trap 'run_on_hosts . stop' EXIT
run_on_hosts storage probe
run_on_hosts 'catalog|storage' start
run_on_hosts '127.1.0.1 ' init
run_on_hosts generator load
run_on_hosts '127.1.0.1 ' cut
run_on_hosts generator start
run_on_hosts . play $((EPOCHSECONDS + FLEET_GAP_SECONDS + 2)) "${@:2}"
run_on_hosts '127.1.0.1 ' rebuild 1
run_on_hosts '127.1.0.1 ' resize 3
run_on_hosts . pack "$directory/results"
"$scripts/report.py" "$directory/results"
