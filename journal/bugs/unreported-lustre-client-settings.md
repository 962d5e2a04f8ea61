# `check` was silent about cached writes and hidden labels

**Found by** a model that listed the documented limits. The labels are still lost.

**Change.** `check` warns if an agent's client has `sync_on_close=0`, and if it runs neither SELinux nor Smack. The first parameter exists from Lustre 2.18 on. It matters on the
clients that write, which have no agent, so the warning assumes that the site sets it for all. The second warning also appears where no file has a label, because
[such a client cannot tell](lustre-security-labels.md).

**Later.** A point now [lists the files whose cached writes it can lack](cached-writes.md).

**Tests.** `test_check_warns_of_cached_writes` and `test_check_warns_of_a_client_that_cannot_see_labels`, on a captured node. Neither has run on Lustre.
