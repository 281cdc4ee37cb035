# A ten-second ramp to 3 C on a route that holds ten times as many cold bytes.
# Every second is clean, and only the hot bytes move.
# For 6 groups. Rates are in units of one group's capacity: pass --rate-scale C.
name: ramp
seed: 1
duration: 25s
timeout: 1s

datasets:
  - name: archive
    key: "event/0000/seat/{i:06}"
    count: 100000
    value_size: 1500
    preload: true
  - name: seats
    key: "event/0001/seat/{i:06}"
    count: 200000
    value_size: 128
    preload: true
  - name: upcoming
    key: "event/0002/seat/{i:06}"
    count: 100000
    value_size: 1500
    preload: true

streams:
  - name: sale
    dataset: seats
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[3s, 0], [13s, 3]]
