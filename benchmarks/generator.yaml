# Offers 2.5 million operations/s that are cheap for six groups, so that the generator is the limit.
# Read "generator" in the output of: RUN_FLAGS=--json benchmarks/sale.sh benchmarks/generator.yaml 1
name: generator
duration: 10s
datasets:
  - {name: users, key: "user/{i:09}", count: 100000, value_size: 128, preload: true, presplit: true}
streams:
  - name: browse
    dataset: users
    operations: {get: 9, put: 1}
    distribution: {type: zipf, theta: 0.99, scramble: true}
    rate: 2500000
