# The four-seat holds of holds.yaml ramp to three times one group's capacity in ten seconds, and stay there.
#
# For six groups. Rates are multiples of H, which holds.yaml defines: pass --rate-scale H.
name: hold-ramp
seed: 1
duration: 30s

datasets:
  - {name: seats, key: "event/0001/seat/{i:07}", count: 2000000, value_size: 128}

streams:
  - {name: holds, dataset: seats, operations: {hold_block: 1}, block_size: 4, ttl: 200ms, rate: [[0s, 0], [10s, 3]]}
