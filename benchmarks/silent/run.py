#!/usr/bin/env python3
"""Measures silent faults on real processes with TLS. Each trial has a new local cluster, and checks its answers.

Example: run.py pause isolate --cpus 0-8 --trials 10

The first CPUs run one storage node each, and the others the catalog and the load generator.
"""
import argparse
import concurrent.futures
import contextlib
import datetime
import json
import os
import pathlib
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time

FAULT_TIME_S = 2
DURATION_S = 4
FAULT_DURATION_S = 1.5
MOVE = {"at": f"{FAULT_TIME_S}s", "dataset": "seats", "actions": ["move"]}


class Cluster:
    """A local cluster in a temporary directory."""

    def __init__(self, options, directory, group_count, node_cpus, is_scheduler_running):
        self.program = options.program
        self.directory = pathlib.Path(directory) / "cluster"
        self.other_cpus = [cpu for cpu in options.cpus if cpu not in node_cpus]
        self.run_command("cluster", "start", "--groups", group_count, "--cpus", ",".join(map(str, node_cpus)),
                         "--base-port", 0, "--secure", *([] if is_scheduler_running else ["--no-auto-split"]))
        description = json.loads((self.directory / "cluster.json").read_text())
        self.processes = {process["name"]: process for process in description["processes"]}

    def start_command(self, *arguments):
        return subprocess.Popen([self.program, *map(str, arguments), "--dir", self.directory, "--json"],
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                                preexec_fn=lambda: os.sched_setaffinity(0, self.other_cpus))

    def run_command(self, *arguments):
        return read_result(self.start_command(*arguments))

    def find_leader_pid(self, group):
        status = self.run_command("status")
        leader = status["catalog"]["leader"] if group == 0 else status["groups"][group - 1]["leader"]
        return self.processes[leader]["pid"]

    def list_election_times(self, since):
        """Returns the Unix times from since on at which a replica began to serve as the leader."""
        times = []
        for process in self.processes.values():
            for line in pathlib.Path(process["log_file"]).read_text().splitlines():
                record = json.loads(line) if '"leader changed"' in line else None
                if record and record["leader"] == record["replica"]:
                    times.append(parse_time(record["time"]))
        return sorted(each for each in times if each >= since)

    def measure_cpu_seconds(self):
        paths = [pathlib.Path(f"/proc/{process['pid']}/stat") for process in self.processes.values()]
        fields = [path.read_text().rpartition(")")[2].split() for path in paths]
        return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def read_result(process):
    output, errors = process.communicate()
    if process.returncode != 0:
        sys.exit(f"{process.args} exited with {process.returncode}: {errors[-1500:]}")
    return json.loads(output)


def parse_time(text):
    seconds, _, fraction = text.rstrip("Z").partition(".")
    start = datetime.datetime.fromisoformat(seconds).replace(tzinfo=datetime.timezone.utc)
    return start.timestamp() + float("0." + (fraction or "0"))


def sleep_until(unix_time):
    time.sleep(max(unix_time - time.time(), 0))


@contextlib.contextmanager
def start_cluster(options, group_count, node_cpu_count=None, is_scheduler_running=False):
    with tempfile.TemporaryDirectory() as directory:
        node_cpus = options.cpus[:node_cpu_count or 3 * group_count]
        cluster = Cluster(options, directory, group_count, node_cpus, is_scheduler_running)
        try:
            yield cluster
        finally:
            cluster.run_command("cluster", "stop")


def play_puts(cluster, rate, inject_fault=None, flags=("--check",), setup_time_s=3, **sections):
    """Plays puts at rate, and returns the result and its figures. inject_fault runs at FAULT_TIME_S."""
    path = cluster.directory.parent / "scenario.yaml"
    path.write_text(json.dumps({
        "name": "silent", "seed": 1, "duration": f"{DURATION_S}s", "timeout": "1s",
        "datasets": [{"name": "seats", "key": "event/0001/seat/{i:06}", "count": 200000, "value_size": 128}],
        "streams": [{"name": "sale", "dataset": "seats", "operations": {"put": 1}, "rate": rate}], **sections}))
    start_time = int(time.time()) + setup_time_s
    generator = cluster.start_command("workload", "run", path, "--start-at", start_time, *flags)
    fault_time = start_time + FAULT_TIME_S
    if inject_fault:
        sleep_until(fault_time)
        inject_fault()
    result = read_result(generator)
    if result["faults"]:
        fault_time = start_time + result["faults"][0]["at_s"]
    elif "faults" in sections:
        sys.exit("the fault found no target")
    elections = cluster.list_election_times(start_time)
    stream = result["streams"][0]
    figures = {"failed": stream["failed"], "slowest request, ms": stream["max_ms"], "elections": len(elections)}
    if "longest_write_gap_ms" in result["generator"]:  # Release 0.2.0 does not report it.
        figures["write gap, ms"] = result["generator"]["longest_write_gap_ms"]
    if inject_fault or result["faults"]:
        delays = [each - fault_time for each in elections if each > fault_time]
        figures["new leader after, ms"] = 1000 * min(delays, default=float("inf"))
    return result, figures


def measure_move(options):
    with start_cluster(options, 2) as cluster:
        return play_puts(cluster, options.rate, route_changes=[MOVE])[1]


def measure_leader_fault(options, action, target, uses_gateway=False, **links):
    is_handoff = target.startswith("handoff")
    fault = {"at": f"{FAULT_TIME_S}s", "action": action, "target": target, "duration": f"{FAULT_DURATION_S}s", **links}
    sections = {"faults": [fault]}
    if is_handoff:
        sections["route_changes"] = [MOVE]
    with start_cluster(options, 2 if is_handoff else 1) as cluster:
        gateway = cluster.processes["gateway"]["relay_address"] if uses_gateway else "none"
        return play_puts(cluster, options.rate, flags=("--check", "--gateway", gateway), **sections)[1]


def measure_many_clients(options, client_count, flags, **fault):
    """Plays a tenth of the rate from client_count clients. From 128 on they use the gateway, unless flags forbid it."""
    faults = [{"at": f"{FAULT_TIME_S}s", "duration": f"{FAULT_DURATION_S}s", **fault}]
    with start_cluster(options, 1) as cluster:
        flags = ("--check", "--clients", client_count, *flags)
        return play_puts(cluster, options.rate // 10, flags=flags, setup_time_s=8, faults=faults)[1]


def measure_direct_clients(options, **fault):
    return measure_many_clients(options, 1000, ("--gateway", "none"), target="hottest_group_leader", **fault)


def measure_cpu_quotas(options):
    """Lets each replica run for 30 of every 100 ms or so, at a phase of its own."""
    with start_cluster(options, 1) as cluster:
        end_time = time.time() + 22

        def throttle_node(pid):
            while time.time() < end_time:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(random.uniform(0.06, 0.08))
                os.kill(pid, signal.SIGCONT)
                time.sleep(0.03)

        def throttle_nodes():
            pids = [process["pid"] for process in cluster.processes.values() if process["role"] == "storage"]
            with concurrent.futures.ThreadPoolExecutor(len(pids)) as executor:
                list(executor.map(throttle_node, pids))

        return play_puts(cluster, options.rate // 20, throttle_nodes, duration="20s")[1]


def measure_partial_partition(options, **links):
    return measure_leader_fault(options, "partition", "hottest_group_leader", **links)


def measure_slow_links(options, round_trip_ms):
    fault = {"at": f"{FAULT_TIME_S}s", "action": "delay", "target": "all_nodes", "delay": f"{round_trip_ms // 2}ms",
             "duration": "1m"}
    with start_cluster(options, 1) as cluster:
        return play_puts(cluster, options.rate, faults=[fault], duration="6s")[1]


def measure_sale_opening(options, paused_group=None, cut_peers=None):
    """Opens a sale as the leader of paused_group pauses, after the hot leader has lost cut_peers, or without a fault."""
    with start_cluster(options, 3, is_scheduler_running=True) as cluster:
        pid = None if paused_group is None else cluster.find_leader_pid(paused_group)
        cut = {"at": "1s", "action": "partition", "target": "hottest_group_leader", "peers": cut_peers, "duration": "1m"}

        def pause_leader():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(FAULT_DURATION_S)
            os.kill(pid, signal.SIGCONT)

        rate = [["0s", 1000], [f"{FAULT_TIME_S}s", 1000], [f"{FAULT_TIME_S}s", options.sale_rate]]
        result, figures = play_puts(cluster, rate, pid and pause_leader, **({"faults": [cut]} if cut_peers else {}))
        times = [decision["at_s"] for decision in result["decisions"] if decision["action"] == "split"]
        return {**figures, "split after, ms": 1000 * (min(times, default=float("inf")) - FAULT_TIME_S)}


def measure_throttled_leader(options, period_s):
    with start_cluster(options, 1) as cluster:
        pid = cluster.find_leader_pid(1)

        def throttle_leader():
            end_time = time.time() + DURATION_S - FAULT_TIME_S
            while time.time() < end_time:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.9 * period_s)
                os.kill(pid, signal.SIGCONT)
                time.sleep(0.1 * period_s)

        return play_puts(cluster, options.rate, throttle_leader)[1]


def measure_overload(options, node_cpu_count):
    """Offers more than the group serves. Operations fail, but no leader should change."""
    with start_cluster(options, 1, node_cpu_count) as cluster:
        figures = play_puts(cluster, 2 * options.sale_rate, flags=(), duration="10s")[1]
        return {"elections": figures["elections"]}


def measure_idle_cost(options):
    with start_cluster(options, 3, is_scheduler_running=True) as cluster:
        time.sleep(2)
        before = cluster.measure_cpu_seconds()
        time.sleep(10)
        return {"CPU, ms/s": 100 * (cluster.measure_cpu_seconds() - before)}


CASES = {
    "pause": lambda options: measure_leader_fault(options, "pause", "hottest_group_leader"),
    "pause-behind-gateway": lambda options: measure_leader_fault(options, "pause", "hottest_group_leader", True),
    "isolate": lambda options: measure_leader_fault(options, "isolate", "hottest_group_leader"),
    "move": measure_move,
    "pause-source": lambda options: measure_leader_fault(options, "pause", "handoff_source_leader"),
    "pause-target": lambda options: measure_leader_fault(options, "pause", "handoff_target_leader"),
    "isolate-source": lambda options: measure_leader_fault(options, "isolate", "handoff_source_leader"),
    "isolate-target": lambda options: measure_leader_fault(options, "isolate", "handoff_target_leader"),
    "cut-clients": lambda options: measure_partial_partition(options, peers="clients"),
    "cut-replies": lambda options: measure_partial_partition(options, peers="clients", direction="outbound"),
    "cut-inbound": lambda options: measure_partial_partition(options, peers="all", direction="inbound"),
    "cut-gateway": lambda options: measure_many_clients(options, 200, (), action="isolate", target="gateway"),
    "pause-many-clients": lambda options: measure_direct_clients(options, action="pause"),
    "cut-many-clients": lambda options: measure_direct_clients(options, action="partition", peers="clients"),
    "quotas": measure_cpu_quotas,
    "delay-30": lambda options: measure_slow_links(options, 30),
    "delay-60": lambda options: measure_slow_links(options, 60),
    "sale": measure_sale_opening,
    "sale-cut-catalog": lambda options: measure_sale_opening(options, cut_peers="catalog_leader"),
    "sale-cut-targets": lambda options: measure_sale_opening(options, cut_peers="group_leaders"),
    "sale-hot-leader": lambda options: measure_sale_opening(options, 1),
    "sale-catalog": lambda options: measure_sale_opening(options, 0),
    "throttle-50": lambda options: measure_throttled_leader(options, 0.05),
    "throttle-200": lambda options: measure_throttled_leader(options, 0.2),
    "saturated": lambda options: measure_overload(options, 3),
    "starved": lambda options: measure_overload(options, 1),
    "idle": measure_idle_cost,
}


def parse_cpus(text):
    spans = [[int(bound) for bound in span.split("-")] for span in text.split(",")]
    return [cpu for span in spans for cpu in range(span[0], span[-1] + 1)]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES, metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--cpus", type=parse_cpus, required=True,
                        help="7 CPUs for one group, 10 for a handoff and 16 for a sale, as in 0-15")
    parser.add_argument("--trials", type=int, default=10)
    parser.add_argument("--rate", type=int, default=400_000, help="puts/s on one group")
    parser.add_argument("--sale-rate", type=int, default=1_200_000, help="puts/s that overload one group")
    parser.add_argument("--program", default=str(pathlib.Path(__file__).resolve().parents[2] / "bin/hollowbrook"))
    options = parser.parse_args()
    for case in options.cases:
        trials = [CASES[case](options) for _ in range(options.trials)]
        series = {name: [trial[name] for trial in trials] for name in trials[0]}
        summaries = [f"{name} {statistics.median(values):.0f}/{max(values):.0f}" for name, values in series.items()]
        print(f"{case} (median/worst): {'; '.join(summaries)}", flush=True)


if __name__ == "__main__":
    main()
