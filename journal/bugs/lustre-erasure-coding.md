# A restore dropped erasure coding

**Found by** a model tester that read the adapter against Lustre's source.

**Cause.** The stored layout had the parity pattern, but not the parity flag, the numbers of data and parity stripes, or the
link between the two components.

**Fix.** It has all of them. In a file, each component of a pair names the other's mirror; a new layout needs one ID that
both share, so that form is stored.

**Test.** `test_erasure_coding_is_encoded_as_an_unbound_pair`. In the guest, a file with two 1+1 pairs and a directory's
default layout were decoded, set on new inodes and read back equal. Two OSTs allow no wider code.
