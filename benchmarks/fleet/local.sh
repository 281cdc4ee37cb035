#!/usr/bin/env bash
# Runs the fleet benchmark on one Linux machine: each host of fleet.sh is a loopback address. The load is
# reduced and each group has an artificial capacity, so this is a functional test. It measures no speed.
#
#   local.sh DIRECTORY start GROUPS             start and fill a cluster with an even number of groups
#   local.sh DIRECTORY play GATEWAYS PHASE...   play phases with ten clients for each group, behind new gateways
#   local.sh DIRECTORY stop                     kill all processes; report.py reads DIRECTORY/output
#
# 200 groups need about 26 cores, 25 GB of memory and 25 GB of disk.
set -euo pipefail
fleet=$(dirname "$0")/fleet.sh directory=$(realpath "$1")
export FLEET_INVENTORY=$directory/inventory FLEET_DATA=$directory/data FLEET_OUTPUT=$directory/output
export FLEET_RATE_SCALE=${FLEET_RATE_SCALE:-0.03} FLEET_HISTORY_RATE_SCALE=0.1 FLEET_CAPACITY_LIMIT=${FLEET_CAPACITY_LIMIT:-60000}
export FLEET_SECRETS=$directory/secrets FLEET_STORAGE_SAMPLE_SECONDS=${FLEET_STORAGE_SAMPLE_SECONDS:-0}
export FLEET_GAP_SECONDS=${FLEET_GAP_SECONDS:-18} FLEET_BACKGROUND_PER_GROUP=${FLEET_BACKGROUND_PER_GROUP:-400}
min_available_memory_gib=20 min_free_disk_gib=10

# list_hosts ROLE_PATTERN
list_hosts() { awk -v pattern="$1" '$1 ~ pattern { print $2 }' "$FLEET_INVENTORY"; }

# run_on_host HOST ARGUMENT...: runs fleet.sh. On a fleet the other roles have their own machines. Here
# they get a higher priority than the storage nodes, or the catalog would get only 1/600 of busy cores.
run_on_host() {
  local niceness=0
  [[ $1 != 127.1.1.* ]] || niceness=15
  FLEET_HOST=$1 nice -n "$niceness" "$fleet" "${@:2}"
}

# run_on_hosts ROLE_PATTERN ARGUMENT...: runs fleet.sh on those hosts at once.
run_on_hosts() (
  for host in $(list_hosts "$1"); do run_on_host "$host" "${@:2}" & done
  wait
)

has_resources() {
  (($(awk '$1 == "MemAvailable:" { print $2 }' /proc/meminfo) >= min_available_memory_gib << 20)) &&
    (($(df -k --output=avail "$directory" | tail -n 1) >= min_free_disk_gib << 20))
}

stop_cluster() { rm -f "$directory/running" && run_on_hosts . stop; }

watch_resources() {
  while [[ -e $directory/running ]]; do
    has_resources || { echo "stopping: under $min_available_memory_gib GiB of memory or $min_free_disk_gib GiB of disk" && stop_cluster; }
    sleep 1
  done
}

start_cluster() {
  mkdir -p "$FLEET_DATA" "$FLEET_OUTPUT" && touch "$directory/running"
  "$(dirname "$0")/../../bin/hollowbrook" cert "$FLEET_SECRETS" --hosts 127.0.0.1 >/dev/null
  { seq -f 'catalog 127.1.0.%.0f' 5 && seq -f 'storage 127.1.1.%.0f' $(($1 / 2)); } >"$FLEET_INVENTORY"
  watch_resources </dev/null >"$FLEET_OUTPUT/watchdog.errors" 2>&1 &
  for host in $(list_hosts .); do
    [[ -e $directory/running ]] && run_on_host "$host" start
  done
  run_on_host 127.1.0.1 init
}

play_phases() {
  export FLEET_CLIENTS_PER_HOST=$(($(list_hosts storage | wc -l) * 20 / $1))
  run_on_hosts generator stop
  sed -i /^generator/d "$FLEET_INVENTORY" && seq -f 'generator 127.1.2.%.0f' "$1" >>"$FLEET_INVENTORY"
  run_on_hosts generator start
  run_on_hosts . play $((EPOCHSECONDS + FLEET_GAP_SECONDS + 3)) "${@:2}"
}

# A nearly idle process spends most of its CPU time on wake-ups. A timer slack of 2 ms and no
# preemption on wake-up halve that; see journal/measurements/fleet.md. All processes inherit both.
echo 2000000 >/proc/$$/timerslack_ns && chrt --batch --pid 0 $$

case $2 in
start) start_cluster "$3" ;;
play) play_phases "${@:3}" ;;
stop) stop_cluster ;;
*) echo "unknown command $2" >&2 && exit 1 ;;
esac
