# On top of the background load, one counter has 80% of a range's 150,000 operations/s.
name: fleet-hot-key
duration: 40s
seed: 1
timeout: 1s

datasets:
  - {name: users, key: "user/{i:09}", count: 4000000, value_size: 128, preload: true, presplit: true}
  - {name: stock, key: "stock/{i:04}", count: 1000, counter: 0}

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: zipf, theta: 0.7, scramble: true}
    rate: [[0s, 0], [5s, 2000000]]
  - name: stock
    dataset: stock
    operations: {increment: 1}
    distribution: {type: hot_keys, indexes: [500], share: 0.8}
    rate: [[15s, 0], [25s, 150000]]
