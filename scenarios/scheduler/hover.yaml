# Load swings 20% either side of the high watermark for ten minutes. No change is reversed.
# For simulate --groups 6. Rates are in units of one group's capacity: pass --rate-scale C.
name: hover
seed: 1
duration: 600s
timeout: 1s

datasets:
  - name: users
    key: "user/{i:09}"
    count: 120000
    value_size: 128
    preload: true
    presplit: true
  - name: seats
    key: "event/0001/seat/{i:06}"
    count: 200000
    value_size: 128

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: uniform}
    rate: [[0s, 0.1]]
  - name: sale
    dataset: seats
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[0s, 0.64], [10s, 0.96], [20s, 0.64], [30s, 0.96], [40s, 0.64], [50s, 0.96], [60s, 0.64], [70s, 0.96],
      [80s, 0.64], [90s, 0.96], [100s, 0.64], [110s, 0.96], [120s, 0.64], [130s, 0.96], [140s, 0.64], [150s, 0.96],
      [160s, 0.64], [170s, 0.96], [180s, 0.64], [190s, 0.96], [200s, 0.64], [210s, 0.96], [220s, 0.64],
      [230s, 0.96], [240s, 0.64], [250s, 0.96], [260s, 0.64], [270s, 0.96], [280s, 0.64], [290s, 0.96],
      [300s, 0.64], [310s, 0.96], [320s, 0.64], [330s, 0.96], [340s, 0.64], [350s, 0.96], [360s, 0.64],
      [370s, 0.96], [380s, 0.64], [390s, 0.96], [400s, 0.64], [410s, 0.96], [420s, 0.64], [430s, 0.96],
      [440s, 0.64], [450s, 0.96], [460s, 0.64], [470s, 0.96], [480s, 0.64], [490s, 0.96], [500s, 0.64],
      [510s, 0.96], [520s, 0.64], [530s, 0.96], [540s, 0.64], [550s, 0.96], [560s, 0.64], [570s, 0.96],
      [580s, 0.64], [590s, 0.96], [600s, 0.64]]
