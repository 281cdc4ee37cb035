# Scripts at the leader

## Problem

Each commit carried the scripts of one gateway, on the condition that the key was unchanged. So gateways failed each other's rounds: a stock script fell from
94,000/s on one gateway to 14,000/s on 16, and a checkout on three groups from 12,000/s to 5,700/s (measured). A script also started again for each key that it
had computed, so 100 keys took 30 ms.

## Options

| Option | Outcome |
| --- | --- |
| In the state machine | Rejected on paper, [as before](scripts.md): the interpreter would be a log format |
| Forward to one gateway for each key | Not built. Its bound is one gateway that has all connections, which is measured below. It leaves computed keys a round trip each, needs agreement on the home, and a home's crash makes the outcomes of other gateways unknown |
| The combiner moves to the leader, and a round commits the replies of many sessions | The first plan, rejected on paper. The applier would need an all-or-nothing rule across sessions, each round would wait for the revisions of the last, and the leader's one core would prepare every seat and buyer, which costs a gateway about 60 µs a checkout |
| One run for each script | Rejected on paper. A pipeline would take a commit for each script, and a seat map would enter the log twice for each |
| **A gateway's round is one run, which the leader replaces by a commit of the same session and sequence** | Chosen |

The choice keeps the order, the turns and the overload rules of the gateway's queues, and needs one field in the log: a commit's reply. Deduplication, moves,
imports, locks, roles, sampling and feeds see an ordinary commit.

**Pipelining.** A revision is known only once its entry has applied. But no script sees a revision, so a run that reads an uncommitted record has that *value* as its
condition. The expiry is not part of it. A write that keeps the expiry says so, and a run that depends on it waits for the commit.

**Several groups.** The gateway runs the round on a recent value, and prepares the other groups' keys. The leader runs it again and compares those steps. That is
twice the Lua, but the gateways' half is parallel. A script whose other writes depend on the hot value never matches, and stays in the gateway.

**Other writers.** One `INCR` in each entry fails every run. The first idea was to leave that to the gateway's reservation. On paper that sustains itself: each reserved
commit fails the runs of all other gateways, which then reserve too. So the leader makes runs and other writes of the key take turns, and only after a failure.

**The time** stays in the gateway. A script must take effect at its `TIME`, so reads would have to wait from the evaluation to the commit, also those in the log.

## Safety

A model of one run, with three attempts, any view at the leader and any order in the log, has 1,005 states and no violation (`runs/model_test.go`). It fails without any
one of: the conditions; a refusal that passes the log; a session record for a reply without effects; the comparison of prepared steps; a refusal that drops the participants.

`TestScriptsUnderRandomFaults` runs the real combiner, interpreter and commands in the seeded simulation, with coroutines in place of the queues' goroutines. The sockets and
the connections' batches are not in it. Of seven mutants of the code, the simulation found six. The one without the session record needs two attempts in flight
with a restock between them, and got a directed test.
