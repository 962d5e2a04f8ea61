# The failback checker misjudged a directory with two links

**Found by** the fault campaign's procedure `failback`, with seeds 64002, 65010, 65021 and 71005.

**Symptom.** Seed 64002 missed a file among those moved aside, 65021 found one too many, and the others found another
`first_link` in a writable mount. The product was right in each.

**Cause.** A file in such a directory has two paths but one entry. The checker expected a move for each path (64002),
and took the version of a pending file for replicated because its other path still had it (65021). The kernel's overlay
numbers each path of a directory separately, which the checker took for a lost link.

**Fix.** A pending file loses its version under both paths. One move satisfies both paths, and none still fails. In the
overlay only the two planted directory links are expected to differ in number; the files in them must still share
theirs. No seed, workload or limit changed.

**Two later seeds.** In 105001, a restore kept one link to the directory and a failback to a new source the other. No document
promises the same one, so the checker now expects the same subtree at either link. In 105004, a client had renamed a directory
to an excluded name and created a file in it. The failback reverted the rename and moved the file aside, as documented, but from
its new, included path. The checker now accepts that. A second model found both exceptions too broad. The first now applies only to a
new source and a point with both links, and the second only to the path below that renamed, replicated directory.
