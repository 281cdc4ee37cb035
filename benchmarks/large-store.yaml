# A sale on 60,000 records inside 4.4 GB, which is eight times a node's default memory. The rate scale is
# the sale's peak. For several groups; pass --cold.
name: large-store
seed: 1
duration: 50s
datasets:
  - {name: users, key: "user/{i:09}", count: 30000000, value_size: 128, preload: true}
streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: zipf, theta: 0.99, scramble: true}
    rate: 0.01
  - name: sale
    dataset: users
    operations: {hold: 4, cas: 2, delete: 1, get: 3}
    ttl: 5s
    distribution: {type: window, start: 0.5, width: 0.002}
    rate: [[10s, 0], [20s, 1]]
