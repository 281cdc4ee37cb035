# A declaration counted one survivor twice

- **Found by** a model that tested changes of addresses on real processes.
- **Symptom.** One survivor restarted at the other's address, and the other registered a new one just after `node declare-lost` had started. The command
  failed after 10 s, and the group stayed down until a second run.
- **Cause.** Both addresses reached the same node, and `callReplica` compared only its group. No address was unanswered, so the command did not read them again.
- **Fix.** `callReplica` also compares the node's name, if the caller knows it. The catalog's endpoints have no names, so any catalog replica may answer there.
- **Test.** `TestDeclarationFollowsASurvivorWhoseAddressTheOtherHas`.
- **Cost.** A survivor at another's address gets the declaration only once the catalog has recorded its own.
