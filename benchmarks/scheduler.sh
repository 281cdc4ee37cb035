#!/usr/bin/env bash
# Plays one case of docs/scheduler.md through sale.sh, and prints what its targets are about.
#
#   benchmarks/scheduler.sh SCENARIO C [DURATION]
#
# C is the result of "benchmarks/sale.sh calibrate". It needs jq.
set -euo pipefail
RUN_FLAGS="--json ${3:+--duration $3} ${RUN_FLAGS:-}" "$(dirname "$0")/sale.sh" "$1" "$2" | jq -r '
  def list(items): [items | tostring] | if length == 0 then "none" else .[:12] | join(" ") end;
  (.decisions | map(select(.action != "skip"))) as $changes
  | "\(.scenario): check passed \(.check.passed); generator late in seconds \(list(.generator.limited_seconds[]?))",
    (.streams[] | "\(.name): \(.failed) failed; worst p99 \([.seconds[].p99_ms] | max | ceil) ms; \(.clean_seconds) of \(.seconds | length) clean, not "
      + list(.seconds[] | select(.failed > 0 or .p99_ms > 50) | "\(.second):\(.p99_ms | ceil)")
      + "; episodes in ms \(list(.episodes[] | "\(.start_ms)+\(.time_to_relief_ms)"))"),
    (.control_plane | "routes \(.routes_start) \(.routes_peak) \(.routes_end); \(.bytes_moved / 1e6 | round) MB moved; skips \(list(.skips | keys[]))"),
    "\($changes | length) changes: " + list($changes[] | "\(.at_s)s:\(.action),\(.reason),\(.group)>\(.target_groups // [] | join("+"))"),
    "utilization in % at the end: " + list(.group_load[-2].utilization[] * 100 | round)'
