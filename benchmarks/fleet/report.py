#!/usr/bin/env python3
"""Summarizes a fleet run: report.py DIRECTORY [PLOT.png]

DIRECTORY holds the output files of all hosts, at any depth. The merged result of each phase with
several generators is written there as JSON and HTML. The plot needs matplotlib.
"""
import collections
import itertools
import json
import lzma
import pathlib
import statistics
import subprocess
import sys
import tempfile

HOLLOWBROOK = pathlib.Path(__file__).parent / "../../bin/hollowbrook"
CLEAN_P99_MS = 50


def merge_shards(paths, output_stem):
    if len(paths) == 1 and "part" not in (document := json.load(lzma.open(paths[0]))):
        return document  # The only shard of a run needs no merge.
    with tempfile.TemporaryDirectory() as directory:
        files = [pathlib.Path(directory, path.stem) for path in paths]
        for path, file in zip(paths, files):
            file.write_bytes(lzma.decompress(path.read_bytes()))
        command = [HOLLOWBROOK, "workload", "merge", "--json", "--report", f"{output_stem}.html", *files]
        output = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout  # A failed check exits with 1.
    pathlib.Path(f"{output_stem}.json").write_bytes(output)
    return json.loads(output) if output else None


def read_metrics(directory):
    """Returns the samples, as (time, values), of each (host, source)."""
    series = collections.defaultdict(list)
    for path in directory.rglob("*-metrics.log*"):
        with (lzma.open if path.suffix == ".xz" else open)(path, "rt") as lines:
            for time, source, *pairs in (line.split() for line in lines if line[0].isdigit() and line.endswith("\n")):
                values = {name: float(value) for name, value in (pair.split("=") for pair in pairs)}
                series[path.name.split("-metrics")[0], source].append((float(time), values))
    return series


def compute_rates(metrics, sources, name, start, end):
    """Returns the growth per second of a counter, by second and (host, source). A restart gives no rate."""
    rates = collections.defaultdict(dict)
    for key, samples in metrics.items():
        if key[1].startswith(sources):
            for (time, values), (next_time, next_values) in zip(samples, samples[1:]):
                if start <= time and next_time < end + 1 and 0 < values.get(name, 0) + 1 <= next_values.get(name, -1) + 1:
                    rates[int(time - start)][key] = (next_values[name] - values.get(name, 0)) / (next_time - time)
    return rates


def print_gateway_settings(metrics, start, end):
    samples = [values for (_, source), series in metrics.items() if source == "7400" for time, values in series if start <= time < end]

    def describe(name, factor):
        values = sorted(sample.get(name, 0) * factor for sample in samples) or [0]
        return f"{statistics.median(values):.1f} ({values[0]:.1f} to {values[-1]:.1f})"

    print(f"  gateways: round trip {describe('round_trip_seconds', 1000)} ms, linger {describe('linger_seconds', 1000)} ms,"
          f" {describe('forwarded_groups', 1)} groups through a home, {describe('slow_homes', 1)} slow homes,"
          f" {describe('process_resident_memory_bytes', 2 ** -20)} MiB")


def print_stages(document):
    for operation_class, stages in itertools.groupby(document.get("stages", []), lambda stage: stage["class"]):
        print(f"  mean and p99 of a {operation_class}, ms: " + ", ".join(
            f"{stage['stage']} {stage['mean_ms']:.1f} {stage['p99_ms']:.0f}" for stage in stages))


def print_metrics(metrics, start, end):
    def get_rates(sources, name):
        return compute_rates(metrics, sources, name, start + 2, end)

    def get_peak(sources, name):
        return max((max(second.values()) for second in get_rates(sources, name).values()), default=0)

    def get_mean_total(sources, name):
        rates = collections.defaultdict(list)  # The processes are not all sampled in the same second.
        for second in get_rates(sources, name).values():
            for key, rate in second.items():
                rates[key].append(rate)
        return sum(map(statistics.mean, rates.values()))

    catalog_cores = statistics.mean([max(second.values()) for second in get_rates("7000", "process_cpu_seconds_total").values()] or [0])
    relayed = get_rates("7400", "relayed_total")
    redirect_share = max((sum(second.values()) / (sum(relayed[at].values()) or 1) for at, second in get_rates("7400", "redirects_total").items()), default=0)
    # A follower's commit index jumps when it catches up.
    leader_metrics = {key: [sample for sample in samples if sample[1].get("is_leader")] for key, samples in metrics.items()}
    commit_rate = max((max(second.values()) for second in compute_rates(leader_metrics, "7000", "commit_index", start, end).values()), default=0)
    print(f"  worst second: {redirect_share:.2%} redirects, {commit_rate:.0f} catalog commits,"
          f" {get_peak('7000', 'process_cpu_seconds_total'):.2f} cores of a catalog process (mean of the busiest: {catalog_cores:.2f})")
    print(f"  frames/s: {get_mean_total('7400', 'frames_total'):.0f} from gateways to leaders, {get_mean_total('7400', 'forward_frames_total'):.0f} between gateways,"
          f" {get_mean_total('72', 'raft_frames_total'):.0f} of Raft;"
          f" cores: {get_mean_total('7400', 'process_cpu_seconds_total'):.1f} in gateways, {get_mean_total('72', 'process_cpu_seconds_total'):.1f} in nodes")
    print_gateway_settings(metrics, start + 2, end)
    for role in sorted({source for _, source in metrics} & {"storage", "generator"}):
        print(f"  {role} hosts: {get_mean_total(role, 'busy') / 100:.1f} cores busy, {get_mean_total(role, 'idle') / 100:.1f} idle,"
              f" {get_mean_total(role, 'steal') / 100:.1f} stolen; worst host: {get_peak(role, 'busy') / 100:.1f} busy,"
              f" {get_peak(role, 'steal') / 100:.1f} stolen, {get_peak(role, 'segments_in'):.0f} segments/s in")


def is_clean(second):
    return second["failed"] == 0 and second["p99_ms"] <= CLEAN_P99_MS


def format_ranges(numbers):
    """Formats the ascending numbers [1, 2, 3, 7] as "1-3 7"."""
    runs = [[number for _, number in run] for _, run in itertools.groupby(enumerate(numbers), lambda pair: pair[1] - pair[0])]
    return " ".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs) or "none"


def describe_check(document):
    check = document["check"]
    return ", ".join(f"{name} {value}" for name, value in check.items() if value and name != "violations") + "".join(
        f"\n    VIOLATION {violation}" for violation in (check.get("violations") or [])[:3])


def count_overloaded_groups(document):
    """Returns, for each second that has any, the number of groups whose mean utilization exceeds 1."""
    utilizations = collections.defaultdict(list)
    for sample in document["group_load"]:
        for group, utilization in sample["utilization"].items():
            utilizations[int(sample["at_s"]), group].append(utilization)
    return collections.Counter(second for (second, _), values in utilizations.items() if statistics.mean(values) > 1)


def print_result(document):
    seconds = list(zip(*(stream["seconds"] for stream in document["streams"])))
    unclean = [index for index, streams in enumerate(seconds) if not all(map(is_clean, streams))]
    failing = [index for index, streams in enumerate(seconds) if any(second["failed"] for second in streams)]
    print(f"  {len(seconds) - len(unclean)} of {len(seconds)} seconds clean; not clean: {format_ranges(unclean)}; with failures: {format_ranges(failing)};"
          f" generator late: {format_ranges(document['generator']['limited_seconds'])}")
    for stream in document["streams"]:
        print(f"  {stream['name']}: {stream['failed']} of {stream['scheduled']} failed, p50 {stream['p50_ms']:.1f} ms, p99 {stream['p99_ms']:.0f} ms,"
              f" worst second {max(second['p99_ms'] for second in stream['seconds']):.0f} ms, {stream['clean_seconds']} clean")
    print_stages(document)
    changes = [decision for decision in document["decisions"] if decision["action"] != "skip"]
    counts = collections.Counter(f"{change['action']}/{change['reason']}" for change in changes)
    print(f"  changes: {dict(counts)}, first at {[change['at_s'] for change in changes[:4]]}; skips: {document['control_plane']['skips']};"
          f" {document['control_plane']['routes_start']} routes; {len(document['faults'])} transfers")
    if overloads := count_overloaded_groups(document):
        print(f"  up to {max(overloads.values())} groups over their capacity, in seconds {format_ranges(sorted(overloads))}")
    print(f"  check: {describe_check(document)}")


def print_host_latencies(paths):
    streams = [stream for path in paths for stream in json.loads(path.read_text()) if stream["name"] == "background"]
    for field in "p50_ms", "p99_ms":
        print(f"  background {field} of each generator host:", *(f"{value:.0f}" for value in sorted(stream[field] for stream in streams)))


def plot_phases(documents, path):
    from matplotlib import pyplot

    column_count = (len(documents) + 1) // 2
    figure, axes = pyplot.subplots(4, column_count, figsize=(3 * column_count, 9), sharey="row", squeeze=False, layout="constrained")
    for index, document in enumerate(documents):
        load, latency = axes[index // column_count * 2:, index % column_count][:2]
        seconds = list(zip(*(stream["seconds"] for stream in document["streams"])))
        for field, color in ("scheduled", "silver"), ("succeeded", "tab:blue"), ("failed", "tab:red"):
            load.plot([sum(second[field] for second in streams) / 1e6 for streams in seconds], color=color, label=field)
        latency.semilogy([max(1, *(second["p99_ms"] for second in streams)) for streams in seconds], color="tab:blue")
        latency.axhline(CLEAN_P99_MS, color="tab:red", linestyle=":")
        latency.set(xlabel="second", ylim=(5, 1200))
        load.set_title(document["scenario"])
    for row, label in enumerate(["million operations/s", "p99 of the worst stream, ms"] * 2):
        axes[row, 0].set_ylabel(label)
    axes[0, 0].legend()
    figure.savefig(path, dpi=80)


def main():
    directory = pathlib.Path(sys.argv[1])
    metrics, documents = read_metrics(directory), []
    faults = sorted(line.split(" ", 1) for path in directory.rglob("*.faults") for line in path.read_text().splitlines())
    for phase in sorted({path.name.split(".")[0] for path in directory.rglob("*.shard-*.json.xz")}):
        print(phase)
        document = merge_shards(list(directory.rglob(f"{phase}.shard-*.json.xz")), directory / phase)
        if document:
            documents.append(document)
            start = int(phase.split("-")[0])
            print_result(document)
            print_host_latencies(directory.rglob(f"{phase}.shard-*.summary"))
            for path in directory.rglob(f"{phase}.history.json.xz"):
                print(f"  full histories: {describe_check(json.load(lzma.open(path)))}")
            print_metrics(metrics, start, start + document["duration_s"])
            for time, text in [fault for fault in faults if 0 <= float(fault[0]) - start < document["duration_s"]][:10]:
                print(f"  {float(time) - start:.1f} s: {text}")
    if len(sys.argv) > 2:
        plot_phases([document for document in documents if document["scenario"] != "warm-up"], sys.argv[2])


if __name__ == "__main__":
    main()
