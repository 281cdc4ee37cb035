# A former member voted at a new address

- **Found by** a model that tested replacements.
- **Symptom.** As in [rolled-back-former-member](rolled-back-former-member.md), two old copies elected a leader and served an overwritten value, but
  beside a healthy catalog. The copy of the replaced node had started at a new address.
- **Cause.** The catalog refused the name, which was in use at the old address, before it looked at the replica ID. A refusal counts as no answer.
- **Fix.** A node with a retired replica is told to erase it before it is refused.
- **Remainder, since [closed by the other voter](../../design/old-copies.md).** That does not apply if the name has become a member again. Its retired replica is then the only evidence that the member
  has moved, so the node must keep it until the address is accepted.
- **Test.** `TestCopyOfAReplacedNodeIsErasedAtAnotherAddress`.
- **Cost.** None.
