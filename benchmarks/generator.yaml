# Offers operations that are cheap for six groups, so that the generator is the limit at a rate scale of
# about 2,500,000. Read "generator" in the result.
name: generator
duration: 10s
datasets:
  - {name: users, key: "user/{i:09}", count: 100000, value_size: 128, preload: true, presplit: true}
streams:
  - name: browse
    dataset: users
    operations: {get: 9, put: 1}
    distribution: {type: zipf, theta: 0.99, scramble: true}
    rate: 1
