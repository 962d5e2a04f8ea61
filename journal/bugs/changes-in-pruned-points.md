# Two commands depend on changes that pruning discards

**Found by** a model tester of the operator's tools. Both are open.

**`restore --deleted-since TIME`** also restores what was deleted between the last retained point before `TIME` and `TIME`.
A tombstone has a point ID and no time, and the times of pruned points are gone. A directory's mtime bounds only its last change,
on another clock. So no fix is possible with what is stored; omitting the doubtful files would omit requested ones. The command now
names the time from which it restores.

**`mount --all`** lets another user read an old version of a file that was made private and then deleted, once no retained
point has that change. Release 0.2 never applied later permissions.

**Failed attempt.** Denying access to every inode whose last point was pruned also denied shared files that had never changed.
By default that is nearly everything deleted over an hour ago, which users restore through this mount. Keeping each deleted inode's last
version and links would need rows that belong to no retained point, which compaction and the format do not have.

**Tests.** The expected failures `test_deleted_since_omits_an_earlier_deletion` and `test_move_protects_a_deleted_file` in
`tests/known_issues`.
