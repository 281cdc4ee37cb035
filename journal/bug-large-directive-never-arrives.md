# Open: a directive that takes over a second never arrives

- **Found by** a model that tested the catalog on real processes.
- **Symptom.** With the catalog's egress at 100 Mbit/s, none of 1,500 moves with bounds of 4 KiB had ended after 120 s, and the link stayed saturated. The keys stayed readable.
- **Cause.** Each reply to a report lists all of the group's handoffs. The group discards a reply after one second, and its next report queues another.
- **Not attempted.** A timeout that grows after failures also grows during every outage of the catalog, and then delays the recovery from a lost frame. Reports would also be
  too rare to show that the group has a leader. The directives need a bound instead, but groups take a handoff's absence from one as its end.
- **Test.** The expected failure `TestHandoffEndsIfItsDirectivesTakeOverASecond`.
