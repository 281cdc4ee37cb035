# The checkouts of checkout.yaml share their route with sessions, which have three times as many writes. The scheduler
# moves the sessions, and leaves the keys of the checkouts together.
#
# For three or more groups. The rate of the checkouts is 1: pass it as --rate-scale.
name: checkout-neighbors
seed: 1
duration: 20s

datasets:
  - {name: stock, key: "event/0001/stock", count: 1, counter: 1000000000}
  - {name: seats, key: "seat/0001/{i:09}", count: 100000000, value_size: 32}
  - {name: sessions, key: "session/{u}", count: 200000}
  - {name: buyers, key: "user/{i:06}/tickets", count: 50000, counter: 0}

streams:
  - name: checkouts
    dataset: seats
    operations: {checkout: 1}
    block_size: 1
    stock_dataset: stock
    counter_datasets: [buyers]
    ttl: 10m
    rate: [[0s, 0], [2s, 1]]
  - {name: sessions, dataset: sessions, operations: {put: 1}, rate: [[0s, 0], [2s, 3]]}
