#!/usr/bin/env bash
# Prints a scenario of the fleet benchmark: scenarios/on-sale-day.yaml at the target's size, or a part of it.
#
#   scenario.sh GROUPS placement      cuts the keys into one slice for each group, and loads the buyers
#   scenario.sh GROUPS slice INDEX    loads one slice: its event, if it has one, and then its users
#   scenario.sh GROUPS cuts           not a scenario: the keys at which the slices are cut, each after "pinned" or "free"
#   scenario.sh GROUPS load PHASE     the load, which all generators play together
#   scenario.sh GROUPS history PHASE TAG
#                                     a light load on the same ranges, which one process plays and checks in full. Its keys
#                                     end with TAG, because its check can overlap with the next phase
#   scenario.sh GROUPS stock PHASE    not a scenario: the key of the stock
#
# A PHASE is NAME:PERCENT or NAME:PERCENT:EVENT. PERCENT scales the sale, or the background if there is no sale.
# EVENT, from 0, selects an event. Each is cold only in the first phase that uses it.
set -euo pipefail
group_count=$1 kind=$2
user_count=${FLEET_USERS_PER_GROUP:-24000000} # Of 182 bytes each.
seat_count=${FLEET_SEAT_COUNT:-3000000} buyer_count=${FLEET_BUYER_COUNT:-400000} event_count=${FLEET_EVENT_COUNT:-10}
background_per_group=${FLEET_BACKGROUND_PER_GROUP:-10000}
step_second=8 # fleet.sh reads it from the first line of the scenario.
datasets=() streams=() feeds=()

get_event_slice() { printf %03d $((($1 * 37 + 11) % group_count)); }

# add_event PREFIX INDEX. The full sale sells out the stock of an even INDEX, and a quarter of it that of an odd one.
add_event() {
  datasets+=("{name: seats, key: \"$1/seat/{i:07}\", count: $seat_count, preload: true}"
    "{name: holds, key: \"$1/seat/{i:07}/hold\", count: $seat_count}"
    "{name: tickets, key: \"$1/seat/{i:07}/ticket\", count: $seat_count, value_size: 32}"
    "{name: stock, key: \"$1/stock\", count: 1, counter: $((seat_count * ($2 % 2 ? 1 : 8) / 15))}"
    "{name: prices, key: \"$1/price/{i}\", count: 4, value_size: 64, preload: true}"
    "{name: maps, key: \"$1/map/{i:02}\", count: 16, value_size: 4096, preload: true}")
}

# add_step NAME RATE FIELDS
add_step() { streams+=("{name: $1, $3, rate: [[${step_second}s, 0], [${step_second}s, $(($2 * percent / 100))]]}"); }

add_writes() {
  local hold='dataset: holds, operations: {hold: 1}, ttl: 500ms'
  add_step holds 860000 "$hold"
  add_step seats 240000 'dataset: seats, operations: {cas: 1}'
  add_step redis-holds 20000 "client: redis, $hold"
  feeds+=("{prefix: $event/seat/000}")
}

add_puts() { add_step puts 1000000 'dataset: seats, operations: {put: 1}'; }

# Every operation needs the seat's record.
add_mix() { add_step mix 1000000 'dataset: seats, operations: {hold: 4, cas: 2, delete: 1, get: 3}, ttl: 5s'; }

add_checkouts() {
  local checkout='dataset: tickets, operations: {checkout: 1}, block_size: 1, stock_dataset: stock'
  datasets+=("{name: buyers, key: \"limit/{i:06}/$event_index\", count: $buyer_count, counter: 0}")
  add_step checkouts 60000 "$checkout, counter_datasets: [buyers], ttl: 1s"
  add_step redis-checkouts 20000 "client: redis, $checkout, counter_datasets: [buyers], ttl: 1s"
}

add_reads() {
  add_step prices 4460000 'dataset: prices, operations: {get: 10000, put: 1}'
  add_step maps 500000 'dataset: maps, operations: {get: 1000, put: 1}'
  add_step redis-prices 40000 'client: redis, dataset: prices, operations: {get: 1}'
}

# add_background START_PERCENT END_PERCENT: the load of the Go clients changes linearly. Rates are for each slice.
add_background() {
  local fields='dataset: users, operations: {get: 1, put: 1}' redis_rate=$((background_per_group / 10))
  local start_rate=$((background_per_group * $1 / 100 - redis_rate)) end_rate=$((background_per_group * $2 / 100 - redis_rate))
  datasets+=("{name: users, key: \"user/{n:03}/{i:08}/{u}\", instances: $group_count, count: $user_count}")
  streams+=("{name: background, $fields, rate: [[0s, 0], [2s, $start_rate], [${duration}s, $end_rate]]}"
    "{name: redis-background, client: redis, $fields, rate: [[0s, 0], [2s, $redis_rate]]}")
}

name=$kind duration=1
case $kind in
load | history | stock)
  IFS=: read -r name percent event_index <<<"$3"
  event=user/$(get_event_slice "${event_index:-0}")/event
  case $name in
  background | background-paused) duration=25 ;;
  long) duration=${FLEET_LONG_SECONDS:-120} ;; # For copies, or a change of the network.
  ramp) duration=42 ;;                         # From the usual background to PERCENT of it.
  sale | sale-paused) duration=33 ;;           # fleet.sh pauses a leader in them, or the scheduler too.
  writes | puts | mix | checkouts | reads) duration=20 ;;
  steady) duration=68 ;; # The sale without a fault.
  *) echo "unknown phase $3" >&2 && exit 1 ;;
  esac
  ;;
esac

case $kind/$name in
placement/*)
  datasets+=("{name: buyers, key: \"limit/{i:06}/{n}\", instances: $event_count, count: $buyer_count, counter: 0, presplit: true}")
  datasets+=("{name: slices, key: \"user/{n:03}/\", instances: $group_count, count: 1, presplit: true}")
  ;;
slice/*)
  slice=$(printf %03d "$3")
  for ((index = 0; index < event_count; index++)); do
    [[ $(get_event_slice $index) != "$slice" ]] || { add_event "user/$slice/event" $index && break; }
  done
  datasets+=("{name: users, key: \"user/$slice/{i:08}/{u}\", count: $user_count, preload: true, overwrites: 0.05}")
  ;;
# 250 routes a group, as with 60 GB. Small routes would merge, so the first fifth of the users is in 230 pinned ones.
cuts/*)
  exec awk -v groups="$group_count" -v users="$user_count" 'BEGIN { for (slice = 0; slice < groups; slice++) {
    for (i = 0; i < 230; i++) printf "pinned user/%03d/%08d\n", slice, users / 5 * i / 230
    for (i = 0; i < 20; i++) printf "free user/%03d/%08d\n", slice, users / 5 + users / 25 * i } }'
  ;;
stock/*) echo "$event/stock" && exit ;;
history/*)
  mix='operations: {get: 4, put: 3, cas: 2, delete: 1}, rate: 1000'
  datasets+=("{name: hot, key: \"$event/seat/{i:02}50000/history-$4\", count: 30}"
    "{name: cold, key: \"user/{i:03}/$(printf %08d $((user_count / 2)))/history-$4\", count: $group_count}")
  streams+=("{name: hot, dataset: hot, $mix}" "{name: cold, dataset: cold, $mix}")
  ;;
load/background* | load/long) add_background "$percent" "$percent" ;;
load/ramp) add_background 100 "$percent" ;;
load/writes | load/puts | load/mix | load/checkouts | load/reads)
  add_background 100 100 && add_event "$event" "$event_index" && "add_$name"
  ;;
load/*) add_background 100 100 && add_event "$event" "$event_index" && add_writes && add_checkouts && add_reads ;;
*) echo "unknown kind $kind" >&2 && exit 1 ;;
esac

# The format requires a stream, also for a set-up.
((${#streams[@]} > 0)) || streams=("{name: unused, dataset: $([[ $kind == slice ]] && echo users || echo buyers), operations: {get: 1}, rate: 1}")
printf '# step: %d\nname: %s\nduration: %ds\ndatasets:\n' "$step_second" "$name" "$duration"
printf '  - %s\n' "${datasets[@]}"
echo streams:
printf '  - %s\n' "${streams[@]}"
((${#feeds[@]} == 0)) || printf 'feeds: [%s]\n' "${feeds[0]}"
