#!/bin/sh
# Runs largedata with the memory of one node, including its page cache, and reports whether the kernel killed it.
# It needs the right to create a memory cgroup. The limit is raised by the benchmark's one byte for each record.
#
#	limit_memory.sh PROGRAM DATA_MIB NODE_MEMORY_MIB [FLAG...]
set -eu
program=$1 data_mib=$2 node_mib=$3
shift 3
parent=$(sed -n 's|^[0-9]*:memory:|/sys/fs/cgroup/memory|p' /proc/self/cgroup)
limit_file=memory.limit_in_bytes events_file=memory.oom_control
if [ -z "$parent" ]; then
	parent=$(sed -n 's|^0::|/sys/fs/cgroup|p' /proc/self/cgroup)
	limit_file=memory.max events_file=memory.events
fi
cgroup=$parent/largedata-$$
mkdir "$cgroup"
trap 'rmdir "$cgroup"' EXIT
echo $(((node_mib << 20) + (data_mib << 20) / 170)) >"$cgroup/$limit_file"
status=0
sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' "$cgroup" \
	"$program" -data-mib "$data_mib" -memory-mib $((node_mib / 2)) -page-cache-mib 0 "$@" || status=$?
echo "exit status $status; $(grep '^oom_kill ' "$cgroup/$events_file")"
exit $status
