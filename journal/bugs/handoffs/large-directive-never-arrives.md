# A directive that took over a second never arrived

- **Found by** a model that tested the catalog on real processes.
- **Symptom.** With the catalog's egress at 100 Mbit/s, none of 1,500 moves with bounds of 4 KiB had ended after 120 s, and the link stayed saturated. The keys stayed readable.
- **Cause.** Each reply to a report lists all of the group's handoffs. The group discards a reply after one second, and its next report queues another.
- **Rejected.** A timeout that grows after failures also grows during every outage of the catalog, and then delays the recovery from a lost frame. Reports would also be
  too rare to show that the group has a leader. A bound on the directives is a large change, because groups take a handoff's absence from one as its end.
- **Fix.** A report outlasts its timeout while the transport counts progress of a slow frame on its connection, for up to 15 s. Progress is checked every 500 ms.
  A silent catalog node costs as much time as before. Registrations keep their timeout, because they share their connection.
- **Result.** In one run of the same case, all moves had ended after 30 s and 228 MiB of directives, against none after 1.8 GiB.
- **Cost.** A group sends no report while it waits. After 1.5 s the catalog counts it as having no leader: it is not scheduled, and its stalled handoffs are not
  cancelled, until its directives are smaller. A slow reply of a deposed catalog leader delays the first report to the new one.
- **Beyond 15 s.** That fixed limit left the bug for slower links. A report may now also take twice as long as the previous one. Only an advancing reply makes a report long, so an
  outage does not raise the limit. Without any limit, a deposed catalog leader on a failing link could hold back a group's reports for the whole transfer.
  At 10 Mbit/s on real processes, the 1,500 moves ended within 180 s, against none in 400 s (one run each). With 500 moves at 3 Mbit/s both builds took about 120 s, and
  only the old one then finished a replacement within 20 s; that was not examined. A slow reply can now delay a group's next report for longer.
- **Tests.** `TestHedgedCallWaitsOnlyForAnAdvancingReply` and `TestHandoffEndsIfItsDirectivesTakeOverASecond`. The simulated slow link of the latter now reports
  progress, as TCP connections do. It still fails without the fix. Its cases of 16 and 35 s fail with the fixed limit.

## On a saturated link

A model that tested the fix limited the catalog's egress to 5 Mbit/s with a proxy. In 4 of 4 runs of 192 to 352 s, the 1,500 moves did not end. No client operation failed.
A reply that waits behind other connections shows no progress, so it was discarded, and the next report queued another.

- **Fix.** Replies and pushes omit routes and handoffs of over 256 KiB, or 2 KiB after a slow report. The group fetches them on another connection, one request at a time, with twice
  the duration of the last fetch as its timeout. That replaces the growing timeout of reports, which now continue during the transfer.
- **Two further causes** appeared in a simulation with one queue for each catalog node: 150 moves at 1 Mbit/s, then one more, without any sign of progress.
  Each storage node repeated pages of 256 KiB of the route table after every timeout; a failed prefetch now resumes only after a small lookup has succeeded.
  And with its reports arriving, a target that still fetched its routes counted as stalled; it no longer does.

| Build (simulated, one seed) | The 150 moves | The next move |
| --- | --- | --- |
| Before | 39 s, by pushes | Not within 5 minutes |
| Fetches only after a slow report | 39 s | Not within 5 minutes |
| All changes but that of the prefetch | Not within 5 minutes | |
| All changes | 156 s, none cancelled | 23 s later |

- **Cost.** A directive of over 256 KiB takes one more round trip, and the first moves took four times as long as by pushes, which apply however late they are.
  If a follower forwards the reports, a fetch is still sent up to four times. Beside a catalog of 0.2.0, a reply has 15 s again.
- **Not repeated** on real processes.
- **Tests.** `TestHandoffEndsIfItsDirectivesWaitInAQueue`, `TestManyMovesEndThroughASaturatedCatalogLink`.
