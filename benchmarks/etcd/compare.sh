#!/usr/bin/env bash
# Runs one trial of each closed-loop workload, including those of docs/reference/performance.md, with the
# operations in flight at which the system is fastest within the latency bound. It needs bin/bench.
#
# Usage: compare.sh hollowbrook|etcd BINARY
set -euo pipefail
system=${1:?pass hollowbrook or etcd} binary=${2:?pass the path of the binary}
bench=$(dirname "$0")/../../bin/bench

# run_trial WORKLOAD DURATION [FLAG...] prints the result and its flags in one line.
run_trial() {
	local output
	if ! output=$("$bench" -systems "$system" "-$system" "$binary" -workloads "$1" -duration "$2" "${@:3}" 2>&1); then
		echo "$1 ${*:3} failed: $(tail -n 1 <<<"$output")" >&2
		status=1
		return
	fi
	echo "$(tail -n 1 <<<"$output")  ${*:3}"
}

status=0
printf '%-10s %-12s %9s %12s %8s %8s %6s %8s %9s\n' workload system 'in flight' operations/s 'p50 ms' 'p99 ms' 'node %' 'client %' 'disk MB/s'
run_trial clients 3s
run_trial latency 1s
if [[ $system == etcd ]]; then
	for workload in put get increment hold; do
		run_trial $workload 1s -in-flight 128 -in-flight 256 -in-flight 512
	done
else
	run_trial put 1.5s -in-flight 8192
	run_trial put 1.5s -in-flight 8192 -secure
	run_trial hold 3s -in-flight 2048 -secure
	run_trial increment 1.5s -in-flight 16384
	run_trial get 1.5s -in-flight 16384 -secure
	run_trial get 2s -in-flight 16384
	run_trial get 2s -in-flight 32768 -cores 4
	run_trial cold-put 2.5s -in-flight 8192
	run_trial cold-put 2.5s -in-flight 20000 -cores 4
fi
exit $status
