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

Four of about 150 early seeds failed in the test itself: it asked a dead catalog for its decisions, and left the checker so many increments without a reply that its
search did not end. Those now get the counts that no reply has had. Seeds 190 to 253 and 300 to 347 then passed.

## Results

Scripts per second, measured on a quiet machine with TLS, in turn, three runs each; `benchmarks/valkey/scripts.sh` has the setup.

| Load | Gateways | Release 0.2.0 | One queue for each key |
| --- | --- | --- | --- |
| Stock | 1 | 74,100–87,700 | 80,300–86,200 |
| | 16 | 8,000–9,600 | 84,500–93,300 |
| Checkout on three groups | 1 | | 6,800–8,100 |
| | 4 | | 16,900–18,500 |
| | 16 | 3,600–3,700 | 25,800–29,500 |
| 100 computed keys, median | 1 | | 2.0–2.35 ms |

The rows of one gateway are what forwarding could reach at best: about as much for the stock, and a quarter for the checkout.

| Later change | Gain by itself, measured on a busy host |
| --- | --- |
| Several queues for a key, from one full round on | A checkout through one gateway: 3,700 to 15,600/s on three groups (one run each) |
| Delegating a key whose rounds are full, with those queues | The same on one group: 9,100 to 38,100/s (one run each) |
| A multi-get in place of the commit of a script that has only read | 100 computed keys: 2.9 to 1.3–2.0 ms |
| Looking up a string key of a Lua table without an allocation | About 5% of an evaluation, which is within the noise |

The queues gained nothing at first on three groups: a job that lacked the hot key followed it back to the first queue.

**A key that is computed from the stock.** A script that writes `order/<stock>` on another group makes all concurrent rounds prepare the same key. Each lost
race named another key, so it counted as chance, and the lanes shrank to one script. Failed scripts, simulated (5 ms round trips, three gateways, a timeout of 1 s,
seeds 1 to 3, without and with as many transactions on the stock):

| A lost race for an unlisted key | Key from the stock, 100/s for 15 s | Seat from an argument, 1,000/s for 3 s |
| --- | --- | --- |
| Counts as chance | 13–30% | 0 |
| **Spends the anchor's credit** | 0–15% | 0 |
| The same, and then suspends the script for 10 s | 0–17% | Not run |
| Suspends it for 10 s at once | 0–12% | 0–74% |
| No runs at a leader (5 s) | 0 | Not run |

The first guess was wrong: without the lasting reservation, the early lanes or the long suspension, as many scripts failed beside transactions.

**The checkout's roofline.** Its Lua takes 9 µs at the stock's leader, so one core bounds it near 100,000/s. With 16 gateways that leader used 0.85 cores, or 30 µs a checkout, and the
other two 0.65. In a profile a third of the first was the evaluation. Most of the rest belongs to log and read rounds, whose sends do not depend on their size.
The closed loop is bound by latency: a script waits for the running round and then for its own, each of which is a load, a prepare and a commit. Loading the next round
during the commit, or preparing a group's keys as one operation, would shorten that. Neither was tried.
