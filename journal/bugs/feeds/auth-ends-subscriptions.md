# `AUTH` as another user ended a connection's subscriptions without notice

A model tester of feeds found it. After `AUTH` as a user with the same role and prefix, 0 of 20 messages arrived on an open connection.

**Cause.** Each change of the grant removed all subscriptions, so that none outlived its permission. A test asserted that.

**Fix.** The subscriptions stay if the new user may read them all. Otherwise the connection closes after the reply. Libraries would not understand an `unsubscribe` that they have not sent.

**Cost.** None.

**Test.** `TestNamedUsers/feeds`.
