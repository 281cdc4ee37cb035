# Named users

## Problem

A trial as a new team found three shared credentials over all keys. Nothing named the service behind a flood, and nothing could stop it. A connection whose
password had been changed still wrote a minute later, and a leaked certificate needed a new authority and a restart of everything.

## The credential of a Go client

| Option | For | Against |
| --- | --- | --- |
| A certificate for each user | No change of the handshake | `user add` needs `ca.key`, which should be offline or belongs to another authority. Redis needs a password anyway, so there would be two secrets |
| **A password in the hello** | One secret for both protocols. Its file is a credentials file, so every command takes it, and it reloads | A listener must accept TLS without a client certificate |

Clients have certificates of the same authority as servers, so a dialer completes TLS and checks for a server's certificate before it sends the password.
The first format of the user's file meant "no TLS" by having no authority. One damaged byte would then have sent the password in the clear, so it has an explicit header.

The hash is a salted SHA-256. A slow hash would let unauthenticated peers use a gateway's cores; passwords are random, or have at least 16 bytes.

## Where a grant is checked

A grant never changes on a connection: the directory closes the connection instead. So a check needs no lock and no lookup, and a long poll or a queued `MULTI` cannot
outlive its permission. Limits change in place, because closing connections to raise a rate would be an outage.

A leader does not know the users behind a gateway. Sending the user with each operation would end the merging of frames, scripts and reads. So each process checks its own
clients. The exception is a script that runs at a leader, whose call carries the prefixes. A leader checks prefixes while it decodes a frame, outside its mutex,
and keeps admitting whole runs.

Everything unknown is denied to a user with prefixes: opcodes, calls and Redis commands. Feeds were added at the same time, and were closed to such users until their one check
existed. A new field of a transaction is not covered by that: the keys of loans had to be added by reading the code.

The credentials of the three roles became built-in users of the same table. That gave them load figures, limits and removal without further code.

## Distribution

The table travels in the heartbeats that nodes and gateways already send, so there is no new timer or connection, and a change takes one heartbeat. A push would be faster,
but a removal must not depend on it. A command waits for the confirmations, or the first connection of a new user would fail.

A forced recovery of the catalog can lose a removal. A table's version is therefore its time, servers never take an older one, and a node that is ahead sends its table back.
The other choice, to let the catalog win, brings a removed user back in the middle of an incident.

## Rates

| Option | Result |
| --- | --- |
| The rate on each server | A user gets it once for each gateway and group, and more after each split |
| The rate divided by the servers | A user with one hot group gets a fraction |
| The rate minus what the others admitted | Oscillates, by inspection: two saturated servers each take what the other has just left |
| **Max-min fair shares of the demand** | Stable, because a server that throttles reports an unbounded demand whatever its share. Two groups admitted within 10% of the rate at ten times its load (simulated) |

A new server starts with the whole rate, so a user within its rate is not throttled while shares converge. The price is an excess for about 2 s.

The bucket admits a request of any size unless it is in debt. With `x/time/rate`, an `MGET` larger than the burst could never run.

A Redis client that gets an error at once repeats it at once, and would occupy the gateway with refusals. So a command waits up to 100 ms for its turn, and a refusal waits as long.
A longer wait would reach clients' timeouts, and so their resends. Go clients already back off after an overload.

Counting a script by its keys alone would let a few endless ones a second occupy every interpreter. So its run time is charged afterwards, as debt.

A leader believes nothing that a user with a rate reports about its backlog, and counts each attempt that passes. A commit that holds locks may overdraw by a second, and a cleanup
is free; otherwise a throttled user would delay others by its locks.

## What the excess costs others

The aim was that a user at ten times its rate raises the others' p99 by under 10%. The simulation meets that, but it models no processor. Real processes have not shown it.

Measured with `go run ./benchmarks/users -dir /dev/shm -rounds 5`: a rate of 20,000, beside another user's 5,000 Redis increments a second on the same leader and gateway. The cluster and both
loads shared 10 and then 12 cores of a busy machine, and no sync reached a disk. The table has the medians of five alternations, with their ranges.

| Path of the excess | Run | p99 at the rate, ms | At ten times the rate, ms | Change |
| --- | --- | --- | --- | --- |
| Direct | 1 | 3.9 (2.1 to 4.5) | 4.2 (3.8 to 5.3) | +8% |
| | 2 | 4.8 (1.1 to 7.0) | 5.7 (2.3 to 10.8) | +19% |
| Relay | 1 | 5.2 (2.8 to 32.2) | 5.9 (3.7 to 16.4) | +13% |
| | 2 | 5.6 (5.4 to 7.8) | 8.0 (6.7 to 14.3) | +43% |
| Redis | 1 | 3.9 (2.8 to 4.4) | 5.1 (1.6 to 7.8) | +31% |
| | 2 | 5.0 (4.4 to 7.1) | 5.6 (3.5 to 7.1) | +12% |

The flooder was served within 4% of its rate, no route changed, and the counters' sum was right. The ranges are wider than the changes, but all six rise, so the aim is probably missed.
That run does not separate the servers' cost from that of the flooder's own process, which triples on the paths of the Go client.

A later run gave the flooder 3 other cores with `-flooder-cpus`, and the rest 9. It used `-duration 3s`, on a machine with a load average above 100, so the figures are noisy.

| Path of the excess | Alternations | p99 at the rate, ms | At ten times the rate, ms | Change |
| --- | --- | --- | --- | --- |
| Direct | 5 | 8.9 | 10.2 | +15% |
| Redis | 5 | 8.8 | 11.0 | +26% |
| Relay, refused in the engine | 5, and 5 | 7.1, and 8.4 | 19.4, and 18.6 | +175%, and +120% |
| The same, with a burst of 4 ms | 3 | 6.9 | 9.4 | +36%, but the flooder got two thirds of its rate |
| **Relay, refused while it is decoded** | 4, and 7 | 7.1, and 6.9 | 7.6, and 8.9 | +7%, and +29% |

In a profile of the gateway, half of the time was the engine's, and over a third of that was failing the refused operations. Other users wait for that engine. The connection's own
goroutine now answers them with a constant notice. Refusing whole requests would be cheaper still, but would delay the cleanups and commits among them, and so hold locks.

The rest of the rise is not total processor time: on every path the gateway and the replicas together used less at ten times the rate, by 13 to 64%. So the admitted operations
probably arrive in larger bursts, behind which others wait. Spacing them evenly is the next thing to try.

`BenchmarkAuthorizeAndAdmit` measured 13 ns for an operation of a user without limits, 36 ns with three prefixes, and 65 ns with a rate too, on the same busy machine.

## What stayed of the read role's own mechanisms

The checks of the role in the leader, the relay and the gateway are now one grant. The quotas of readers' intents and watches are one row of a
[table of classes](../../internal/storage/transactions/quota.go), and a server derives that class from the grant. The limits are part of the log's format, and a
quota for each user would put users into the replicated state of every group. The readers' script pool and their credit for reports stay too, for readers without a rate.
A reader's abandoned lock still delays writes of its own keys.
