#!/usr/bin/env bash
# Prints the scenario of one phase of the fleet benchmark.
#
#   scenario.sh PHASE GROUPS            the load, which all generators play together
#   scenario.sh PHASE GROUPS unchecked  the load without the counters among the users, for set-up and simulation
#   scenario.sh PHASE GROUPS history    a light load on the same ranges, which one process plays and checks in full
#   scenario.sh PHASE GROUPS event      the middle key of the phase's event
#
# A phase is NAME or NAME:PEAK. Each group starts with 10,000 users, and by default has 10,000 operations/s of
# background load. Each phase has its own event, which starts inside one route of users.
set -euo pipefail
phase=$1 name=${1%:*} groups=$2 peak=300000
[[ $phase != *:* ]] || peak=${phase#*:}
background=$((groups * ${FLEET_BACKGROUND_PER_GROUP:-10000}))
phase_hash=$(cksum <<<"$phase" | cut -d' ' -f1)
datasets=() streams=() faults=()

get_event_prefix() { printf 'user/%05d%04d/%s/seat' $(((phase_hash + 7 * $1) % groups)) $((phase_hash / 1000 % 9000 + $1)) "${phase/:/-}"; }

# add_stream NAME DATASET_FIELDS STREAM_FIELDS
add_stream() {
  datasets+=("{name: $1, $2}")
  streams+=("{name: $1, dataset: $1, $3}")
}

# add_sale INDEX START END: a ramp of 10 s. The counters lie between the seats, so they move with them.
add_sale() {
  local prefix
  prefix=$(get_event_prefix "$1")
  add_stream "sale-$1" "key: \"$prefix/{i:06}\", count: 200000" \
    "operations: {put: 1}, rate: [[$2s, 0], [$(($2 + 10))s, $peak], [$3s, $peak], [$3s, 0]]"
  add_stream "sold-$1" "key: \"$prefix/{i:03}250/sold\", count: 200, counter: 0" \
    "operations: {increment: 1}, rate: [[$2s, 0], [$(($2 + 10))s, 3000], [$3s, 3000], [$3s, 0]]"
}

background_rate="[[0s, 0], [2s, $background]]"
case $name in
warm-up) duration=15 ;;
background) duration=30 ;;
cold-start) duration=20 ;;
catalog-down) duration=70 ;;
throughput)
  duration=32
  background_rate="[[0s, 0], [2s, $background], [32s, $((background * 4))]]"
  ;;
peak | peak-paused) # Four times the load for 30 s.
  duration=36
  background_rate="[[0s, 0], [2s, $background], [6s, $((background * 4))]]"
  ;;
overload) # Eight times the load for 6 s, and then the usual load.
  duration=16
  background_rate="[[0s, 0], [4s, $((background * 8))], [10s, $((background * 8))], [10s, $background]]"
  ;;
step)
  duration=20
  add_stream sale "key: \"$(get_event_prefix 0)/{i:06}\", count: 200000" "operations: {put: 1}, rate: [[5s, 0], [5s, $peak]]"
  ;;
conditional)
  duration=28
  add_stream sale "key: \"$(get_event_prefix 0)/{i:06}\", count: 200000" \
    "operations: {cas: 1}, distribution: {type: zipf, theta: 0.6, scramble: true}, rate: [[3s, 0], [13s, $peak]]"
  ;;
real-sale) # Buyers read seats, hold them, and confirm or release them. It opens as a step.
  duration=30
  add_stream sale "key: \"$(get_event_prefix 0)/{i:06}\", count: 500000" "operations: {hold: 4, cas: 2, delete: 1, get: 3}, \
ttl: 5s, distribution: {type: zipf, theta: 0.8, scramble: true}, rate: [[5s, 0], [5s, $peak]]"
  ;;
transactions) # Four-seat holds. One in five also writes an order, on another group.
  duration=30
  datasets+=("{name: orders, key: \"user/${phase/:/-}/order/{u}\", count: 1000}")
  add_stream sale "key: \"$(get_event_prefix 0)/{i:07}\", count: 2000000" "operations: {hold_block: 4, order: 1}, \
order_dataset: orders, ttl: 200ms, rate: [[3s, 0], [13s, $((peak / 4))]]"
  ;;
discovery) duration=25 && add_sale 0 3 25 ;; # The clients know only the catalog, and one gateway is killed.
sale) duration=73 && add_sale 0 3 73 ;;
sale-paused) duration=25 && add_sale 0 3 25 ;;
sale-faults)
  duration=40 && add_sale 0 3 40
  # For the simulator. On real processes, fleet.sh injects them.
  [[ ${3:-} != unchecked ]] || faults=("{at: 6s, action: kill, target: catalog_leader, duration: 3s}"
    "{at: 10s, action: kill, target: hottest_group_leader, duration: 3s}" "{at: 25s, action: pause, target: hottest_group_leader, duration: 15s}")
  ;;
hot-key)
  duration=33
  add_stream stock "key: \"$(get_event_prefix 0)/{i:03}000/stock\", count: 200, counter: 0" \
    "operations: {increment: 1}, distribution: {type: hot_keys, indexes: [100], share: 0.8}, rate: [[3s, 0], [13s, 150000]]"
  ;;
storm-limited)
  duration=35 background_rate="[[0s, 0], [2s, $((background / 2))]]"
  # Three routes on each of half of the groups become hot at second 5.
  storm="operations: {put: 1}, rate: [[5s, 0], [5s, 3700]]"
  if [[ ${3:-} == unchecked ]]; then # The simulator would put the whole span of each dataset below on one group.
    # With 50 keys, each range gets one route from "simulate --routes" at 250 routes a group.
    add_stream storm "key: \"storm/{n:05}/{i:04}\", instances: $((groups * 3)), count: 50, presplit: true" "instances: [0, $((groups * 3 / 2 - 1))], $storm"
  else
    for offset in 1 4 7; do
      add_stream "storm-$offset" "key: \"user/{n:05}${offset}010/$name/{i:04}\", instances: $((groups / 2)), count: 1000" "$storm"
    done
  fi
  ;;
churn)
  duration=300
  for index in {0..19}; do add_sale "$index" $((index * 15 + 1)) $((index * 15 + 15)); done
  faults=("{at: 5s, every: 7s, action: transfer_leadership, target: catalog_leader}"
    "{at: 6s, every: 5s, action: transfer_leadership, target: hottest_group_leader}"
    "{at: 3s, every: 1s, action: transfer_leadership, target: random_group_leader}")
  ;;
*) echo "unknown phase $phase" >&2 && exit 1 ;;
esac

case ${3:-load} in
load | unchecked)
  add_stream background "key: \"user/{i:09}\", count: $((groups * 10000)), preload: true, presplit: true" \
    "operations: {get: 1, put: 1}, distribution: {type: zipf, theta: 0.7, scramble: true}, rate: $background_rate"
  # Set-up would put the whole span of these counters on one group.
  [[ ${3:-} == unchecked ]] || add_stream visits "key: \"user/{i:05}7777/${phase/:/-}/visits\", count: $groups, counter: 0" "operations: {increment: 1}, rate: $((groups * 50))"
  ;;
history)
  datasets=() streams=() faults=()
  mix="operations: {get: 4, put: 3, cas: 2, delete: 1}, rate: 1000"
  add_stream hot "key: \"$(get_event_prefix 0)/{i:02}5000/history\", count: 20" "$mix"
  add_stream cold "key: \"user/{i:05}1010/$name/0500/history-$peak\", count: $groups" "$mix"
  ;;
event) echo "$(get_event_prefix 0)/100000" && exit ;;
esac

printf 'name: %s\nduration: %ds\ndatasets:\n' "${phase/:/-}" "$duration"
printf '  - %s\n' "${datasets[@]}"
echo streams:
printf '  - %s\n' "${streams[@]}"
[[ ${#faults[@]} == 0 ]] || { echo faults: && printf '  - %s\n' "${faults[@]}"; }
