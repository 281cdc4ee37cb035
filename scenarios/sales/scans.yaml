# Scans of 60 seats at 0.12 C, among holds that are written between the seats, deleted and left to expire.
#
# For one group. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate of puts, from "hollowbrook workload calibrate".
name: scans
seed: 1
duration: 40s

datasets:
  - {name: seats, key: "event/0001/seat/{i:06}", count: 200000, value_size: 128, preload: true}
  - {name: holds, key: "event/0001/seat/{i:06}/hold", count: 200000, value_size: 32}

streams:
  - {name: scans, dataset: seats, operations: {scan: 1}, scan_limit: 60, rate: 0.12}
  - {name: gets, dataset: seats, operations: {get: 1}, rate: 0.04}
  - {name: holds, dataset: holds, operations: {hold: 2, delete: 1}, ttl: 2s, rate: 0.06}
