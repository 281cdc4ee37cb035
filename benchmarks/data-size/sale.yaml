# A sale on 200,000 records inside the large dataset, which is under skewed background load.
name: data-size-sale
duration: 50s
seed: 1
timeout: 1s

datasets:
  - {name: users, key: "user/{i:09}", count: 100000000, value_size: 128, preload: true}

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: zipf, theta: 0.99, scramble: true}
    rate: 2000
  - name: sale
    dataset: users
    operations: {put: 1}
    distribution: {type: window, start: 0.5, width: 0.002, speed: 0}
    rate: [[10s, 0], [20s, 200000]]
