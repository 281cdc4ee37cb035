#!/usr/bin/python3
"""Measures one host of the fleet benchmark. fleet.sh calls it, and report.py reads its output.

  host.py probe DATA     print the speeds of the processor and of syncs
  host.py record DATA    print the host's and the server's counters every second
  host.py status         print each group's leader, term, size and utilization every two seconds
  host.py phase DATA STEM STEP FAULT FAULT_SECONDS KEY
                         evict the tables from the page cache before the Unix time STEP, profile a busy server after it,
                         and pause the server at the Unix time FAULT (0 is never) if it leads the group of KEY
"""
import base64
import hashlib
import http.client
import json
import os
import pathlib
import random
import re
import signal
import ssl
import statistics
import subprocess
import sys
import time

METRIC_PATTERN = re.compile(
    r"^hollowbrook_[a-z]+_((?:is_leader|group|term|log_sync_seconds|store_bytes|held_bytes|disk_reads_total|raft_frames_total"
    r"|log_syncs_total|script_runs_total|(?:admitted|refused)_operations_total|capacity_cost_per_second|oldest_handoff_seconds"
    r"|commit_index|scheduler_round_seconds_sum|pending_handoffs|relayed_total|relay_refusals_total|commands_total"
    r"|(?:forward_)?frames_total|(?:redirects|retries|shed|merged_reads)_total|(?:round_trip|linger)_seconds"
    r"|(?:elections|applied_entries|lock_waits|transaction_[a-z]+|route_lookups|script_commits)_total|routes|disk_read_capacity_per_second"
    r"|script_(?:jobs|leader_jobs|declined_runs|conflicts)_total)(?:\{.*\})?) (\S+)$", re.MULTILINE)
BUSY_OPERATIONS_PER_SECOND = 1.5 * int(os.environ.get("FLEET_BACKGROUND_PER_GROUP", 10000))
PROFILE_SECONDS = 5
IDLE_PROFILE_SHARE = 8 / int(os.environ["FLEET_GROUPS"])  # That gives about eight leaders and 16 followers.


class Server:
    """The server of this host."""

    def __init__(self, data):
        self.pid_file = pathlib.Path(data, "server.pid")
        secrets = pathlib.Path(os.environ["FLEET_SECRETS"])
        context = ssl.create_default_context(cafile=secrets / "ca.crt")
        context.check_hostname = False  # The address is this host's own, and a rehearsal has many.
        self.connection = http.client.HTTPSConnection(os.environ["FLEET_HTTP_ADDRESS"], context=context)
        account = b"admin:" + (secrets / "admin.password").read_bytes().strip()
        self.headers = {"Authorization": "Basic " + base64.b64encode(account).decode()}

    def read_pid(self):
        return int(self.pid_file.read_text())

    def fetch_page(self, path, timeout):
        """Returns b"" if the server does not answer within timeout."""
        try:
            self.connection.timeout = timeout
            if self.connection.sock:
                self.connection.sock.settimeout(timeout)
            self.connection.request("GET", path, headers=self.headers)
            return self.connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return b""

    def read_metrics(self):
        """Returns the selected metrics. The value of a label follows its metric's name after a dot."""
        matches = METRIC_PATTERN.findall(self.fetch_page("/metrics", 0.7).decode())
        return {re.sub(r'\{\w+="(.*)"\}', r".\1", name): float(value) for name, value in matches}


def sleep_until(unix_time):
    time.sleep(max(unix_time - time.time(), 0))


def read_rows(path):
    with open(path) as lines:
        return [line.split() for line in lines]


def read_process_ticks(pid):
    """Returns the user and system time of a process, in ticks of 10 ms."""
    fields = read_rows(f"/proc/{pid}/stat")[0]
    return int(fields[13]), int(fields[14])


def read_host_counters(server):
    """Returns the times of the node's core, or of all cores if it has none, and the whole host's disk and network counters."""
    times = next(row[1:] for row in read_rows("/proc/stat") if row[0] == "cpu" + os.environ.get("FLEET_CORE", ""))
    counters = dict(zip(("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"), map(int, times)))
    counters["recorder"] = sum(read_process_ticks("self"))
    try:
        counters["server_user"], counters["server_system"] = read_process_ticks(server.read_pid())
    except (OSError, ValueError):
        pass
    disk = max((row for row in read_rows("/proc/diskstats") if not row[2].startswith(("loop", "dm-"))), key=lambda row: int(row[9]))
    counters.update(disk_reads=int(disk[3]), disk_read_kib=int(disk[5]) // 2, disk_read_ms=int(disk[6]), disk_written_kib=int(disk[9]) // 2,
                    disk_busy_ms=int(disk[12]))
    # A tunnel counts each byte on two interfaces, so the sum of all would be too high.
    link = max(read_rows("/proc/net/dev")[2:], key=lambda row: (row[0] != "lo:", int(row[1])))
    counters.update(received_kib=int(link[1]) >> 10, sent_kib=int(link[9]) >> 10)
    tcp = dict(zip(*(row for row in read_rows("/proc/net/snmp") if row[0] == "Tcp:")))
    counters.update(segments=int(tcp["InSegs"]) + int(tcp["OutSegs"]), retransmits=int(tcp["RetransSegs"]))
    return counters


def record_samples(data):
    """Prints lines of a Unix time and NAME=CHANGE pairs. A value is the sum of its changes so far."""
    server, previous = Server(data), {}
    while True:
        sleep_until(int(time.time()) + 1)
        now = time.time()
        sample = read_host_counters(server)
        if "server_user" in sample:
            sample.update((name, round(value * 1e4 if "seconds" in name else value / 1e6 if "bytes" in name else value))
                          for name, value in server.read_metrics().items())
        print(f"{now:.2f}", *(f"{name}={value - previous.get(name, 0)}" for name, value in sample.items() if value != previous.get(name, 0)),
              flush=True)
        previous.update(sample)


def run_command(*arguments):
    """Returns the JSON result of a hollowbrook command, or None if it fails."""
    try:
        command = [os.environ["FLEET_HOLLOWBROOK"], *arguments, "--json"]
        return json.loads(subprocess.run(command, capture_output=True, check=True, timeout=10).stdout)
    except (subprocess.SubprocessError, ValueError):
        return None


def record_status():
    while True:
        sleep_until(int(time.time()) // 2 * 2 + 2)
        if status := run_command("status"):
            groups = [[group["id"], group["state"], group["leader"], group["term"], group["size_bytes"] // 10**6, round(group["utilization"], 2)]
                      for group in status["groups"]]
            print(json.dumps({"time": round(time.time(), 1), "routes": status["route_count"], "handoffs": status["pending_handoffs"],
                              "moved_mb": status["bytes_moved"] // 10**6, "balance": status.get("balance"), "groups": groups,
                              "catalog": [status["catalog"]["leader"], status["catalog"]["term"]]}, separators=(",", ":")), flush=True)


def evict_tables(data):
    for path in pathlib.Path(data).rglob("*.sst"):
        try:
            with open(path) as table:
                os.posix_fadvise(table.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            pass


def is_busy_leader(server, end):
    """Reports whether the server is a storage leader with more than the background in the second before the Unix time end."""
    def count_operations(metrics):
        return sum(value for name, value in metrics.items() if "_operations_total" in name)

    sleep_until(end - 1)
    before = server.read_metrics()
    sleep_until(end)
    after = server.read_metrics()
    if not before or not after:  # It is too busy to answer.
        return True
    return after.get("is_leader") == 1 and count_operations(after) - count_operations(before) > BUSY_OPERATIONS_PER_SECOND


def follow_phase(data, stem, step, fault, fault_seconds, key):
    server, step, fault = Server(data), int(step), int(fault)
    sleep_until(step - 9)
    evict_tables(data)
    is_storage = "group" in server.read_metrics()
    if not is_storage or is_busy_leader(server, step + 4.5) or random.random() < IDLE_PROFILE_SHARE:
        sleep_until(step + 5)
        profile = server.fetch_page(f"/debug/pprof/profile?seconds={PROFILE_SECONDS}", 2 * PROFILE_SECONDS)
        pathlib.Path(stem + ".pprof").write_bytes(profile)
    if fault and is_storage and is_busy_leader(server, fault - 1.5):
        explanation = run_command("explain", key)
        if explanation and explanation["group"]["leader"] == pathlib.Path(data).name:
            sleep_until(fault)
            os.kill(server.read_pid(), signal.SIGSTOP)  # It closes no connection, like a lost machine.
            print(f"{time.time():.3f} paused {explanation['group']['id']} {explanation['group']['utilization']:.2f}", flush=True)
            time.sleep(int(fault_seconds))
            os.kill(server.read_pid(), signal.SIGCONT)


def probe_speeds(data):
    began, block = time.monotonic(), bytes(1 << 20)
    for _ in range(300):
        hashlib.md5(block)
    md5_mb_per_second = 300 * len(block) / (time.monotonic() - began) / 1e6
    path, sync_times = pathlib.Path(data, "probe"), []
    with open(path, "wb", buffering=0) as file:
        began = time.monotonic()
        for _ in range(256):
            file.write(block)
        os.fsync(file.fileno())
        write_mb_per_second = 256 * len(block) / (time.monotonic() - began) / 1e6
        for index in range(100):
            began = time.monotonic()
            os.pwrite(file.fileno(), block[:4096], index * 4096)
            os.fdatasync(file.fileno())
            sync_times.append(time.monotonic() - began)
    path.unlink()
    print(f"{time.time():.3f} probe {md5_mb_per_second:.0f} {write_mb_per_second:.0f} {statistics.median(sync_times) * 1000:.2f}")


if __name__ == "__main__":
    {"probe": probe_speeds, "record": record_samples, "status": record_status, "phase": follow_phase}[sys.argv[1]](*sys.argv[2:])
