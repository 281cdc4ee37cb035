# Four-seat holds at a constant rate. The TTL is short, so that most holds find their seats free and write them.
#
# For one group. The rate is 1: pass the holds per second as --rate-scale. H, one group's capacity for holds, is the
# highest rate at which every second is clean.
name: holds
seed: 1
duration: 30s

datasets:
  - {name: seats, key: "event/0001/seat/{i:07}", count: 2000000, value_size: 128}

streams:
  - {name: holds, dataset: seats, operations: {hold_block: 1}, block_size: 4, ttl: 200ms, rate: 1}
