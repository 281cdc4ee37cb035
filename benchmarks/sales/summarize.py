#!/usr/bin/env python3
"""Prints the relief of a result of "hollowbrook workload run --json", which it reads from standard input."""
import json
import sys

document = json.load(sys.stdin)
for stream in document["streams"]:
    seconds = stream["seconds"]
    reliefs = [(episode["start_ms"], episode["time_to_relief_ms"]) for episode in stream.get("episodes") or []]
    print(f"{stream['name']}: failed {stream['failed']}, clean {stream['clean_seconds']}/{len(seconds)},",
          f"worst second {max(second['p99_ms'] for second in seconds):.0f} ms,",
          f"worst 100 ms {max(stream['ticks']['p99_ms']):.0f} ms, (start, relief) {reliefs[:4]}")
if len(sys.argv) > 2:
    ticks = document["streams"][-1]["ticks"]["p99_ms"][int(sys.argv[1]):int(sys.argv[2])]
    print("p99 of each 100 ms:", *(round(p99_ms) for p99_ms in ticks))
changes = [decision for decision in document["decisions"] if decision["action"] != "skip"]
print(len(changes), "changes:", *(f"{change['at_s']}s/{change.get('piece_count')}" for change in changes[:6]))
generator = document["generator"]
print("generator late in seconds", generator.get("limited_seconds") or [], "lag p99", generator["lag_p99_ms"], "ms;",
      "check", (document.get("check") or {}).get("passed"))
