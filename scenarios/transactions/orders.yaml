# Each transaction holds four seats on one group and writes a new order on another, so it takes two phases.
#
# For two groups with --no-auto-split. The rate is 1: pass the orders per second as --rate-scale.
name: orders
seed: 1
duration: 30s

datasets:
  # This dataset has no traffic. Its two slices put the seats on the first group and the orders on the second.
  - {name: boundary, key: "shop/{i}", count: 2, presplit: true}
  - {name: seats, key: "shop/0/seat/{i:07}", count: 2000000, value_size: 128}
  - {name: orders, key: "shop/1/order/{u}", count: 1000, value_size: 128}

streams:
  - {name: orders, dataset: seats, operations: {order: 1}, block_size: 4, order_dataset: orders, ttl: 200ms, rate: 1}
