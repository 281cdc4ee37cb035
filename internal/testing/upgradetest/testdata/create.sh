#!/bin/bash
# Writes ARCHIVE with the directories of a cluster that was killed during a move, a backup of it, and what both must hold.
# Usage: create.sh BINARY SOURCE_DIRECTORY ARCHIVE, with the release whose formats the archive preserves.
set -euo pipefail
binary=$(realpath "$1") source=$(realpath "$2") archive=$(realpath "$3")
cd "$(mktemp -d)"
trap '"$binary" cluster stop --dir cluster; rm -r "$PWD"' EXIT
run() { "$binary" "$@" --dir cluster; }

# write_keys PHASE writes each kind of record to both groups.
write_keys() {
  for prefix in a z; do
    run put "$prefix/$1/plain" "$1"
    run put "$prefix/overwritten" "$1"
    run put "$prefix/$1/expired" "$1" --ttl 1s
    run put "$prefix/$1/expiring" "$1" --ttl 876000h
    run increment "$prefix/stock" -1 --idempotency-key "$1"
  done
}

restart_catalog() {
  jq '.processes[] | select(.role == "catalog").pid' cluster/cluster.json | xargs kill -KILL
  sleep 1
  "$1" cluster start --dir cluster --no-auto-split
}

# The release writes a checkpoint of the catalog only after 8 MiB of log, so a variant writes that one file.
cp -r "$source" source
grep -rl 'CheckpointBytes, 8<<20' source | xargs sed -i 's/CheckpointBytes, 8<<20/CheckpointBytes, 1/'
go build -C source -buildvcs=false -o ../checkpointing ./cmd/hollowbrook

run cluster start --groups 2 --base-port 0 --no-auto-split
run feed create stocks --prefix z/ --retention 168h
run snapshot z/ --json | jq -r .cursor > cursor.txt
seq -w 1 3000 | sed 's|.*|{"key": "m/&", "value": "seat &"}|' > seats.jsonl
# The import cuts these 24 MB in two. The move of one half takes long enough for a kill.
seq -w 1 1200 | sed "s|.*|{\"key\": \"n/&\", \"value\": \"&$(printf '%020000d' 0)\"}|" >> seats.jsonl
run import seats.jsonl
run move n/1200 --to-group 1
run split z --to-group 2
run put --hex 00ff00 ff00
run delete m/0001
write_keys checkpointed
restart_catalog ./checkpointing
sleep 2
restart_catalog "$binary"
sleep 31 # A storage node writes a checkpoint at least every 30 s.
write_keys logged
run delete m/0002
run split m/0500 --to-group 2
run split m/2500
run merge m/2500
run move a/stock --to-group 2
run move z/stock --to-group 1
run increment z/stock -1 --idempotency-key moved
sleep 2
run scan --json > backup.json
run backup backup
run put n/1199 moving
run scan --json > scan.json
timeout 3 "$binary" watch z/ --json --cursor "$(cat cursor.txt)" --dir cluster | jq -s '[.[].events[]?]' > events.json || true
run put a/last last-entry
run put z/last last-entry
run decisions --json > decisions.json
pids=$(jq '.processes[].pid' cluster/cluster.json)
target_pids=$(jq '.processes[] | select(.name | startswith("node-2")).pid' cluster/cluster.json)
kill -STOP $target_pids
"$binary" move n/1200 --to-group 2 --timeout 5s --dir cluster &
until run routes --json | tee routes.json | grep -q '"source_group": *1'; do :; done
kill -CONT $target_pids
sleep 0.05 # The target acquires the span.
kill -KILL $pids
date +%s > time.txt
wait || true
sleep 1

ls cluster/data/catalog-{1,2,3}/state/checkpoint
grep -rq --include='*.sst' checkpointed cluster/data || { echo "no table has the first keys" >&2; exit 1; }
! grep -rq --include='*.sst' last-entry cluster/data || { echo "a table has the keys of the log's tail" >&2; exit 1; }
find cluster/logs cluster/locks -type f -delete
jq '.executable = "" | .processes[] |= (.pid = 0 | .data_directory = "" | .log_file = "")' cluster/cluster.json > edited.json
mv edited.json cluster/cluster.json
tar --create --sparse --gzip --owner=0 --group=0 --file "$archive" cluster backup backup.json scan.json routes.json decisions.json time.txt cursor.txt events.json
