# A load near its rate is refused when it moves to an idle gateway

**Open:** `moved-load-is-refused-within-rate`.

- **Found by** a model tester of [the fix for moving loads](rate-refuses-user-after-gateway-failures.md), and confirmed by a second one. It is the limit of [an earlier fix](rate-refuses-user-within-it.md).
- **Symptom.** A user with `--rate 300` had connections to six gateways, and sent a paced load through one of them. For about a second after the load had moved, writes failed with "the user has exceeded its rate". They applied nothing.
- **Cause.** An idle server gets an equal part of the rate, or the unused rate if that is more: here 50 a second, with a credit of 100. The load spends that in 0.4 s.
  The share rises only with the server's next reports, while the catalog still counts the previous server's last one.
- **Fix.** None was tried. A larger share for every idle server would let [bursts exceed the rate](bursts-exceed-rate.md).
- **Test.** `TestLoadNearTheRateIsNotRefusedWhenItMovesToAnIdleGateway` is an expected failure.

| Real processes on a busy machine, 30 s | Refused writes |
| --- | --- |
| 95% of the rate, and the loaded gateway is killed each 5 s | 105, 230 and 262 of about 8,550 |
| The same on release 0.3.0 | 1,366 of 8,546 |
| 95%, and the load moves each 2.1 s without a fault | 125 of 8,551 |
| 95%, and the load stays | 0 of 8,551 |
| 80%, with the kills | 0 of 7,189 |
