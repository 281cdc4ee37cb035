# Holds of ascending keys that live for 10 s. "usage" in the result shows whether the store's size
# follows the live holds. The rate scale is the rate. For one group.
name: expiring-holds
seed: 1
duration: 5m
datasets:
  - {name: holds, key: "hold/{i:09}", count: 100000000, value_size: 128}
streams:
  - {name: load, dataset: holds, operations: {hold: 1}, ttl: 10s, distribution: {type: sequential}, rate: 1}
