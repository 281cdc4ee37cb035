# After a handover of the catalog, `user remove` returns before a gateway enforces it

- **Found by** a model tester of the operator's tools, on real processes, from a reviewer's lead.
- **Symptom.** A gateway has been cut off from one catalog follower, and then loses the others. That follower takes over during `user remove`.
  The command returns without a warning, and the removed user writes through the gateway for up to 0.9 s more.
- **Cause.** The former leader has confirmed the gateway's users for `ConfirmationDuration`. The new leader has no report of that gateway, so `describeUsers`
  lists no outdated server once the nodes have reported, which takes about a second. It does not wait for the confirmations of earlier terms.
- **Fix.** A leader lists itself as outdated for the first 2.5 s of its term, which exceeds that duration.
- **Cost.** A change of the users in those seconds returns that much later.
- **Test.** `TestRemovalAfterAHandoverOutlastsTheConfirmationOfAGateway`.
