# `check` was silent about cached writes and hidden labels

**Found by** a model that listed the documented limits. Both losses are still open.

**Change.** `check` warns if an agent's client has `sync_on_close=0`, and if it runs neither SELinux nor Smack. The first parameter exists from Lustre 2.18 on. It matters on the
clients that write, which have no agent, so the warning assumes that the site sets it for all. The second warning also appears where no file has a label, because
[such a client cannot tell](lustre-security-labels.md).

**Open.** A point does not list the files whose cached writes it may lack. `close` does not flush, and the data followed about 5 s later in a test of Lustre. The list would be the
files that are open at the cut, or that have a CLOSE record within the write-back time before it. The adapter sees no records, and adding them to its open files would
change which files a window reads again, so the list belongs in the window. That was not built.

**Tests.** `test_check_warns_of_cached_writes` and `test_check_warns_of_a_client_that_cannot_see_labels`, on a captured node. Neither has run on Lustre.
