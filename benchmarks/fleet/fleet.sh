#!/usr/bin/env bash
# Runs one host's part of a fleet benchmark. Run it on the hosts with any parallel shell, such as pdsh.
#
#   fleet.sh start                           on every host: start its processes that are not running
#   fleet.sh init                            on one host: create the groups, data and routes
#   fleet.sh play SCENARIO START [FLAGS]     on every generator: play its share from Unix time START
#   fleet.sh COMMAND ...                     any other hollowbrook command, against the fleet
#
# The hosts must be on a private network: the processes run without credentials.
set -euo pipefail
: "${FLEET_INVENTORY:?a file with one line per host: catalog, storage or generator, then its name}"
: "${FLEET_DATA:?the directory of the data}" "${FLEET_OUTPUT:?the directory of the logs and results}"
host=${FLEET_HOST:-$(hostname)}
nodes_per_host=${FLEET_NODES_PER_HOST:-6}
routes_per_group=250
users_per_group=20000
hollowbrook=$(dirname "$0")/../../bin/hollowbrook

list_hosts() { awk -v role="$1" '$1 == role { print $2 }' "$FLEET_INVENTORY"; }

# Prints this host's index among those of a role, or nothing.
get_index() { list_hosts "$1" | awk -v host="$host" '$0 == host { print NR - 1 }'; }

HOLLOWBROOK_ENDPOINTS=$(list_hosts catalog | sed 's/$/:7000/' | paste -sd,)
export HOLLOWBROOK_ENDPOINTS
group_count=$(($(list_hosts storage | wc -l) * nodes_per_host / 3))
# The scenarios hold the users of 200 groups.
count_scale=$(awk "BEGIN { print $group_count / 200 }")

start_process() {
  local command=$1 port=$2 name=$host-$2
  flock --nonblock "$FLEET_OUTPUT/$name.lock" "$hollowbrook" "$command" --name "$name" --host "$host" --insecure \
    --data-dir "$FLEET_DATA/$name" --listen "0.0.0.0:$port" --advertise "$host:$port" --http "127.0.0.1:$((port + 1000))" \
    >>"$FLEET_OUTPUT/$name.log" 2>&1 &
}

case $1 in
start)
  ulimit -n "$(ulimit -Hn)"
  [[ -z $(get_index catalog) ]] || start_process catalog 7000
  [[ -z $(get_index storage) ]] || for port in $(seq 7201 $((7200 + nodes_per_host))); do start_process node "$port"; done
  ;;
init)
  "$hollowbrook" init
  until "$hollowbrook" group add --count "$group_count"; do sleep 1; done
  "$hollowbrook" workload setup "$(dirname "$0")/hot-key.yaml" --count-scale "$count_scale"
  # The routes are far smaller than a full cluster's, so they are pinned against merging.
  seq -f 'user/%09.0f' 0 $((users_per_group / routes_per_group)) $((group_count * users_per_group - 1)) |
    xargs "$hollowbrook" split --pin-until 24h
  ;;
play)
  index=$(get_index generator)
  result=$FLEET_OUTPUT/$(basename "$2" .yaml)-$3-$index
  "$hollowbrook" workload run "$2" --start-at "$3" --shard "$index/$(list_hosts generator | wc -l)" \
    --count-scale "$count_scale" --check --json "${@:4}" >"$result.json" 2>"$result.log"
  ;;
*) "$hollowbrook" "$@" ;;
esac
