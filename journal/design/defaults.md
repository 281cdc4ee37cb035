# Defaults that leak nothing, and nodes that stay out

A model's review of commit 20e7920 followed the manual as an operator would, and found these on real processes.

| Found | Options | Chosen |
| --- | --- | --- |
| The password that the manual gave Prometheus read every key through any gateway | A fifth role in the transport's order of roles; or a password that no role has | The password alone. Metrics are served only over HTTP, and a role below `read` would have needed a check at every place that accepts any role |
| An existing 0755 data directory, and a renewed key file, stayed readable | A umask; or changing the directory | Both. A umask misses the files of the previous release. The directory's entries are changed too, because a mounted volume's root belongs to another user. Keys are replaced by rename, which a reload needs anyway |
| Cuts at e-mail addresses stayed in decisions and old versions | Redact old entries; or delete them | Delete, after 30 days. A redacted version could not be checked for coverage. The leader names the last version to delete, because deltas of format 1 have no time and replicas would otherwise disagree |
| A removed node registered again and received data | Refuse its directory; or refuse its name | Its name, in the catalog. A reinstalled machine has a new directory. The old command stays for replay: in a version 1 log, a registration after a removal must still succeed |
| `--max 010` was 8 | Fix that flag; or all | All numeric flags, by one wrapper. It also refuses NaN |

The cluster version rises by itself, as in etcd, once every member has offered the next one in the current term. A member
that is down blocks the step, since it may return with its old build. An explicit command would allow a longer trial
of a new build, at the price of clusters that never finish an upgrade.

When every address had changed, storage nodes only needed a catalog with a leader. The catalog had none, since each
member dialled its peers' old addresses. A catalog node without a leader now asks its configured endpoints which
replica they run.

One wrong guess: a new catalog leader holds operators' calls for up to 700 ms, and a test's caller with attempts of
500 ms repeated a transfer endlessly. Answering at once ended that, but it also shortened the test's terms below the
scheduler's trigger. The real client's attempts last 1 s, so the product was left as it was, and the test names its target.
