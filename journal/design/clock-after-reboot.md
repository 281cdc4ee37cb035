# The time after a reboot of everything

## Problem

A reboot of all machines under clocks that are a day ahead has the inputs of an outage of a day. The cluster assumed the outage, and
[expired keys early](../bugs/time/reboot-under-fast-clocks.md). A group that was down meanwhile then
[shared no transaction](../bugs/time/log-time-ahead-fails-transactions.md) with the others for a day.

The earlier entry concluded that no fix exists, because it required one unattended answer for every length of outage. That was the wrong
guess: a refusal is right in both histories, and the lengths that need no operator can be bounded.

## Options

| Option | Result |
| --- | --- |
| Serve, and suspend expiry until the time is confirmed | Not built. Expired holds would be readable, and TTLs written meanwhile would end early at the confirmation |
| Always wait after a reboot | Exact, and available as `--max-unattended-outage 1ms`. As the default, every power loss would need an operator |
| Wait only if a key has a TTL | Not built. The catalog cannot know that, and a log time that is ahead harms keys without one |
| `cluster start` accepts by itself | Not built. A laptop's clock is the likeliest to be wrong. It fails with the command, and has `--accept-clock` |
| **The catalog starts no timeline over 15 minutes after its last entry, unless an anchor or an operator confirms it** | Chosen. Rebooted groups already wait for the catalog, so one check covers all |

The 15 minutes are a judgement, not a measurement: a short loss of power and the boot of a server. They also bound the remaining error.

One anchor that agrees with the median wall clock within 30 s confirms it, because the two have independent causes. An anchor that disagrees
does not set the time by itself: it may be that of a virtual machine's snapshot.

## Traps

| Trap | Guard | Test |
| --- | --- | --- |
| A group without an entry took its wall clocks, and its timeline then confirmed the catalog's | After a reboot it waits too | `TestNewGroupDoesNotConfirmFastClocks` |
| The only catalog node with an anchor has the oldest log, and cannot be elected | It starts the timeline as a follower | `TestAnyAnchorConfirmsAnOutageOfADay` |
| The median changes between a campaign and its success | The leader continues the last confirmed time | `TestStartContinuesTheLastConfirmedTime` |
| A second power loss within 20 s counted the accepted outage again | The catalog records the time at the start of each term | `TestOutageOfADayExpiresKeys` |
| After an accepted step back, a reboot within 20 s resumed the fast time from the last entry, and a restart within a second from the anchors | The command returns after an entry with the new time, and 2 s for the anchors. A wait in the catalog exceeded the attempt timeout, so the caller waits, also if the response shows no step, as that of a repeated attempt does | `TestRestartDoesNotUndoAnAcceptedStepBack` |
| A log that ends with a snapshot has no last time | Its replica needs an anchor or the command | `TestCatalogConfirmsOnlyAShortOrAnchoredStep` |

An accepted outage starts a timeline of the catalog's ordinary rank, not a higher one as an accepted jump does. If nodes that were cut off
still run the old timeline, theirs is the better evidence, and wins.

## A step back

Log time never decreases, so `clock accept` after a fast cluster time leaves the groups that ran ahead of one that was down. A transaction
across them has no right instant: the later one expires the lagging group's keys early, and the earlier one revives keys of the others.
The command now refuses a step that would leave a reported log time over 30 s behind. Always refusing would force the operator to expire the
lagging group's keys, so `--allow-lagging-groups` makes the other choice.

Shifting only the mapping to wall time, and never the cluster time, would avoid the choice. Every absolute time in the Redis and Go interfaces
would need that offset. It was not built.

## Cost

Nothing on the path of a request. One more catalog entry for each term, and one integer in each group's report. An outage of all machines of over
15 minutes needs one command, and so does a stored cluster that is opened on another machine.

## The default became 0

The 15 minutes were [a loss with default settings](../bugs/time/short-reboot-expires-early.md), so "always wait after a reboot" is now the default, and the former behaviour an option.
