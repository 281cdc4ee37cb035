# With many routes, a first subscription times out on every attempt

- **Found by** a model tester of feeds, on real processes.
- **Trigger.** A channel or prefix lies beyond about 15,000 routes whose neighbours are on other groups.
- **Symptom.** With 18,000 routes on an idle cluster, 9 of 9 commands timed out.
- **Cause.** A new reader locates its whole span, in answers of 1,024 pieces that are `locateInterval` apart. The gateway closes the reader at the
  timeout, and the next one starts from the first key.
- **Status.** Open. A possible fix: ask for the next page at once, and locate first what a barrier waits for.
- **Test.** `TestBarrierOfTheLastOfManyRoutesPassesWithinATimeout`, marked as expected to fail.
