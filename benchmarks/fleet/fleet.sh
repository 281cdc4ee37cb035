#!/usr/bin/env bash
# Runs one host's part of the fleet benchmark. Run it on the hosts with any parallel shell, such as pdsh.
#
#   fleet.sh probe               on every host, before the others: record its speeds
#   fleet.sh start               on catalog and storage hosts: start the server and the recorder
#   fleet.sh init                on one host: create the groups, and give each a slice of the keys
#   fleet.sh load                on generator hosts: load the slices
#   fleet.sh cut                 on one host: cut the slices into routes, and start the scheduler
#   fleet.sh start               on generator hosts: start the gateway
#   fleet.sh play START PHASE... on every host: play the phases of scenario.sh, with their faults, from Unix time START
#   fleet.sh resize COUNT        on one host: add groups, or drain the newest, until COUNT groups hold equal bytes
#   fleet.sh rebuild COUNT       on one host: replace a replica in each of COUNT groups with a spare
#   fleet.sh pack DIRECTORY      on every host: compress its output into DIRECTORY; tar gets any further arguments
#   fleet.sh stop                on every host: kill its processes
#   fleet.sh COMMAND ...         any other hollowbrook command, against the fleet
#
# A storage host runs FLEET_NODES_PER_HOST nodes, each on its own core. A generator host runs its clients' gateway. All connections use TLS, and
# only the memory budgets are set. The hosts' clocks must agree within about 0.1 s.
set -euo pipefail
: "${FLEET_INVENTORY:?a file with one line per host: catalog, storage or generator, its name, and its zone}"
: "${FLEET_DATA:?the directory of the data}" "${FLEET_OUTPUT:?the directory of the logs and results}"
: "${FLEET_SECRETS:?the directory that \"hollowbrook cert --hosts 127.0.0.1\" has written}"
: "${FLEET_GROUPS:?the number of groups; the other storage hosts are spares}"
host=${FLEET_HOST:-$(hostname)}
gap_seconds=${FLEET_GAP_SECONDS:-30}         # Between two phases.
connect_seconds=${FLEET_CONNECT_SECONDS:-12} # The end of a gap, in which the generators connect and read initial values.
fault_delay_seconds=15 fault_seconds=3
directory=$(dirname "$0")
hollowbrook=${FLEET_HOLLOWBROOK:-$directory/../../bin/hollowbrook}
listen_host=0.0.0.0 local_host=127.0.0.1
[[ $host != 127.* ]] || listen_host=$host local_host=$host # A rehearsal on one machine.

list_hosts() { awk -v role="$1" '$1 == role { print $2 }' "$FLEET_INVENTORY"; }

read -r role _ zone < <(awk -v host="$host" '$2 == host' "$FLEET_INVENTORY")
index=$(list_hosts "$role" | awk -v host="$host" '$0 == host { print NR - 1 }')
generator_count=$(list_hosts generator | wc -l)
HOLLOWBROOK_ENDPOINTS=$(list_hosts catalog | sed 's/$/:7000/' | paste -sd,)
export HOLLOWBROOK_ENDPOINTS HOLLOWBROOK_CREDENTIALS=$FLEET_SECRETS/admin.pem
if [[ $role == storage && -z ${FLEET_CORE:-} ]]; then
  for ((core = 0; core < ${FLEET_NODES_PER_HOST:-1}; core++)); do
    [[ $host == 127.* ]] || pin=(taskset -c "$core")
    FLEET_CORE=$core "${pin[@]}" "$0" "$@" &
  done
  wait
  exit
fi
node=$host${FLEET_CORE:+-$FLEET_CORE} port=$((7000 + ${FLEET_CORE:-0}))
export FLEET_HTTP_ADDRESS=$local_host:$((port + 1000)) FLEET_HOLLOWBROOK=$hollowbrook
output=$FLEET_OUTPUT/$node data=$FLEET_DATA/$node
mkdir -p "$output" "$data"

print_scenario() { "$directory/scenario.sh" "$FLEET_GROUPS" "$@"; }

sleep_until() { sleep "$(awk -v end="$1" -v now="$EPOCHREALTIME" 'BEGIN { printf "%.3f", (end > now ? end - now : 0) }')"; }

log_event() { echo "$EPOCHREALTIME $*" >>"$output/events"; }

# spawn_process NAME COMMAND...: runs COMMAND as a daemon, unless NAME is running.
spawn_process() {
  ( (flock --nonblock 9 && echo $BASHPID >"$data/$1.pid" && exec "${@:2}") &) \
    9>"$data/$1.lock" </dev/null >>"$output/$1.log" 2>&1
}

# kill_process NAME: also waits for its end.
kill_process() {
  flock --nonblock "$data/$1.lock" true || kill -KILL "$(<"$data/$1.pid")"
  flock "$data/$1.lock" true
}

start_server() {
  local replica=(--name "$node" --host "$host" --zone "$zone" --credentials "$FLEET_SECRETS/node.pem"
    --data-dir "$data/store" --listen "$listen_host:$port" --advertise "$host:$port")
  case $role in
  catalog) set -- catalog "${replica[@]}" ;;
  storage) set -- node "${replica[@]}" --memory-mib "${FLEET_MEMORY_MIB:-2048}" ;;
  generator)
    set -- gateway --credentials "$FLEET_SECRETS/gateway.pem" --listen "$local_host:6379" \
      --relay "$listen_host:7400" --advertise "$host" --memory-mib "${FLEET_MEMORY_MIB:-2048}"
    ;;
  esac
  spawn_process server "$hollowbrook" "$@" --http "$FLEET_HTTP_ADDRESS"
}

load_slices() {
  local slice
  for ((slice = index; slice < FLEET_GROUPS; slice += generator_count)); do
    print_scenario slice "$slice" >"$data/slice-$slice.yaml"
    (
      log_event "load-began $slice"
      "$hollowbrook" workload setup "$data/slice-$slice.yaml" >"$data/slice-$slice.log" 2>&1 ||
        log_event "load-failed $slice $(tail -n 1 "$data/slice-$slice.log")"
      log_event "load-ended $slice"
    ) &
  done
  wait
}

# run_workload PHASE START KIND NAME [FLAGS]
run_workload() {
  local name=$2-${1//:/-}.$4 flags=(--json)
  # From 32 groups on, the Go clients choose a gateway themselves.
  ((FLEET_GROUPS >= 32)) || flags+=(--gateway "$local_host:7400")
  print_scenario "$3" "$1" "$2" >"$data/$name.yaml"
  # The check of the previous phase may still wait for handoffs, and have the feed of that name.
  [[ $4 != shard-0 ]] || ! grep -q ^feeds "$data/$name.yaml" || { exec 8>"$data/feed.lock" && flock --nonblock 8; } ||
    sed -i /^feeds/d "$data/$name.yaml"
  "$hollowbrook" workload run "$data/$name.yaml" --redis "$local_host:6379" --start-at "$2" --skip-setup --check \
    "${flags[@]}" "${@:5}" >"$data/$name.json" 2>"$data/$name.log" || log_event "error $name $(tail -n 1 "$data/$name.log")"
  [[ ! -s $data/$name.json ]] || mv "$data/$name.json" "$output"
}

# play_phase PHASE START END
play_phase() {
  local step fault=0 name=${1%%:*}
  step=$(($2 + $(print_scenario load "$1" | awk '$2 == "step:" { print $3 }')))
  [[ $name != sale* ]] || fault=$((step + fault_delay_seconds))
  sleep_until $(($2 - connect_seconds))
  "$directory/host.py" phase "$data" "$output/$2" "$step" "$fault" "$fault_seconds" "$(print_scenario stock "$1")" \
    >>"$output/events" 2>&1 &
  case $role in
  generator)
    run_workload "$1" "$2" load "shard-$index" --shard "$index/$generator_count" --clients "${FLEET_CLIENTS_PER_HOST:-100}" \
      --threads "${FLEET_THREADS:-6}" &
    [[ $index != $((generator_count - 1)) ]] || run_workload "$1" "$2" history history &
    ;;
  catalog) # The check's initial reads are a burst on the event, and would split it before its sale.
    if [[ $index == 0 && ($1 == *:*:* || $name == *-paused) ]]; then
      "$hollowbrook" scheduler pause >/dev/null
      if [[ $name == *-paused ]]; then sleep_until "$3"; else sleep_until $(($2 - 1)); fi
      "$hollowbrook" scheduler resume >/dev/null
    fi
    ;;
  esac
  wait
}

resize_cluster() {
  local groups group
  groups=$("$hollowbrook" status --json | jq '.groups[].id')
  log_event "resize-began $(wc -l <<<"$groups") $1"
  for group in $(sort -n <<<"$groups" | tail -n +$(($1 + 1))); do "$hollowbrook" group drain "$group" >/dev/null & done
  wait
  until "$hollowbrook" group add --total "$1"; do sleep 1; done
  sleep 3 # The new groups must report before the balance covers them.
  until "$hollowbrook" status --json | jq -e '.balance.even and .pending_handoffs == 0' >/dev/null; do sleep 1; done
  log_event resize-ended
}

rebuild_replicas() {
  local replica size
  while read -r replica size; do
    (began=$EPOCHREALTIME && "$hollowbrook" node replace "$replica" >/dev/null && log_event "rebuilt $began $size") &
  done < <("$hollowbrook" status --json |
    jq -r ".groups[:$1][] | .leader as \$leader | [first(.replicas[].name | select(. != \$leader)), .size_bytes] | @tsv")
  wait
}

case $1 in
probe) "$directory/host.py" probe "$data" >>"$output/events" ;;
start)
  ulimit -n "$(ulimit -Hn)"
  start_server
  spawn_process samples "$directory/host.py" record "$data"
  [[ $role/$index != catalog/0 ]] || spawn_process status "$directory/host.py" status
  ;;
stop) for name in server samples status; do kill_process $name; done ;;
init)
  "$hollowbrook" init --no-auto-split
  until "$hollowbrook" group add --total "$FLEET_GROUPS"; do sleep 1; done
  print_scenario placement >"$data/placement.yaml"
  "$hollowbrook" workload setup "$data/placement.yaml"
  ;;
load) spawn_process samples "$directory/host.py" record "$data" && load_slices ;;
cut)
  print_scenario cuts | awk '$1 == "free" { print $2 }' | xargs "$hollowbrook" split | tail -n 1
  print_scenario cuts | awk '$1 == "pinned" { print $2 }' | xargs "$hollowbrook" split --pin-until 24h | tail -n 1
  seq -f 'limit/%06.0f' 0 $((${FLEET_BUYER_COUNT:-400000} / FLEET_GROUPS)) $((${FLEET_BUYER_COUNT:-400000} - 1)) |
    xargs "$hollowbrook" split --pin-until 24h | tail -n 1
  sleep 8 # The groups estimate the sizes of the pieces.
  "$hollowbrook" scheduler resume
  ;;
play)
  start=$2
  for phase in "${@:3}"; do
    end=$((start + $(print_scenario load "$phase" | awk '$1 == "duration:" { print $2 + 0 }')))
    play_phase "$phase" "$start" "$end" &
    start=$((end + gap_seconds))
  done
  wait
  ;;
resize) resize_cluster "$2" ;;
rebuild) rebuild_replicas "$2" ;;
pack)
  echo "$role $zone $(nproc)" >"$output/role"
  tar -C "$FLEET_OUTPUT" -c "${@:3}" "$node" | nice xz -5 >"$2/$node.tar.xz" || (($? == 1)) # 1: a log has grown.
  ;;
*) "$hollowbrook" "$@" ;;
esac
