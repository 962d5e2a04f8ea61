# One request for tail hashes could read 6 GB

**Found by** a model that read the agent.

**Cause.** An inode task sent all its tails, up to 50,000 of 128 KiB, in one request to one client. A failure repeated all
of it.

**Fix.** A request has at most 1,024 tails.

**Test.** `test_tails_are_hashed_in_bounded_requests`.
