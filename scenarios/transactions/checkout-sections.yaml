# Each of 24 sections has its own stock, in another key range than its seats. The scheduler cuts both ranges at the
# same sections, so that every checkout still takes one phase.
#
# For three or more groups. The rate of all sections together is 1: pass the checkouts per second as --rate-scale.
name: checkout-sections
seed: 1
duration: 20s

datasets:
  - {name: seats, key: "seat/{n:02}/{i:07}", instances: 24, count: 4000000, value_size: 32}
  - {name: stock, key: "stock/{n:02}", instances: 24, count: 1, counter: 1000000000}

streams:
  - name: checkouts
    dataset: seats
    operations: {checkout: 1}
    block_size: 1
    stock_dataset: stock
    ttl: 10m
    rate: [[0s, 0], [2s, 0.0416667]]
