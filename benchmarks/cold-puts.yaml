# Uniform puts over a set that is far larger than the cache, for long enough that compaction matters.
# The rate scale is the rate. For one group.
name: cold-puts
seed: 1
duration: 5m
datasets:
  - {name: records, key: "record/{i:09}", count: 10000000, value_size: 128, preload: true}
streams:
  - {name: load, dataset: records, operations: {put: 1}, rate: 1}
