# The on-sale day: a cluster whose aged data exceeds its memory doubles under its normal load. Then a sale opens as a
# step on an event that no cache holds, and the hottest leader goes silent at the peak.
#
# For three groups and nine spares, with one core each. The background is that of three groups of a large cluster. The
# sale is a quarter of the target's: 250,000 state-changing writes, 20,000 checkouts and 1,250,000 reads a second.
# benchmarks/onsale plays it with memory limits and cold caches.
name: on-sale-day
seed: 1
duration: 42s

datasets:
  - {name: users, key: "user/{u}", count: 24000000, value_size: 128, preload: true, presplit: true, overwrites: 0.5}
  - {name: buyers, key: "limit/0001/{i:06}", count: 400000, counter: 0, presplit: true}
  - {name: seats, key: "event/0001/seat/{i:07}", count: 750000, value_size: 128, preload: true}
  - {name: holds, key: "event/0001/seat/{i:07}/hold", count: 750000, value_size: 128}
  - {name: tickets, key: "event/0001/seat/{i:07}/ticket", count: 750000, value_size: 32}
  - {name: stock, key: "event/0001/stock", count: 1, counter: 200000} # It sells out shortly before the end.
  - {name: prices, key: "event/0001/price/{i}", count: 4, value_size: 64, preload: true}
  - {name: maps, key: "event/0001/map/{i:02}", count: 16, value_size: 4096, preload: true}

streams:
  - {name: background, dataset: users, operations: {get: 1, put: 1}, rate: 27000}
  - {name: redis-background, client: redis, dataset: users, operations: {get: 1, put: 1}, rate: 3000}

  - {name: holds, dataset: holds, operations: {hold: 1}, ttl: 500ms, rate: [[30s, 0], [30s, 215000]]}
  - {name: seats, dataset: seats, operations: {cas: 1}, rate: [[30s, 0], [30s, 60000]]}
  - {name: redis-holds, client: redis, dataset: holds, operations: {hold: 1}, ttl: 500ms, rate: [[30s, 0], [30s, 5000]]}

  - name: checkouts
    dataset: tickets
    operations: {checkout: 1}
    block_size: 1
    stock_dataset: stock
    counter_datasets: [buyers]
    ttl: 1s
    rate: [[30s, 0], [30s, 15000]]
  - name: redis-checkouts
    client: redis
    dataset: tickets
    operations: {checkout: 1}
    block_size: 1
    stock_dataset: stock
    counter_datasets: [buyers]
    ttl: 1s
    rate: [[30s, 0], [30s, 5000]]

  - {name: prices, dataset: prices, operations: {get: 10000, put: 1}, rate: [[30s, 0], [30s, 1115000]]}
  - {name: maps, dataset: maps, operations: {get: 1000, put: 1}, rate: [[30s, 0], [30s, 125000]]}
  - {name: redis-prices, client: redis, dataset: prices, operations: {get: 1}, rate: [[30s, 0], [30s, 10000]]}

feeds:
  - {prefix: event/0001/seat/000} # One section.

growth: {at: 1s, groups: 3}

faults:
  - {at: 36s, action: pause, target: hottest_group_leader, duration: 3s}
