#!/usr/bin/env python3
"""Summarizes a fleet run: report.py DIRECTORY [PATTERN]

DIRECTORY holds the archives of "fleet.sh pack", at any depth. They are unpacked into DIRECTORY/hosts, and the merged
result of each phase is written to DIRECTORY as JSON and HTML. PATTERN, a regular expression, selects phases.
"""
import array
import bisect
import collections
import itertools
import json
import math
import multiprocessing
import pathlib
import re
import statistics
import subprocess
import sys
import tempfile

HOLLOWBROOK = pathlib.Path(__file__).parent / "../../bin/hollowbrook"
SCENARIO = pathlib.Path(__file__).parent / "scenario.sh"
CLEAN_P99_MS = 50
SLOW_NETWORK_FACTOR = 1.5  # On the background's p99, if that gives a higher limit than CLEAN_P99_MS.
TICKS_PER_SECOND = 10
CPU_FIELDS = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"


class Host:
    """The output of one host."""

    def __init__(self, directory):
        self.name = directory.name
        self.role, self.zone, _ = (directory / "role").read_text().split()
        self.events = [(float(row[0]), *row[1:]) for row in read_rows(directory / "events")]
        rows = read_rows(directory / "samples.log")
        self.times = [float(row[0]) for row in rows]
        changes = collections.defaultdict(lambda: [0] * len(rows))
        for index, row in enumerate(rows):
            for pair in row[1:]:
                name, change = pair.split("=")
                changes[name][index] = int(change)
        self.series = {name: array.array("q", itertools.accumulate(values)) for name, values in changes.items()}

    def find_index(self, time):
        return min(bisect.bisect(self.times, time - 0.5), len(self.times) - 1)

    def get_value(self, name, time):
        return self.series[name][self.find_index(time)] if name in self.series else 0

    def compute_rate(self, prefix, start, end):
        """Returns the growth per second of the counter called prefix, or of all its labels. A reset counts as none."""
        first, last = self.find_index(start), self.find_index(end)
        growth = sum(max(values[last] - values[first], 0) for name, values in self.series.items() if name.split(".")[0] == prefix)
        return growth / (self.times[last] - self.times[first] or 1)

    def compute_busy_share(self, start, end):
        rates = {name: self.compute_rate(name, start, end) for name in CPU_FIELDS}
        return 1 - (rates["idle"] + rates["iowait"]) / (sum(rates.values()) or 1)


def read_rows(path):
    return [line.split() for line in path.read_text().split("\n")[:-1] if line[:1].isdigit()] if path.exists() else []


def describe_spread(values, digits=1):
    """Returns the values that 50%, 90% and all of values do not exceed."""
    values = sorted(values) or [math.nan]
    return " / ".join(f"{values[math.ceil(share * len(values)) - 1]:.{digits}f}" for share in (0.5, 0.9, 1))


def print_shares(label, hosts, start, end):
    """Prints the shares of the processors' time, and the mean rates of a host. "other" is the kernel outside the server,
    a network tunnel, and any load generator."""
    if not hosts:
        return

    def get_mean(name):
        return statistics.fmean(host.compute_rate(name, start, end) for host in hosts)

    total = sum(map(get_mean, CPU_FIELDS)) or 1
    shares = {name: get_mean(name) / total for name in ("server_user", "server_system", "recorder", "steal", "iowait", "idle")}
    shares["other"] = 1 - sum(shares.values())
    rates = {name: get_mean(name) for name in (
        "admitted_operations_total", "refused_operations_total", "relayed_total", "commands_total", "merged_reads_total", "retries_total",
        "frames_total", "forward_frames_total", "raft_frames_total", "log_syncs_total", "segments", "retransmits", "disk_reads", "disk_busy_ms")}
    print(f"    {len(hosts)} {label}:", ", ".join(f"{name} {share:.0%}" for name, share in shares.items()) +
          f"; busy % {describe_spread((100 * host.compute_busy_share(start, end) for host in hosts), 0)}")
    print("      per second:", ", ".join([f"{name.removesuffix('_total')} {rate:.0f}" for name, rate in rates.items() if rate >= 1] + [
        f"{name} {get_mean(name + '_kib') / 1024:.1f} MiB" for name in ("received", "sent", "disk_read", "disk_written")]))


def print_all_shares(hosts, start, end, hot_groups=()):
    classes = collections.defaultdict(list)
    for host in hosts:
        label = host.role
        if host.role in ("storage", "catalog"):
            label += " leaders" if host.get_value("is_leader", (start + end) / 2) else " followers"
            label += " of the sale" if host.get_value("group", end) in hot_groups else ""
        classes["spares" if host.role == "storage" and not host.get_value("group", end) else label].append(host)
    for label in sorted(classes):
        print_shares(label, classes[label], start, end)


def describe_group(hosts, group, start, end):
    """Describes the replicas of a group, to show why it was late."""
    def describe(host):
        speed = next((event[2] for event in host.events if event[1] == "probe"), "?")
        return (f"{'leader' if host.get_value('is_leader', end) else 'follower'} busy {host.compute_busy_share(start, end):.0%}"
                f" steal {host.compute_rate('steal', start, end):.0f}% iowait {host.compute_rate('iowait', start, end):.0f}% md5 {speed}")

    replicas = [host for host in hosts if host.get_value("group", end) == group]
    rate = sum(host.compute_rate("admitted_operations_total", start, end) for host in replicas)
    return f"group {group}, {rate:.0f} operations/s: " + "; ".join(map(describe, replicas))


def print_finish_times(hosts, start, seconds_by_group, hot_groups=()):
    """Prints when the groups finished, the shares until 90% had, and the last groups."""
    order = sorted(seconds_by_group, key=seconds_by_group.get)
    print(f"  50% / 90% / all of {len(order)} groups finished after {describe_spread(seconds_by_group.values())} s")
    if order:
        print_all_shares(hosts, start, start + seconds_by_group[order[math.ceil(0.9 * len(order)) - 1]], hot_groups)
    for group in order[-3:]:
        print(f"    after {seconds_by_group[group]:.0f} s:", describe_group(hosts, group, start, start + seconds_by_group[group]))


def print_load(hosts, events):
    began = [event[0] for event in events if event[1] == "load-began"]
    if began:
        print("load")
        print_finish_times(hosts, min(began), {int(event[2]) + 1: event[0] - min(began) for event in events if event[1] == "load-ended"})


def print_resize(hosts, statuses, start, end, title):
    during = [status for status in statuses if start - 2 <= status["time"] <= end]
    sizes = [collections.Counter({group[0]: group[4] for group in status["groups"]}) for status in during]
    moved_mb = during[-1]["moved_mb"] - during[0]["moved_mb"]
    print(f"resize {title}: {end - start:.0f} s, {moved_mb} MB moved, {count_new_terms(statuses, start, end)} new terms;"
          f" MB of a group at the end: {describe_spread(sizes[-1].values(), 0)}")
    # A group that comes or goes has finished when it is within 50 MB of its final size.
    print_finish_times(hosts, start, {
        group: max((status["time"] for status, size in zip(during, sizes) if abs(size[group] - sizes[-1][group]) > 50), default=start) - start
        for group in sizes[0].keys() ^ sizes[-1].keys()})


def count_new_terms(statuses, start, end):
    terms = collections.defaultdict(list)
    for status in statuses:
        if start - 2 <= status["time"] <= end + 2:
            for group, _, leader, term, *_ in status["groups"] + [[0, "", *status["catalog"]]]:
                terms[group] += [term] if leader else []
    return sum(max(values) - min(values) for values in terms.values() if values)


def find_relief_seconds(stream, start_second, end_second, limit_ms):
    """Returns the time from start_second to the first of ten clean ticks in a row, or infinity."""
    ticks, first = stream["ticks"], int(start_second * TICKS_PER_SECOND)
    is_clean = [failed == 0 and p99 <= limit_ms for failed, p99 in zip(ticks["failed"], ticks["p99_ms"])]
    return next(((tick - first) / TICKS_PER_SECOND for tick in range(first, int(end_second - 1) * TICKS_PER_SECOND + 1)
                 if all(is_clean[tick:tick + TICKS_PER_SECOND])), math.inf)


def describe_check(document):
    check = document.get("check") or {}
    return ", ".join(f"{name} {value}" for name, value in check.items() if value and name != "violations") + "".join(
        f"\n    VIOLATION {violation}" for violation in {violation["check"]: violation for violation in check.get("violations") or []}.values())


def print_streams(document, shards, event_seconds):
    calm_seconds = document["streams"][0]["seconds"][3:int(min(event_seconds, default=8))]
    limit_ms = max(CLEAN_P99_MS, SLOW_NETWORK_FACTOR * statistics.median(second["p99_ms"] for second in calm_seconds))
    print(f"  a clean p99 is at most {limit_ms:.0f} ms; generators late in {len(document['generator']['limited_seconds'])} seconds")
    for index, stream in enumerate(document["streams"]):
        print(f"  {stream['name']}: {stream['failed']} of {stream['scheduled']} failed {stream.get('failure_causes', '')},"
              f" p50 {stream['p50_ms']:.0f} ms, p99 {stream['p99_ms']:.0f} ms")
        print("    p99:", *(f"{second['p99_ms']:.0f}" for second in stream["seconds"] if second["scheduled"]))
        if stream["failed"]:
            print("    % failed:", *(f"{100 * second['failed'] / second['scheduled']:.2g}" for second in stream["seconds"] if second["scheduled"]))
        for start, end in zip(event_seconds, event_seconds[1:] + [document["duration_s"]]):
            print(f"    clean {find_relief_seconds(stream, start, end, limit_ms)} s after second {start:.0f}; by generator",
                  describe_spread(find_relief_seconds(shard["streams"][index], start, end, limit_ms) for shard in shards))
    totals = list(zip(*(stream["seconds"] for stream in document["streams"])))
    print("  million successes:", *(f"{sum(second['succeeded'] for second in seconds) / 1e6:.2f}" for seconds in totals))
    for operation_class in "write", "read":
        print(f"  mean and p99 of a {operation_class}, ms:", ", ".join(
            f"{stage['stage']} {stage['mean_ms']:.1f} {stage['p99_ms']:.0f}" for stage in document.get("stages", []) if stage["class"] == operation_class))


def merge_shards(shards, report_path):
    """Returns the merged result as JSON text. If shards are missing, it is the result of the others."""
    if "part" not in shards[0]:
        return json.dumps(shards[0]).encode()
    if len(shards) < shards[0]["part"]["shard"]["count"]:
        print(f"  ONLY {len(shards)} of {shards[0]['part']['shard']['count']} shards have a result")
    with tempfile.TemporaryDirectory() as directory:
        paths = [pathlib.Path(directory, str(index)) for index in range(len(shards))]
        for index, shard in enumerate(sorted(shards, key=lambda shard: shard["part"]["shard"]["index"])):
            shard["part"]["shard"] = {"index": index, "count": len(shards)}
            paths[index].write_text(json.dumps(shard))
        command = [HOLLOWBROOK, "workload", "merge", "--json", "--report", report_path, *paths]
        return subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout  # A failed check exits with 1.


def print_event_changes(changes, step_second, stock_key):
    """Prints when the event's routes changed, and how many groups had received a piece by then."""
    prefix, groups, parts = stock_key.removesuffix("stock"), set(), []
    for change in changes:
        if change["at_s"] >= step_second and change["start"] < prefix + "~" and prefix < (change["end"] or "~"):
            groups.update(change.get("target_groups") or ())
            parts.append(f"{change['at_s'] - step_second:.2f} s: {len(groups)}" + " (stock)" * (change["start"] == stock_key))
    print(f"  {len(parts)} changes of the event; targets so far:", ", ".join(parts[:16] + [part for part in parts[16:-1] if "stock" in part] + parts[16:][-1:]))


def print_phase(directory, phase, hosts, events, statuses):
    print(phase)
    shards = [json.loads(path.read_text()) for path in directory.glob(f"hosts/*/{phase}.shard-*.json")]
    histories = [json.loads(path.read_text()) for path in directory.glob(f"hosts/*/{phase}.history.json")]
    merged = merge_shards(shards, directory / f"{phase}.html")
    (directory / f"{phase}.json").write_bytes(merged)
    document, start = json.loads(merged), int(phase.split("-")[0])
    end, steps = start + document["duration_s"], document.get("steps_s", [])
    faults = [event for event in events if event[1] == "paused" and start <= event[0] < end]
    print_streams(document, shards, steps + [fault[0] - start for fault in faults])
    observed = max([document, *histories], key=lambda result: len(result["decisions"]))  # Only shard 0 has decisions.
    changes = [decision for decision in observed["decisions"] if decision["action"] != "skip"]
    print(f"  changes: {dict(collections.Counter(change['action'] + '/' + change['reason'] for change in changes))},"
          f" first at {[change['at_s'] for change in changes[:6]]}; skips: {observed['control_plane']['skips']}")
    print(f"  {count_new_terms(statuses, start, end)} new terms; paused group and its utilization: {[fault[2:] for fault in faults]}")
    print(f"  check: {describe_check(document)}")
    for history in histories:
        print(f"  full histories: {describe_check(history)}")
    if not steps:
        print_all_shares(hosts, start + 3, end)
        return
    stock_key = subprocess.check_output([SCENARIO, str(max(len(status["groups"]) for status in statuses)), "stock", ":".join(phase.split("-", 1)[1].rsplit("-", 2))], text=True)
    print_event_changes(changes, steps[0], stock_key.strip())
    step, sale_end = start + steps[0], min([fault[0] for fault in faults] + [end])
    leaders = [host for host in hosts if host.role == "storage" and host.get_value("is_leader", sale_end - 1)]
    loads = {host.get_value("group", sale_end): sum(host.compute_rate(name + "_operations_total", step, sale_end) for name in ("admitted", "refused"))
             for host in leaders}
    usual_load = statistics.median(host.compute_rate("admitted_operations_total", step - 5, step - 1) for host in leaders)
    hot_groups = {group for group, load in loads.items() if load > 1.5 * usual_load}
    imports = {host.get_value("group", sale_end): max((time - step for time in host.times if step < time < end and host.get_value(
        "oldest_handoff_seconds", time)), default=0) for host in leaders if host.get_value("group", sale_end) in hot_groups}
    print(f"  handoffs of {len(imports)} hot groups ended after {describe_spread(imports.values(), 0)} s. From the step to the fault:")
    print_all_shares(hosts, step, sale_end, hot_groups)
    for group in sorted(hot_groups, key=loads.get)[-3:]:
        print("    hottest:", describe_group(hosts, group, step, sale_end))


def main():
    directory, pattern = pathlib.Path(sys.argv[1]), sys.argv[2] if len(sys.argv) > 2 else ""
    (directory / "hosts").mkdir(exist_ok=True)
    for path in sorted(directory.rglob("*.tar.xz"), key=lambda path: path.stat().st_mtime):
        subprocess.run(["tar", "-C", directory / "hosts", "-xf", path], check=True)
    with multiprocessing.Pool(8) as pool:
        hosts = [host for host in pool.map(Host, sorted(directory.glob("hosts/*"))) if host.times]
    events = sorted(event for host in hosts for event in host.events)
    statuses = [json.loads(line) for path in directory.glob("hosts/*/status.log") for line in path.read_text().split("\n")[:-1]]
    for index, name in enumerate(["MD5, MB/s", "sequential writes, MB/s", "sync, ms"], 2):
        values = [float(event[index]) for event in events if event[1] == "probe"]
        print(f"{name}: least {min(values, default=math.nan)}, 50% / 90% / all {describe_spread(values)}")
    for event in events:
        if event[1] in ("error", "load-failed"):
            print(*event[1:])
        elif event[1] == "rebuilt":
            print(f"rebuilt {int(event[3]) / 1e6:.0f} MB in {event[0] - float(event[2]):.1f} s")
    print_load(hosts, events)
    resizes = [event for event in events if event[1].startswith("resize-")]
    for began, following in zip(resizes, resizes[1:] + [(statuses[-1]["time"],)]):
        if began[1] == "resize-began":
            print_resize(hosts, statuses, began[0], following[0], f"from {began[2]} to {began[3]} groups")
    for phase in sorted({path.name.split(".")[0] for path in directory.glob("hosts/*/*.shard-*.json")}):
        if re.search(pattern, phase):
            print_phase(directory, phase, hosts, events, statuses)


if __name__ == "__main__":
    main()
