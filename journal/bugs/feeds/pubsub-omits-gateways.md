# `PUBSUB` omitted the channels of another gateway, and one pattern stopped all messages

A model tester of access found both. With 110,000 channels on another gateway, `PUBSUB CHANNELS` returned none. A pattern of 1 MiB delayed the messages of all users on all gateways by over 20 s.

**Cause.** A gateway sent all names in one frame, which exceeded 5 MiB, and the caller ignored each failed call. The pattern had no limit, and was matched under the broker's lock, on the executor that delivers messages.

**Fix.** Gateways answer in pages of 2 MiB or 100 ms, two at a time, from a copy of the names and outside that executor. A pattern has the size limit of keys.
The command fails unless each listed gateway has answered or refuses connections. A silent one used to be left out after 1 s, which is a wrong answer if it is only slow.

**Cost.** `PUBSUB` fails while a gateway is paused or cut off, until the catalog stops listing it. Each page sorts the remaining names: 110,000 took 0.4 s (measured).
The patterns of `PSUBSCRIBE` are still matched against each message on the shared executor.

**Tests.** `TestIncompleteAnswerOfPubSubIsAnError`, `TestOversizedPatternOfPubSubIsRefused`, and `TestFeedsAndMessagesWhileRangesMove/many_channels`.
