#!/usr/bin/env python3
"""Summarizes a result of "hollowbrook workload run --json", which it reads from standard input."""
import json
import sys

CLEAN_P99_MS = 50


def describe_stream(stream):
    seconds = stream["seconds"]
    ticks = stream["ticks"]
    slow_seconds = [f"{second['second']}:{second['p99_ms']:.0f}" for second in seconds if second["p99_ms"] > CLEAN_P99_MS]
    slow_ticks = [index for index, p99_ms in enumerate(ticks["p99_ms"]) if p99_ms > CLEAN_P99_MS]
    reliefs = [episode["time_to_relief_ms"] for episode in stream.get("episodes") or []]
    return (f"  {stream['name']}: {stream['failed']} of {stream['scheduled']} failed; {stream['clean_seconds']}/{len(seconds)} clean;"
            f" worst second {max(second['p99_ms'] for second in seconds):.0f} ms, 100 ms {max(ticks['p99_ms']):.0f} ms;"
            f" relief {reliefs[:2]}; slow seconds {' '.join(slow_seconds[:8])}; slow ticks {slow_ticks[:8]}")


document = json.load(sys.stdin)
for played in document["streams"]:
    print(describe_stream(played))
changes = [decision for decision in document["decisions"] if decision["action"] != "skip"]
print(f"  {len(changes)} changes at {[change['at_s'] for change in changes[:5]]};",
      f"generator late in {len(document['generator'].get('limited_seconds') or [])} s;",
      f"check {(document.get('check') or {}).get('passed')}")
print("  stage p99:", *(f"{stage['class'][0]}.{stage['stage']}={stage['p99_ms']:.0f}" for stage in document.get("stages") or []
                        if stage["p99_ms"] >= 5))
