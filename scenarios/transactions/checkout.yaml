# Each checkout holds a seat, takes one unit of a stock that all share, and counts it for its buyer. One group serves
# them in one phase. No cut helps, because the stock is in every transaction: the scheduler logs divides_transactions.
#
# For three groups. The rate is 1: pass the checkouts per second as --rate-scale.
name: checkout
seed: 1
duration: 20s

datasets:
  - {name: stock, key: "event/0001/stock", count: 1, counter: 1000000000}
  - {name: seats, key: "seat/0001/{i:09}", count: 100000000, value_size: 32}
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
