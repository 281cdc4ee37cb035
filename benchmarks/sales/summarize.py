#!/usr/bin/env python3
"""Summarizes a result of "hollowbrook workload run --json", which it reads from standard input."""
import json
import sys

CLEAN_P99_MS = 50


def describe_stream(stream):
    seconds = stream["seconds"]
    tick_p99s = stream["ticks"]["p99_ms"]
    slow_seconds = [f"{each['second']}:{each['p99_ms']:.0f}" for each in seconds if each["p99_ms"] > CLEAN_P99_MS]
    slow_ticks = [index for index, p99_ms in enumerate(tick_p99s) if p99_ms > CLEAN_P99_MS]
    reliefs = [episode["time_to_relief_ms"] for episode in stream.get("episodes") or []]
    return (f"  {stream['name']}: {stream['failed']} of {stream['scheduled']} failed;"
            f" {stream['clean_seconds']}/{len(seconds)} clean;"
            f" worst second {max(each['p99_ms'] for each in seconds):.0f} ms, 100 ms {max(tick_p99s):.0f} ms;"
            f" relief {reliefs[:2]}; slow seconds {' '.join(slow_seconds[:8])}; slow ticks {slow_ticks[:8]}")


document = json.load(sys.stdin)
for played in document["streams"]:
    print(describe_stream(played))
changes = [decision for decision in document["decisions"] if decision["action"] != "skip"]
print(f"  {len(changes)} changes at {[change['at_s'] for change in changes[:5]]};",
      f"generator late in {len(document['generator'].get('limited_seconds') or [])} s;",
      f"check {(document.get('check') or {}).get('passed')}")
