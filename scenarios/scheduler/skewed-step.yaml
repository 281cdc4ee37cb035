# A step to 3 C on keys whose load falls steeply, so that equal key counts are very unequal loads.
# For 6 groups. Rates are in units of one group's capacity: pass --rate-scale C.
name: skewed-step
seed: 1
duration: 12s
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
    distribution: {type: zipf, theta: 0.9}
    rate: [[3s, 0], [3s, 3]]
