# Holds of new UUID keys at 0.35 C for five minutes.
#
# For one group. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate of puts, from "hollowbrook workload calibrate".
name: uuid-steady
seed: 1
duration: 5m

datasets:
  - {name: holds, key: "hold/{u}", count: 1000000000, value_size: 128}

streams:
  - name: sale
    dataset: holds
    operations: {hold: 1}
    ttl: 30s
    distribution: {type: sequential}
    rate: 0.35
