# On top of the background load, 300,000 writes/s reach one event in ten seconds and stay for a minute.
name: fleet-sale
duration: 85s
seed: 1
timeout: 1s

datasets:
  - {name: users, key: "user/{i:09}", count: 4000000, value_size: 128, preload: true, presplit: true}
  - {name: seats, key: "event/0001/seat/{i:06}", count: 200000, value_size: 128}

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: zipf, theta: 0.7, scramble: true}
    rate: [[0s, 0], [5s, 2000000]]
  - name: sale
    dataset: seats
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[15s, 0], [25s, 300000]]
