# Every kind of operation on values of the largest size, to measure a node's memory at and above its
# capacity. The rate scale is the rate. For one group.
name: large-values
seed: 1
duration: 30s
datasets:
  - {name: records, key: "record/{i:09}", count: 200, value_size: 1048576, preload: true}
streams:
  - {name: load, dataset: records, operations: {get: 1, put: 1, scan: 1, cas: 1}, scan_limit: 2, rate: 1}
