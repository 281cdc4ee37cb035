# A slow client of a gateway fails the other clients' writes with `ReturnPrevious`

Open as `unread-results-block-other-clients`. No release has it.

- **Found by** a model tester of [the fix of lost write results](lost-replies-lose-write-results.md), on real processes.
- **Trigger.** A Go client on a link of 4 Mbit/s deletes 60 values of 1 MB on three groups with `ReturnPrevious`, through a gateway with `--memory-mib 64`.
- **Symptom.** Another client's puts of one byte with `ReturnPrevious` failed as overloaded for 21 s, although the first one's calls had timed out after 5 s. In a second run they failed for all of its 12 s.
  Its other puts and its gets did not fail, nor did any if the slow client sent gets. With the default memory, 16 such clients with 12 values each failed one put. Before that fix none failed, but the client's puts stalled for up to 1.9 s.
- **Cause.** `connection.IsWriteMemoryShort` in `relay/server.go` withholds these writes for all connections while unread results have a quarter of the budget. A gateway cannot know the size of a result before the write has applied.
  A backlog that shrinks, however slowly, is never closed.
- **Why the fix stays.** Without it, applied deletes lose their values. The withheld writes apply nothing, and say so.
- **Test.** `TestUnreadResultsInAGatewayFailNoWriteOfAnotherClient` is expected to fail.

None of these options was built:

| Option | Why not |
| --- | --- |
| Withhold only for connections with a backlog | Many clients with one delete each have none when they send it, and then exceed the memory together |
| Leave the largest backlog out of the total | Two slow clients still suffice, and the gateway would exceed its budget or drop the others' results |
| Close a connection whose calls have all expired | The others would still fail until then, because they give up at half of their timeout |
| Let a write state the largest result that it accepts | It is complete, but changes what a log entry does, and the protocol between gateways and leaders |
