# Hundreds of connections between nodes delay Raft, and leaders are lost without a fault

- **Found by** a model tester of limits, on 200 groups: 28 leaders were lost as unresponsive in 15 s of a sale, 17 of them on machines with under 20% steal.
- **Not reproduced as a whole.** On one machine, 2,000 clients saturated a one-core leader in two runs. Its followers' responses waited for up to 75 ms in the network and 47 ms for its executor,
  and it handed over once for slow links, but no follower suspected it (measured). The run on 200 groups was not repeated, so the share of the causes below is unknown.
- **Causes.** A follower campaigns after 80 ms of silence, and Go runs goroutines in the order in which they became ready. Clients are therefore read a few at a time, and accepted handshakes are queued.
  Two kinds of work escaped that: the operations that other nodes send, such as those of 200 resolvers, and the handshakes that a node begins itself.
- **Fix.** A node's connection takes a read slot from its first operation on. A node begins one handshake for each processor at a time, and the next after at most 2 ms.
- **Not built: a longer timeout.** It would also cover a stolen processor, which looks like any other pause, but it delays every real failover. After one false alarm the timeout already grows for a minute.
- **Cost.** A node needs up to 200 ms to dial 200 distant peers on one core.
- **Tests.** `TestOperationsOfNodesShareTheReadSlotsAndRaftDoesNot` and `TestNodePacesItsHandshakesAndWaitsForNoSilentPeer`.

Round trip of a Raft frame to a process on one core with TLS, in ms (measured with the transport alone, three runs each, before and then after):

| The process meanwhile | Before: median; worst | After |
| --- | --- | --- |
| Handles frames of about 0.4 ms from 200 nodes | 62 to 83; 111 to 128 | 0.1; 33 to 84, in runs that include their handshakes |
| Dials 200 nodes | 0.2; 41 to 128 | 0.1; 9 to 19 |
| Accepts 200 nodes | 0.2; 18 to 34 | 0.2; 26 to 31 |
