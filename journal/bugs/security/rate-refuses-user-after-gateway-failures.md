# A user within its rate was refused after a gateway had failed

- **Found by** a model tester of [the fix for bursts](bursts-exceed-rate.md), which caused it. It was never released.
- **Symptom.** A user with `--rate 300` sent 210 writes a second through one of six gateways. Each 5 s that gateway was killed, and the load moved to the next.
  76 of 6,293 writes were refused, and none before that fix.
- **Cause.** The catalog restricted the shares for 10 s whenever the demands left no rate unused. A dead gateway's last report and its successor's count the same load twice, which sufficed.
  A restricted server then throttled, so its demand was unbounded, which renewed the restriction for as long as the load kept moving. Servers also kept a small share for 10 s after any user's last connection.
- **Fix.** The catalog adds up the operations that the servers have admitted, and restricts the shares only after those have exceeded the rate by a second's worth.
  It sends that user's share also to the servers without its connections, so servers no longer keep one by themselves.
- **Cost.** A user that has exceeded its rate can still be throttled below it for about 10 s.
- **Test.** `TestMovingLoadWithinTheRateIsNotThrottled`.
