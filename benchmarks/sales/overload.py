#!/usr/bin/env python3
"""Measures the peak of each kind of request, its goodput at three times that, and its latency after the burst.

Each kind runs on a new local cluster with TLS and a paused scheduler, and every run checks its answers. The peak is the
best second of a ramp in which nothing failed and p99 was at most 100 ms. The generator must offer three times the peak,
so give the nodes few CPUs, or pass --peak-only.
"""
import argparse
import contextlib
import json
import pathlib
import subprocess
import tempfile
from dataclasses import dataclass, field

MAX_PEAK_P99_MS = 100
RAMP_SECONDS = 10
BURST_START_SECOND = 2
BURST_END_SECOND = 8
RUN_SECONDS = 12

SEATS = {"name": "seats", "key": "seat/{i:09}", "count": 2_000_000, "value_size": 128}
NEW_SEATS = {**SEATS, "count": 100_000_000, "value_size": 32}
STOCK = {"name": "stock", "key": "event/stock", "count": 1, "counter": 1_000_000_000}
BUYERS = {"name": "buyers", "key": "user/{i:06}/tickets", "count": 50_000, "counter": 0}
TOTAL = {"name": "total", "key": "venue/total", "count": 1, "counter": 0}
CHECKOUT = {"operations": {"checkout": 1}, "block_size": 1, "stock_dataset": "stock", "ttl": "10m"}


@dataclass
class Kind:
    """A load. Its stream uses the first dataset. Each of split_keys begins the keys of a further group."""
    ramp_rate: int
    datasets: list
    stream: dict
    split_keys: list = field(default_factory=list)


KINDS = {
    "put": Kind(400_000, [{**SEATS, "count": 200_000}], {"operations": {"put": 1}}),
    "hold": Kind(200_000, [SEATS], {"operations": {"hold": 1}, "ttl": "200ms"}),
    "one-phase": Kind(60_000, [SEATS], {"operations": {"hold_block": 1}, "block_size": 4, "ttl": "200ms"}),
    "two-phase": Kind(
        40_000, [SEATS, {"name": "orders", "key": "ticket/{u}", "count": 1000, "value_size": 128}],
        {"operations": {"order": 1}, "block_size": 4, "order_dataset": "orders", "ttl": "200ms"}, ["ticket/"]),
    "cross-group-read": Kind(
        100_000, [{"name": "users", "key": "user/{u}", "count": 20_000, "value_size": 128, "preload": True}],
        {"operations": {"get_block": 1}, "block_size": 8}, ["user/8"]),
    "checkout": Kind(
        30_000, [NEW_SEATS, STOCK, BUYERS], {**CHECKOUT, "counter_datasets": ["buyers"]}, ["seat/", "user/"]),
    "idempotent-checkout": Kind(
        30_000, [NEW_SEATS, STOCK, BUYERS], {**CHECKOUT, "counter_datasets": ["buyers"], "idempotent": True},
        ["seat/", "user/"]),
    "two-counters": Kind(
        20_000, [NEW_SEATS, STOCK, BUYERS, TOTAL], {**CHECKOUT, "counter_datasets": ["buyers", "total"]},
        ["seat/", "venue/"]),
}


class Cluster:
    def __init__(self, options, directory):
        self.options = options
        self.directory = pathlib.Path(directory)

    def run_command(self, *arguments, check=True):
        command = [self.options.hollowbrook, *map(str, arguments), "--dir", str(self.directory / "cluster")]
        completed = subprocess.run(command, capture_output=True, text=True, check=False)
        if check and completed.returncode != 0:
            raise RuntimeError(f"{' '.join(command)} exited with {completed.returncode}: {completed.stderr[-2000:]}")
        return completed.stdout

    def play_load(self, kind, seconds, rate):
        """Returns the stream's result, and the generator's."""
        stream = {"name": "load", "dataset": kind.datasets[0]["name"], "rate": rate, **kind.stream}
        scenario = {"name": "load", "seed": 1, "duration": f"{seconds}s", "datasets": kind.datasets, "streams": [stream]}
        scenario_path = self.directory / "scenario.yaml"
        scenario_path.write_text(json.dumps(scenario))
        self.run_command("workload", "setup", scenario_path)
        for index, key in enumerate(kind.split_keys):
            self.run_command("split", key, "--to-group", index + 2)
        flags = ["--skip-setup", "--check", "--json", *self.options.flags.split()]
        result = json.loads(self.run_command("workload", "run", scenario_path, *flags))
        return result["streams"][0], result["generator"]


@contextlib.contextmanager
def start_cluster(options, kind):
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options, directory)
        try:
            cluster.run_command(
                "cluster", "start", "--groups", len(kind.split_keys) + 1, "--cpus", options.node_cpus, "--base-port", 0,
                "--secure", "--no-auto-split")
            yield cluster
        finally:
            cluster.run_command("cluster", "stop", check=False)


def measure_peak(options, kind):
    """Returns the peak and its description."""
    ramp = [["0s", 0], [f"{RAMP_SECONDS}s", kind.ramp_rate * options.ramp_scale]]
    with start_cluster(options, kind) as cluster:
        seconds = cluster.play_load(kind, RAMP_SECONDS, ramp)[0]["seconds"]
    is_clean = [second["failed"] == 0 and second["p99_ms"] <= MAX_PEAK_P99_MS for second in seconds]
    peak = max((second["succeeded"] for second, clean in zip(seconds, is_clean) if clean), default=0)
    if options.verbose:
        print("  ramp:", [(second["succeeded"], round(second["p99_ms"])) for second in seconds])
    best = max(second["succeeded"] for second in seconds)
    return peak, f"peak {peak}/s{' or more' if is_clean[-1] else ''}, best second {best}"


def measure_kind(options, name):
    kind = KINDS[name]
    peak, summary = (options.peak, f"given peak {options.peak}/s") if options.peak else measure_peak(options, kind)
    summary = f"{name}: {summary}"
    if options.peak_only or peak == 0:
        return summary

    burst = [
        [f"{BURST_START_SECOND}s", peak / 2], [f"{BURST_START_SECOND}001ms", 3 * peak],
        [f"{BURST_END_SECOND}s", 3 * peak], [f"{BURST_END_SECOND}001ms", peak / 2],
    ]
    with start_cluster(options, kind) as cluster:
        stream, generator = cluster.play_load(kind, RUN_SECONDS, burst)
    seconds = stream["seconds"]
    if options.verbose:
        print("  burst:", [(second["succeeded"], round(second["p99_ms"])) for second in seconds])
        ticks = stream["ticks"]
        first_tick = BURST_END_SECOND * 1000 // ticks["interval_ms"]
        print(f"  p99 of each {ticks['interval_ms']} ms after it:", [round(p99) for p99 in ticks["p99_ms"][first_tick:]][:25])
        print("  failures:", stream.get("failure_causes"), generator)
    # The requests of the burst's first and last second can be served outside it.
    during = seconds[BURST_START_SECOND + 1:BURST_END_SECOND - 1]
    goodput = sum(second["succeeded"] for second in during) / len(during)
    after = seconds[BURST_END_SECOND + 1]
    summary += f"; at three times that {goodput / peak:.2f}; p99 before {seconds[BURST_START_SECOND - 1]['p99_ms']:.0f} ms"
    summary += f", 1 s after {after['p99_ms']:.0f} ms with {after['failed']} failures"
    return summary + ("; the generator lagged" if generator.get("limited") else "")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=list(KINDS), help=f"default: {' '.join(KINDS)}")
    parser.add_argument("--hollowbrook", default=str(pathlib.Path(__file__).parents[2] / "bin/hollowbrook"))
    parser.add_argument("--node-cpus", default="0", help="the CPUs of the storage nodes, one for each in turn")
    parser.add_argument("--ramp-scale", type=float, default=1, help="multiplies the end of the ramp, which suits one CPU")
    parser.add_argument("--flags", default="", help='further flags of "workload run"')
    parser.add_argument("--peak", type=int, help="take this rate as the peak, instead of a ramp")
    parser.add_argument("--peak-only", action="store_true")
    parser.add_argument("--verbose", action="store_true", help="print the successes and the p99 of each second")
    options = parser.parse_args()
    for name in options.kinds:
        print(measure_kind(options, name), flush=True)


if __name__ == "__main__":
    main()
