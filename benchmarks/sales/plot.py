#!/usr/bin/env python3
"""Draws the README's picture with matplotlib: plot.py PAUSED.json RUNNING.json docs/images/sale.png

The inputs are the RESULT files of "run.sh ramp-paused" and "run.sh ramp".
"""
import json
import sys

import matplotlib.pyplot as plt
from matplotlib.ticker import EngFormatter, ScalarFormatter

CLEAN_P99_MS = 50


def draw_result(path, title, load_axes, latency_axes):
    with open(path) as file:
        document = json.load(file)
    ticks = next(stream for stream in document["streams"] if stream["name"] == "sale")["ticks"]
    interval = ticks["interval_ms"] / 1000
    times = [interval * index for index in range(len(ticks["scheduled"]))]
    served = [count / interval for count in ticks["succeeded"]]
    load_axes.plot(times, [count / interval for count in ticks["scheduled"]], color="#d97410", linewidth=3, label="offered")
    load_axes.plot(times, served, color="#2563c4", label="served within 1 s")
    load_axes.fill_between(times, served, color="#2563c4", alpha=0.1)
    load_axes.set_title(title, loc="left", fontweight="bold")
    load_axes.yaxis.set_major_formatter(EngFormatter())
    latency_axes.semilogy(times, [p99_ms or float("nan") for p99_ms in ticks["p99_ms"]], color="#2563c4")
    latency_axes.axhline(CLEAN_P99_MS, color="gray", linestyle="--")
    latency_axes.yaxis.set_major_formatter(ScalarFormatter())
    latency_axes.set(xlabel="seconds", ylim=(1, 1300), xlim=(0, times[-1]), xticks=range(0, round(times[-1]) + 1, 5))
    for axes in load_axes, latency_axes:
        axes.grid(alpha=0.3)
        for decision in document["decisions"]:
            if decision["action"] != "skip":
                axes.axvline(decision["at_s"], color="green", linewidth=1)


paused_path, running_path, output_path = sys.argv[1:]
figure, grid = plt.subplots(2, 2, sharex=True, sharey="row", figsize=(12, 5.5), layout="constrained")
draw_result(paused_path, "Splitter off", *grid[:, 0])
draw_result(running_path, "Splitter on", *grid[:, 1])
grid[0, 0].set(ylabel="operations/s", ylim=(0, None))
grid[0, 0].legend(loc="upper left")
grid[1, 0].set_ylabel("p99 of each 100 ms, ms")
figure.savefig(output_path, dpi=100)
