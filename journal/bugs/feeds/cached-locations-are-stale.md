# A gateway's own locations lacked a group, or named a removed feed

A model tester of feeds found both on real processes, with a proxy between a gateway and the catalog.

| | A group is unknown | A feed is outdated |
| --- | --- | --- |
| Trigger | A group gets its first route after the gateway has loaded the routes, and then the catalog is silent | An outage of the catalog ends without a further read. Later a feed is removed and created again |
| Symptom | Each `FEED.SNAPSHOT` of a prefix with that route timed out, until another command had met the redirect. `SUBSCRIBE` takes the same path | The next two `FEED.SNAPSHOT`s got `EXPIRED`, 8 s after the outage |
| Cause | A group names a reader's next group without its addresses, which only the catalog gave | The catalog counted as silent until its next answer, however old the silence was |
| Fix | The engine scans one record of the piece. The redirect of that scan has the addresses | The silence ends a second after the last call that has shown it, unless a probe is unanswered |
| Cost | One scan for each such request while the catalog is silent | In an outage, a reader that starts after an idle second waits 250 ms for the catalog again |
| Test | `TestSubscriptionReachesAnUnknownGroupWithoutTheCatalog` | `TestLocationCacheNamesNoRemovedFeedLongAfterAnOutage` |

While the catalog is silent, the present or a snapshot of a feed that was removed meanwhile still gets `EXPIRED` instead of `NOFEED`.
