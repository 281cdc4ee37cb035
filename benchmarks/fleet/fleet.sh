#!/usr/bin/env bash
# Runs one host's part of the fleet benchmark. Run it on the hosts with any parallel shell, such as pdsh.
#
#   fleet.sh probe               on every host: print its CPU speed and steal time, to leave out bad hosts
#   fleet.sh start               on catalog and storage hosts: start the processes that are not running
#   fleet.sh init                on one host: create the groups, data and routes
#   fleet.sh start               on generator hosts: start the gateway, which loads the routes
#   fleet.sh play START PHASE... on every host: play the phases of scenario.sh, with their faults, from Unix time START
#   fleet.sh profile SECONDS     on any host: write a CPU profile of each of its processes
#   fleet.sh stop                on every host: kill its processes
#   fleet.sh COMMAND ...         any other hollowbrook command, against the fleet
#
# All connections use TLS, and no process gets a tuning flag. The hosts' clocks must agree within about 0.1 s.
# Hosts named 127.x.y.z rehearse a fleet on one machine.
set -euo pipefail
: "${FLEET_INVENTORY:?a file with one line per host: catalog, storage or generator, then its name}"
: "${FLEET_DATA:?the directory of the data}" "${FLEET_OUTPUT:?the directory of the logs and results}"
: "${FLEET_SECRETS:?the directory that \"hollowbrook cert --hosts 127.0.0.1\" has written}"
host=${FLEET_HOST:-$(hostname)}
nodes_per_host=${FLEET_NODES_PER_HOST:-6}
clients_per_host=${FLEET_CLIENTS_PER_HOST:-100}
storage_sample_seconds=${FLEET_STORAGE_SAMPLE_SECONDS:-10} # 0 records no metrics of storage hosts.
# For a functional test on small machines: a factor for the load, and an artificial capacity of each
# group before that factor (0 is none).
rate_scale=${FLEET_RATE_SCALE:-1} capacity_limit=${FLEET_CAPACITY_LIMIT:-0}
history_rate_scale=${FLEET_HISTORY_RATE_SCALE:-1}
# The pause between two phases, and the part of it in which the generators connect.
gap_seconds=${FLEET_GAP_SECONDS:-12} && lead_seconds=$((gap_seconds - 1))
# The artificial capacity in the phase storm-limited, 90% of a hot group's load, and the time to restart all
# storage processes before and after it.
storm_limit=$((10000 + ${FLEET_BACKGROUND_PER_GROUP:-10000} * 3 / 10)) restart_seconds=8
directory=$(dirname "$0")
hollowbrook=$directory/../../bin/hollowbrook
listen_host=0.0.0.0 local_host=127.0.0.1
[[ $host != 127.* ]] || listen_host=$host local_host=$host

list_hosts() { awk -v role="$1" '$1 == role { print $2 }' "$FLEET_INVENTORY"; }

role=$(awk -v host="$host" '$2 == host { print $1 }' "$FLEET_INVENTORY")
index=$(list_hosts "$role" | awk -v host="$host" '$0 == host { print NR - 1 }')
group_count=$(($(list_hosts storage | wc -l) * nodes_per_host / 3))
HOLLOWBROOK_ENDPOINTS=$(list_hosts catalog | sed 's/$/:7000/' | paste -sd,)
export HOLLOWBROOK_ENDPOINTS HOLLOWBROOK_CREDENTIALS=$FLEET_SECRETS/admin.pem
case $role in
catalog) ports=7000 ;;
# Several processes share a host, so each gets only some of its cores.
storage) ports=$(seq 7201 $((7200 + nodes_per_host))) && export GOMAXPROCS=${GOMAXPROCS:-2} ;;
generator) ports=7400 && export GOMAXPROCS=${GOMAXPROCS:-4} ;; # For the gateway, and for its clients.
*) ports= ;;
esac

print_scenario() { "$directory/scenario.sh" "$1" "$group_count" "${@:2}"; }

scale_rate() { awk -v rate="$1" -v factor="$rate_scale" 'BEGIN { printf "%.0f", rate * factor }'; }

sleep_until() { sleep "$(awk -v end="$1" -v now="$EPOCHREALTIME" 'BEGIN { printf "%.3f", (end > now ? end - now : 0) }')"; }

# spawn_process NAME COMMAND...: runs COMMAND as a daemon, unless NAME is running.
spawn_process() {
  ( (flock --nonblock 9 && echo $BASHPID >"$FLEET_DATA/$1.pid" && exec "${@:2}") &) \
    9>"$FLEET_DATA/$1.lock" </dev/null >>"$FLEET_OUTPUT/$1.log" 2>&1
}

# signal_process SIGNAL NAME. After KILL it waits for the end of the process.
signal_process() {
  flock --nonblock "$FLEET_DATA/$2.lock" true || kill -"$1" "$(<"$FLEET_DATA/$2.pid")"
  [[ $1 != KILL ]] || flock "$FLEET_DATA/$2.lock" true
}

signal_all() { for port in $ports; do signal_process "$1" "$host-$port"; done; }

start_all() {
  local port
  for port in $ports; do
    local name=$host-$port
    local replica=(--name "$name" --host "$host" --credentials "$FLEET_SECRETS/node.pem" --data-dir "$FLEET_DATA/$name"
      --listen "$listen_host:$port" --advertise "$host:$port")
    case $role in
    catalog) set -- catalog "${replica[@]}" ;;
    storage) set -- node "${replica[@]}" --capacity-limit "$(scale_rate "$capacity_limit")" ;;
    generator) set -- gateway --credentials "$FLEET_SECRETS/gateway.pem" --listen "$local_host:6379" \
      --relay "$listen_host:$port" --advertise "$host" ;;
    esac
    spawn_process "$name" "$hollowbrook" "$@" --http "$local_host:$((port + 1000))"
  done
}

# fetch_page PORT PATH: prints a page of the process on PORT. Its certificate names 127.0.0.1.
fetch_page() {
  curl -s --cacert "$FLEET_SECRETS/ca.crt" --user "admin:$(<"$FLEET_SECRETS/admin.password")" \
    --connect-to "127.0.0.1::$local_host:" "https://127.0.0.1:$(($1 + 1000))/$2" "${@:3}"
}

# Prints lines of a time, a source and NAME=VALUE pairs: one for the host and one for each process.
record_metrics() {
  local text interval=1 pattern='^(process_(cpu_seconds_total|resident_memory_bytes)|hollowbrook_('
  pattern+='gateway_((relayed|redirects|frames|forward_frames|shed)_total|(round_trip|linger)_seconds|forwarded_groups|slow_homes)|'
  pattern+='catalog_(is_leader|commit_index|version|route_lookups_total|group_reports_total|scheduler_round_seconds_(sum|count)|groups_without_leader)|'
  pattern+='[a-z]+_(raft_frames_total|log_syncs_total|elections_total|admitted_operations_total.*)))$'
  [[ $role != storage ]] || interval=2
  while sleep_until $((EPOCHSECONDS / interval * interval + interval)); do
    for port in $ports; do
      [[ $role != storage ]] || ((EPOCHSECONDS % storage_sample_seconds < interval)) || break
      text=$(fetch_page "$port" metrics --max-time 0.5) || continue
      awk -v prefix="$EPOCHREALTIME $port" -v pattern="$pattern" \
        '$1 ~ pattern { gsub(/^hollowbrook_[a-z]+_|class=|["{}]/, "", $1); line = line " " $1 "=" $2 } END { if (line) print prefix line }' <<<"$text"
    done
    awk -v prefix="$EPOCHREALTIME $role" '$1 == "cpu" { line = " busy=" $2 + $3 + $4 + $7 + $8 " idle=" $5 + $6 " steal=" $9 }
      $1 == "Tcp:" && $2 ~ /^[0-9]/ { print prefix line " segments_in=" $11 " segments_out=" $12 " retransmits=" $13 }' /proc/stat /proc/net/snmp
  done
}

# kill_and_restart NAME: if this host has the process, kills it and restarts it after 3 s.
kill_and_restart() {
  [[ $1 == "$host"-* ]] || return 0
  signal_process KILL "$1" && log_fault "killed $1" && sleep 3 && start_all
}

# pause_leader NAME: if this host has the process, stops it for 2 s. It resumes as a deposed leader.
pause_leader() {
  [[ $1 == "$host"-* ]] || return 0
  signal_process STOP "$1" && log_fault "paused $1" && sleep 2 && signal_process CONT "$1"
}

log_fault() { echo "$EPOCHREALTIME $*" >>"$FLEET_OUTPUT/$host.faults"; }

get_catalog_leader() { "$hollowbrook" status --json | jq -r .catalog.leader; }

get_event_leader() { nice "$hollowbrook" explain "$(print_scenario "$1" event)" --json | jq -r .group.leader; }

# inject_faults PHASE START END: this host's faults in one phase.
inject_faults() {
  local leader at
  case ${1%:*}/$role in
  *-paused/generator)
    [[ $index == 0 ]] || return 0
    pause_scheduler_until $(($3 + 3))
    ;;
  sale-faults/catalog)
    sleep_until $(($2 + 5)) && leader=$(get_catalog_leader)
    sleep_until $(($2 + 6)) && kill_and_restart "$leader"
    ;;
  sale-faults/storage)
    sleep_until $(($2 + 9)) && leader=$(get_event_leader "$1")
    sleep_until $(($2 + 10)) && kill_and_restart "$leader"
    sleep_until $(($2 + 23)) && leader=$(get_event_leader "$1")
    [[ $leader == "$host"-* ]] || return 0
    # A stopped process closes no connection, like a lost machine.
    sleep_until $(($2 + 25)) && signal_all STOP && log_fault "stopped all processes of $host"
    sleep_until "$3" && signal_all KILL && start_all
    ;;
  churn/catalog) # In the ramp of every second sale, when the scheduler is about to decide.
    for ((at = $2 + 16; at < $3 - 30; at += 60)); do
      sleep_until "$at" && leader=$(get_catalog_leader) && sleep_until $((at + 1)) && pause_leader "$leader"
      sleep_until $((at + 30)) && leader=$(get_catalog_leader) && sleep_until $((at + 31)) && kill_and_restart "$leader"
    done
    ;;
  catalog-down/catalog)
    sleep_until $(($2 + 4)) && signal_all KILL && log_fault "killed catalog $host"
    sleep_until $(($2 + 64)) && start_all
    ;;
  cold-start/generator) sleep_until $(($2 + 5)) && signal_all KILL && start_all && log_fault "restarted gateway $host" ;;
  discovery/generator) [[ $index != 1 ]] || { sleep_until $(($2 + 16)) && kill_and_restart "$host-7400"; } ;;
  storm-limited/storage)
    sleep_until $(($2 - gap_seconds - 5)) && signal_all KILL && capacity_limit=$storm_limit start_all
    sleep_until $(($3 + 4)) && signal_all KILL && start_all
    ;;
  esac
}

# run_workload PHASE START KIND NAME [FLAGS]
run_workload() {
  local stem=$FLEET_DATA/$2-${1/:/-}.$4 gateway=(--gateway "$local_host:7400")
  [[ ${1%:*} != discovery ]] || gateway=()
  print_scenario "$1" "$3" >"$stem.yaml"
  "$hollowbrook" workload run "$stem.yaml" "${gateway[@]}" --start-at "$2" --skip-setup --check --json "${@:5}" \
    >"$stem.json" 2>"$stem.log" || tail -n 3 "$stem.log" >>"$FLEET_OUTPUT/$host.errors"
  [[ -s $stem.json ]] || return 0
  # The merge hides a slow host, so each also keeps its own figures.
  nice jq -c '[.streams[] | {name, failed, p50_ms, p99_ms, worst_p99_ms: ([.seconds[].p99_ms] | max)}]' "$stem.json" \
    >"$FLEET_OUTPUT/${stem##*/}.summary"
  nice jq -c 'if .part then del(.streams) else . end' "$stem.json" | nice xz -2 >"$stem.json.xz"
  mv "$stem.json.xz" "$FLEET_OUTPUT"
}

# pause_scheduler_until TIME
pause_scheduler_until() { "$hollowbrook" scheduler pause >/dev/null && sleep_until "$1" && "$hollowbrook" scheduler resume >/dev/null; }

play_phase() {
  local count
  count=$(list_hosts generator | wc -l)
  if [[ $role == generator ]]; then
    sleep_until $(($2 - lead_seconds))
    run_workload "$1" "$2" load "shard-$index" --shard "$index/$count" --clients "$clients_per_host" --threads "${FLEET_THREADS:-3}" --rate-scale "$rate_scale" &
    [[ $index != $((count - 1)) ]] || run_workload "$1" "$2" history history --rate-scale "$history_rate_scale" &
    # The check's initial reads are a burst on the event, and would split it before its sale.
    [[ $index != 0 || ${1%:*} == *-paused ]] || pause_scheduler_until $(($2 - 1))
  fi
  inject_faults "$@" >>"$FLEET_OUTPUT/$host.errors" 2>&1 || log_fault "failed in phase $1"
  wait
}

case $1 in
probe)
  read_steal() { awk '$1 == "cpu" { print $9 }' /proc/stat; }
  steal=$(read_steal) began=${EPOCHREALTIME/./}
  for _ in $(seq "$(nproc)"); do head -c 1G /dev/zero | md5sum >/dev/null & done
  wait
  elapsed_ms=$(((${EPOCHREALTIME/./} - began) / 1000))
  echo "$elapsed_ms ms, $((($(read_steal) - steal) * 1000 / elapsed_ms / $(nproc)))% steal"
  ;;
start)
  ulimit -n "$(ulimit -Hn)"
  start_all
  [[ -z $role || $role == storage && $storage_sample_seconds == 0 ]] || spawn_process "$host-metrics" nice "$0" record
  ;;
# Its children must not inherit the lock of spawn_process.
record) record_metrics 9>&- ;;
profile)
  for port in $ports; do
    fetch_page "$port" "debug/pprof/profile?seconds=$2" >"$FLEET_OUTPUT/$EPOCHSECONDS-$host-$port.prof" &
  done
  wait
  ;;
stop) signal_all KILL && signal_process TERM "$host-metrics" ;;
init)
  "$hollowbrook" init
  until "$hollowbrook" group add --total "$group_count"; do sleep 1; done
  print_scenario background unchecked >"$FLEET_DATA/setup.yaml"
  "$hollowbrook" workload setup "$FLEET_DATA/setup.yaml"
  # 250 routes a group. They are far smaller than a full cluster's, so they are pinned against merging.
  seq -f 'user/%09.0f' 0 40 $((group_count * 10000 - 1)) | xargs "$hollowbrook" split --pin-until 24h | tail -n 1
  ;;
play)
  start=$2
  for phase in "${@:3}"; do
    [[ $phase != storm-limited ]] || start=$((start + restart_seconds))
    end=$((start + $(print_scenario "$phase" | awk '$1 == "duration:" { print $2 + 0 }')))
    play_phase "$phase" "$start" "$end" &
    start=$((end + gap_seconds))
    [[ $phase != storm-limited ]] || start=$((start + restart_seconds))
  done
  wait
  sleep_until "$start" # A host without load or faults must not be stopped before the others have finished.
  ;;
*) "$hollowbrook" "$@" ;;
esac
