# A ten-second ramp of writes on one range, held for 60 s. The rate scale is the peak in puts/s.
# To compare with a cluster that was split in advance, add "presplit: true" to the dataset.
name: sale-capacity
seed: 1
duration: 70s
timeout: 1s

datasets:
  - name: seats
    key: "event/0001/seat/{i:06}"
    count: 200000
    value_size: 128

streams:
  - name: sale
    dataset: seats
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[0s, 0], [10s, 1]]
