# A leader loses its disk under skewed load, and copies 260 MB from the new leader. The rate scale is the
# rate. For one group.
name: rebuild
seed: 1
duration: 25s
datasets:
  - {name: users, key: "user/{i:09}", count: 1700000, value_size: 128, preload: true}
streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: zipf, theta: 0.99, scramble: true}
    rate: 1
faults:
  - {at: 5s, action: wipe, target: random_group_leader}
