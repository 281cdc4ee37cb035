# A light load to play beside overload.yaml from a process of its own, with the same --dir and --start-at.
name: overload-other-client
seed: 2
duration: 16s
timeout: 1s

datasets:
  - {name: visitors, key: "visitor/{i:09}", count: 20000, value_size: 128}

streams:
  - name: other-client
    dataset: visitors
    operations: {get: 1, put: 1}
    distribution: {type: uniform}
    rate: 0.02
