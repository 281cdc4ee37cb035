# A trial of the manual for 0.3.0

A model followed the manual alone, on a build from `go install` outside the source tree, with local clusters of real processes on a busy host. It read no code until the end.

## What worked as written

| Part | Tried |
| --- | --- |
| Users | Add, list, update, a new password and removal; prefixes on gets, scans, `MGET`, a script's computed key, `PUBLISH` and the dashboard; 13 bad arguments; a password file with a byte-order mark and CRLF. At `--rate 10`, 60 `GET`s took 4.9 s. A removal ended an open connection within 0.3 s |
| Recipes, command line | Every command of both pages, with the stated output |
| `prepare --prefix`, `delete --prefix`, `INFO` | Stored keys, `--pattern`, `--like` and bounds; a dry run; bad arguments |
| Feeds | `watch` with `--snapshot` and `--mirror`, an expiry, and the three Redis forms |
| Backup, restore, export | The export of a restored cluster equalled the source's. A damaged part was refused by its name |
| Import, `transaction` | 29 and 22 variants of a sample file, as editors and spreadsheets save them. One ordinary form was refused, and none was misread |
| Archive, standby | A prefix and a new cluster at a past time, times outside the archive, `--follow`, refused writes, and `--promote` twice |
| Recovery | A kill of all processes; a forced group and a forced catalog, each with two erased disks. The users survived. `declare-lost` only in its refusals |
| Upgrade | Rolling from 0.2.0 under 1,930 `INCR`s through the old gateway: none failed or applied twice. A backup of 0.2.0 restored, and 0.2.0 refused a new one |
| Dockerfile | `make build` on only the files of `.dockerignore` gave a static binary |

## What did not

| Finding | Change |
| --- | --- |
| `import` took an `expires_at_ms` in seconds as a time in 1970, and reported the key as imported although it was absent | It refuses values from 10^9 to 10^11. The variants had not found this: they change a file's form, not its units |
| `import` refused `2031-03-14 10:00:00Z` | It accepts the space, as RFC 3339 permits |
| After a forced recovery, `cluster start` restarted the erased nodes, and then failed with "has no data left", although the group was healthy | It succeeds if the survivor is ready |
| `user add` on a catalog of 0.2.0, or any command on a storage node's address, advised starting a majority of the catalog | The message names both causes |
| A node serves `/livez` only once it has opened its replica, so the manifest's liveness probe would end any start of over a minute, each time (from reading the code) | Startup probes of 30 minutes, as a precaution for slow volumes: a store of 60 GB opened in 1.3 s on a local disk |
| A storage class that binds at once can put volumes in zones that the spread forbids (from reading the manifest) | The page requires `WaitForFirstConsumer` |
| The Go client's page said that a hot key in a feed is locked, and `/livez` was said to answer while the process runs | Corrected |
| A client of 0.2.0 cannot read a user's file, and the upgrade steps lacked that | Added |
| `feed create`, `delete` and `restore` take a `*` in a prefix literally, and did not say so | `feed create` warns of it, and the other two do if no key matches. A key may contain `*`, so they do not refuse it |
| `node force-recover` of a healthy group, while another had no leader, advised `--accept-data-loss` | It advises starting or recovering the other group |

**Wrong guess.** A dashboard showed the scheduler paused right after a closed pipe had ended `workload run`. In a second run, `status` showed it running after that, and after Ctrl-C.

## Left as it is

- Not tried: S3, a container engine, a kubelet, the `kubectl` commands, systemd, and an outvoted replica.
