#!/usr/bin/env bash
# Measures scripts with TLS, on 32 cores. Usage: scripts.sh hollowbrook|valkey COMMAND...
# COMMAND is this directory's program with any further flags, such as: go run ./benchmarks/valkey
set -euo pipefail
system=$1
shift
command=("$@" -tls -warm-up 1s -duration 2s -loads 1024x1)

# measure LABEL FLAG... prints the label, the rate, the median and the 99th percentile of each load.
measure() {
  "${command[@]}" "${@:2}" | awk -v label="$1" 'NR > 1 { print label, $4, $5, $6 }'
}

if [ "$system" = valkey ]; then
  measure stock -systems valkey -workload stock
  measure checkout -systems valkey -workload checkout
  measure search -systems valkey -workload search -loads 1x1
  exit
fi
for gateway_count in 1 4 16; do
  gateways=(-gateways "$gateway_count" -gateway-cores "$((gateway_count < 16 ? 8 / gateway_count : 1))")
  measure "stock/$gateway_count" -systems 1 -workload stock "${gateways[@]}"
  measure "checkout/$gateway_count" -systems 3 -workload checkout "${gateways[@]}"
done
measure search -systems 1 -workload search -loads 1x1
compute=(-systems 1 -workload compute -gateway-cores 1)
peak=$(measure compute "${compute[@]}" -loads 64x1)
echo "$peak"
read -r _ peak_rate _ <<< "$peak"
measure compute/overload "${compute[@]}" -warm-up 3s -loads "7000x1@$((3 * peak_rate))"
