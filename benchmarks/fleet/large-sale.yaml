# A real sale on 480,000 stored records, in four groups whose replicas hold over 3 GB each. After "workload setup",
# restart the nodes, drop the page caches, and pass --skip-setup.
name: large-sale
seed: 1
duration: 45s
timeout: 1s

datasets:
  - {name: users, key: "user/{i:09}", count: 48000000, value_size: 256, preload: true, presplit: true}

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: zipf, theta: 0.99, scramble: true}
    rate: 4000
  - name: sale
    dataset: users
    operations: {hold: 4, cas: 2, delete: 1, get: 3}
    ttl: 5s
    distribution: {type: window, start: 0.37, width: 0.01}
    rate: [[5s, 0], [15s, 150000]]
