# Five times one group's capacity on one route for 10 s, beside a light load on another route.
# Rates are multiples of C. For one group, after "hollowbrook split user/ visitor/".
name: overload
seed: 1
duration: 16s
timeout: 1s

datasets:
  - {name: seats, key: "event/0001/seat/{i:06}", count: 200000, value_size: 128}
  - {name: users, key: "user/{i:09}", count: 20000, value_size: 128, preload: true}

streams:
  - name: neighbor
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: uniform}
    rate: 0.05
  - name: sale
    dataset: seats
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[2s, 0.5], [2001ms, 5], [12s, 5], [12001ms, 0.5]]
