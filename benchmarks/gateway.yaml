# A gateway's target rate, two steps towards its capacity, an overload, and the recovery. Rates are multiples of the
# target: 400,000 for each of its cores. For "--gateway ADDRESS --clients 100"; docs/reference/performance.md has the
# commands.
name: gateway
seed: 1
duration: 14s
timeout: 1s

datasets:
  - {name: users, key: "user/{i:09}", count: 200000, value_size: 128, presplit: true, preload: true}

streams:
  - name: mixed
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: uniform}
    rate: [[0s, 0.25], [1s, 1], [4s, 1], [4s, 1.4], [6s, 1.4], [6s, 1.8], [8s, 1.8], [8s, 7.5], [11s, 7.5], [11s, 0.5]]
