# A sale opens on one event, whose keys start on one group. Buyers read seats, hold them, confirm with
# a conditional put or release them, and take a ticket from one counter with an idempotency key. Within
# ten seconds that is twice what the group can carry, while other users keep browsing on all groups.
#
# Rates assume a group capacity of 100,000 puts/s. For a capacity C from "workload calibrate", pass
# --rate-scale C/100000.
name: flash-sale
seed: 1
duration: 25s
timeout: 1s

datasets:
  - name: users
    key: "user/{i:09}"
    count: 200000
    value_size: [64, 256]
    preload: true
    presplit: true
  - name: seats
    key: "event/{n:04}/seat/{i:06}"
    count: 200000
    value_size: 128
  - name: stock
    key: "event/{n:04}/stock/{i:02}"
    count: 1
    counter: 1000000

streams:
  - name: browse
    dataset: users
    operations: {get: 3, put: 1}
    distribution: {type: zipf, theta: 0.99, scramble: true}
    rate: [[0s, 20000]]
  - name: sale
    dataset: seats
    operations: {hold: 4, cas: 2, delete: 1, get: 3}
    ttl: 5s
    distribution: {type: zipf, theta: 0.8, scramble: true}
    rate: [[3s, 0], [13s, 200000]]
  - name: tickets
    dataset: stock
    operations: {take: 1}
    idempotent: true
    distribution: {type: uniform}
    rate: [[3s, 0], [13s, 4000]]
