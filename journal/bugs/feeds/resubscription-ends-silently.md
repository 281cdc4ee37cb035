# A subscriber that reconnected while its group was down never got another message

A model tester that acts as a user found it. After a power loss the gateway started 8 s before the nodes. go-redis and ioredis 6 then kept an open connection without a subscription, and ioredis 5 ended its process.

**Cause.** `SUBSCRIBE` replied with an error after the timeout. These libraries subscribe again only after a lost connection, and nothing awaits that reply. A lack of memory, missing users, a user's rate and a feed that was being replaced had the same effect.

**Options.** An error and then a close still ends ioredis 5, and ioredis forgets a subscription that has had its reply. Waiting without a limit blocks the connection's other commands, and keeps the client on a gateway that may be cut off.

**Fix.** `SUBSCRIBE` repeats a temporary failure until the timeout, and then closes the connection without a reply. Only a denial, a missing feed, a snapshot that is too large and an old cluster get an error.
A missing feed is temporary for 10 minutes on a gateway where its removal has closed that mirror's subscribers. A mirror's first scan outlives its requests, so that a slow one succeeds on a later attempt.

**Cost.** A first `SUBSCRIBE` during an outage sees a closed connection, whose cause is in the gateway's log. The connection's other subscriptions close with it. A client that reconnected to another gateway while its feed was removed [still got `NOFEED`](resubscription-gets-nofeed.md).

**Tests.** `TestSubscriptionThatTimesOutClosesItsConnection`, and `TestFeedsAndMessagesWhileRangesMove/removed_feed`.
