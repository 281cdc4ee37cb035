# The skewed background load of 200 groups. It starts with a ramp, during which the clients connect.
name: fleet-background
duration: 30s
seed: 1
timeout: 1s

datasets:
  - {name: users, key: "user/{i:09}", count: 4000000, value_size: 128, preload: true, presplit: true}

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: zipf, theta: 0.7, scramble: true}
    rate: [[0s, 0], [5s, 2000000]]
