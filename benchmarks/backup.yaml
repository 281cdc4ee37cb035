# Puts on all of six groups at twice one group's capacity, during which to take backups:
#
#   hollowbrook cluster start --dir /tmp/cluster --groups 6 --cpus 0-17 --secure
#   hollowbrook workload run benchmarks/backup.yaml --dir /tmp/cluster --rate-scale C &
#   hollowbrook backup /tmp/backup --dir /tmp/cluster    # once the run has begun
#
# Rates are in units of C, the result of "workload calibrate".
name: backup
seed: 1
duration: 20s
timeout: 1s

datasets:
  - {name: seats, key: "seat/{i:09}", count: 1200000, value_size: 128, preload: true, presplit: true}

streams:
  - name: puts
    dataset: seats
    operations: {put: 1}
    distribution: {type: uniform}
    rate: 2
