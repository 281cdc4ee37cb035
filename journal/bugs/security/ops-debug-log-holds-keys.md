# A node's debug log held the bounds of routes, which are users' keys

- **Found by** a model that tested the operator's tools.
- **Symptom.** At `--log-level debug`, "handoff step failed" had errors with bounds such as `user/074806@example.com`.
- **Cause.** `Route.String` printed the span, and the errors of a handoff name their route. Seven other errors of the storage node printed an
  interval or a key.
- **Fix.** `Route.String` omits the span, and those errors name the route, the generation or the key's size.
- **Test.** `TestRefusalsOfASourceHoldNoKeys`.
- **Cost.** A route's bounds must be looked up by its ID, with `hollowbrook routes`.
