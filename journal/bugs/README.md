# Bugs

Each entry gives a bug, its cause and its fix.

- [An abandoned pre-copy kept its snapshot](abandoned-pre-copy.md)
- [An absent path below a listed directory was not named](absent-nested-path.md)
- [An accepted rollback let a failback revert a primary in use](acceptance-of-an-ended-failover.md)
- [`--accept-rollback` on an idle source never ended](acceptance-on-an-idle-source.md)
- [An accepted rollback was forgotten while its server was down](accepted-rollback-of-a-stopped-server.md)
- [The agent trusted another user's symlink](agent-symlink-owner.md)
- [A receiver with another bucket was not reported](another-bucket-was-not-reported.md)
- [Appends hid a gradual overwrite](appends-during-mass-change.md)
- [The state was ok while the packs were archived](archived-objects-were-ok.md)
- [`mount --all` served the attributes and symlinks of a directory that had become private](attributes-in-mount.md)
- [`status` did not name the audit](audit-in-status.md)
- [The automatic hold followed the start of an overwrite](automatic-hold-after-pause.md)
- [New files hid a mass overwrite](automatic-hold-beside-new-files.md)
- [A backfill job stalls on a slow link that keeps failing](backfill-on-a-flapping-link.md)
- [Each idle worker had the whole bandwidth limit of its sender](bandwidth-limit-of-idle-workers.md)
- [A stalled log reader stopped replication](blocked-log.md)
- [A window renewed its budget before that had started](budget-renewed-during-the-metadata.md)
- [The cache hid a lost run](cache-hid-lost-run.md)
- [Rows in memory hid a lost run](cached-rows-hid-lost-run.md)
- [A complete point did not list the files whose cached writes it lacked](cached-writes.md)
- [A cancelled `--deleted-since` kept its points for good](cancelled-deleted-since.md)
- [Two commands depend on changes that pruning discards](changes-in-pruned-points.md)
- [Nothing could tell whether a mirror was modified](check-of-a-mirror.md)
- [`mirror --check` reported an unprivileged mirror as modified](check-of-an-unprivileged-mirror.md)
- [The checker accepted a hole over data of the same point](checker-ignored-a-hole-of-the-same-point.md)
- [A time that the destination cannot store was not reported](clamped-times.md)
- [The record of a rename was cleared while its subtree was pending](clear-beside-a-missing-subtree.md)
- [Records were cleared while their file was on a stopped server](clear-beside-unread-inodes.md)
- [A command's commit set the repository clock back](clock-after-command.md)
- [A restore onto Lustre silently skipped its commit](commit-below-a-read-only-root.md)
- [Receivers committed to a store that they had refused](commits-to-refused-store.md)
- [`verify --against-source` kept its position after a failback to a new source](comparison-across-epochs.md)
- [The comparison of a rolled-back shard walked the subtrees of others](comparison-walked-other-shards.md)
- [Two clusters that started together could choose the same port](concurrent-port-choice.md)
- [Two prunings removed each other's last version](concurrent-prunings.md)
- [Two hosts finished a restore at once](concurrent-root-attributes.md)
- [`FIDSYNC_CONFIG` interfered with `--repository`](configuration-variable-and-repository-option.md)
- [A lost manifest counted as confirmed](confirmation-of-a-lost-manifest.md)
- [A replaced certificate stayed usable](connections-after-certificate-change.md)
- [A copy of a rolled-back repository undid a key rotation](copy-after-key-rollback.md)
- [A copy discarded commits of its destination](copy-and-concurrent-commits.md)
- [Garbage collection deleted the objects of a running copy](copy-and-garbage-collection.md)
- [A copy undid a key rotation at its destination](copy-and-key-rotation.md)
- [`copy` deleted the last intact copy of a held point](copy-deleted-a-lost-held-point.md)
- [An intact copy inherited the record of a lost pack](copy-inherits-damage-record.md)
- [`copy` overwrote intact key slots](copy-overwrote-key-slots.md)
- [A failback that copied also accepted a later rollback of a server](copying-failback-accepted-a-rollback.md)
- [A corrupt marker stopped the updates of a copy](corrupt-copy-marker.md)
- [Counters decreased when a worker restarted](counters-of-a-restarted-worker.md)
- [Damage that only a merge process had seen](damage-found-by-a-merge-process.md)
- [A copy that found new damage skipped a key rotation](damaged-copy-skipped-key-rotation.md)
- [A mirror deleted the output of jobs for a damaged point](damaged-point-replaced-job-output.md)
- [The dashboard showed file names to every user of its host](dashboard-open-to-local-users.md)
- [The report of a path omitted excluded files and damage](dataset-report-omitted-exclusions-and-damage.md)
- [A failed thread start ended a node's work for good](dead-loops.md)
- [A deep tree that left `paths.exclude` delayed every point](deep-tree-delayed-points.md)
- [A deep tree crashed `--skip-existing`](deep-tree-merge.md)
- [`--deleted-since` missed files that were moved before their deletion](deleted-after-a-move.md)
- [`--deleted-since` silently omitted the files of a renamed directory](deleted-beside-a-rename.md)
- [`--deleted-since` restored the temporary files of atomic saves](deleted-since-atomic-saves.md)
- [`--deleted-since` omitted a file that was deleted during a full comparison](deleted-since-below-pending-directory.md)
- [`--deleted-since` used no data from before its time](deleted-since-data-before-the-time.md)
- [`--deleted-since` restored an empty file although a point had its data](deleted-since-excluded-data.md)
- [A `--deleted-since` that another host finished left its hold](deleted-since-leaked-hold.md)
- [`--deleted-since` named a point that never had the file](deleted-since-named-pruned-file.md)
- [`--deleted-since` restored a version from before an exclusion without saying so](deleted-since-outdated-files.md)
- [`--deleted-since` refused its own directory](deleted-since-own-directory.md)
- [`--deleted-since` did not name the version before a pending atomic save](deleted-since-pending-atomic-save.md)
- [A resumed `--deleted-since` silently restored older versions](deleted-since-pruned-during-interruption.md)
- [`--deleted-since` restored the old name of a renamed file](deleted-since-renamed-after-atomic-save.md)
- [`--deleted-since` mixed the files of rotated directories](deleted-since-rotated-directory.md)
- [`--deleted-since` restored its own staging files](deleted-since-staging-files.md)
- [`restore` exited with 0 after its staging directory was deleted](deleted-staging-directory.md)
- [`restore` succeeded although its files were deleted meanwhile](deletion-during-a-restore.md)
- [`deregister` silently left the snapshots of a stopped server](deregister-beside-a-stopped-server.md)
- [Receivers, and senders with a Lustre source, kept a limit of 1024 descriptors](descriptor-limit-of-nodes.md)
- [Any reader of a destination could block its recovery](destination-lock.md)
- [`diff` and `history` omitted data that a resync had repaired](diff-of-repaired-data.md)
- [`diff --path` printed nothing for a replaced directory](diff-of-replaced-directory.md)
- [`diff` omitted the directory that `--path` names](diff-of-the-selected-directory.md)
- [Senders with different settings raised no alert](differing-sender-settings.md)
- [The DuckDB recipe returned zeros for excluded files](documented-reader-excluded-files.md)
- [Earlier losses hid the overwrite of added files](earlier-losses-hid-a-mass-change.md)
- [An early scan made the watchdog cancel a long window](early-scan-counted-as-a-repetition.md)
- [A deleted directory without a row kept its entries](entries-of-a-directory-without-a-row.md)
- [The entry count stayed wrong after a lost run](entry-count-after-a-lost-run.md)
- [The error of an abandoned job stayed in the status](error-of-an-abandoned-job.md)
- [Two errors for bad input broke the rules of all commands](errors-for-patterns-and-fids.md)
- [The estimate of an initial sync included excluded data](estimate-ignores-exclusions.md)
- [An evicted client's write just before a storage server stopped](evicted-writer-before-outage.md)
- [Exchanged servers of the simulator gave a complete point with wrong data](exchanged-simulator-servers.md)
- [The exclusion of a directory got no hold](excluded-directory-got-no-hold.md)
- [Excluded files are read after the loss of a run with names](excluded-files-read-after-a-lost-run.md)
- [`restore` called an intact symlink empty](excluded-symlink.md)
- [A path that left `paths.exclude` during initial sync](exclusion-removed-during-walk.md)
- [An added shard ended a recent exclusion](exclusions-and-added-shards.md)
- [A failback advised removing the last intact copy of a file](failback-advised-removing-an-intact-file.md)
- [A failback without a list of the source's changes reverted them unlisted](failback-after-an-unfinished-walk.md)
- [A failback deleted files that a partial point could not restore](failback-below-a-pending-directory.md)
- [A failback reverted changes between its passes without listing them](failback-changes-between-passes.md)
- [The failback checker misjudged a directory with two links](failback-checker-directory-links.md)
- [The failback checker looked for a renamed directory too late](failback-checker-renamed-directory.md)
- [A deep tree crashed a failback](failback-deep-trees.md)
- [A time after 2262 crashed a failback](failback-distant-times.md)
- [A failback to the primary of a later epoch was refused](failback-during-the-first-sync.md)
- [A failback overwrote a lost file that had the tree's size and time](failback-equal-size-and-time.md)
- [Output after a failed last pass was never copied](failback-failed-after-its-commit.md)
- [One recorded loss stopped every failback from a writable mount](failback-from-a-damaged-overlay.md)
- [A failback from a stale mirror of a damaged point deleted newer files](failback-from-a-mirror-of-a-damaged-point.md)
- [A mirror whose point was pruned made a failback delete newer files](failback-from-a-pruned-base.md)
- [A failback from a promoted older copy was refused for good](failback-from-older-copy.md)
- [A failback kept damaged files without listing them](failback-kept-damaged-files-unlisted.md)
- [A failback passed over a later partial point in silence](failback-later-partial-point.md)
- [A failback left an unreplicated directory below an excluded name](failback-left-a-directory-in-an-excluded-path.md)
- [After a pre-copy, a failback still deleted a file that the backup had lost](failback-lost-file-after-a-pre-copy.md)
- [Failback missed writes through a mapping](failback-mapped-writes.md)
- [An excluded directory followed a job's rename](failback-merged-directories.md)
- [A failback called a consistent source inconsistent after a partial promotion](failback-miscounted-links-of-a-pending-file.md)
- [A failback listed a modified file as `damaged`](failback-modified-and-damaged.md)
- [A failback accepted an outdated mirror or an emptied writable mount](failback-of-a-smaller-tree.md)
- [A failback deleted the only intact copy of a file that the backup had lost](failback-of-damaged-files.md)
- [A pre-copy of an older point, and a last pass of the newest, delete an excluded file](failback-of-two-points-loses-an-excluded-file.md)
- [A failback moved aside a new pending file, and linked it back](failback-pending-file-without-inode.md)
- [A failback gave the primary's directories placeholder attributes](failback-placeholder-directories.md)
- [Failback took a new directory for a renamed one](failback-reused-inode-numbers.md)
- [A failback reverted the changes after a mirror's pruned point without listing them](failback-reverted-changes-after-a-pruned-point.md)
- [A failback brought back names that a lost run had removed](failback-revived-old-names.md)
- [Failback reverted the attributes of the root without listing them](failback-root-attributes.md)
- [The runbook's rsync kept files with lost stripes](failback-rsync-checksums.md)
- [Any recorded damage kept a failback from listing reverted changes](failback-unlisted-changes-after-damage.md)
- [One unreadable file stopped a failback](failback-unreadable-files.md)
- [A lost `chunks` run aborted a failback](failback-with-a-lost-chunks-run.md)
- [A failback deleted the files whose names the backup had lost](failback-with-a-lost-entries-run.md)
- [`failback --no-copy` needed a complete point](failback-without-a-complete-point.md)
- [A failback missed a write to a hard link at its start](failback-write-to-link-before-scan.md)
- [A window that kept failing kept its snapshot](failing-plan-kept-its-snapshot.md)
- [The first exclusion could match a former path](first-pattern-on-an-inconsistent-source.md)
- [A folded write was ignored after a shard restart](flags-after-shard-restart.md)
- [Keys from the primary site were trusted](forged-pack-keys.md)
- [The primary site could remove a compaction's run](forged-run-of-a-compaction.md)
- [A new coordinator ignores what its predecessor has frozen](frozen-time-after-restart.md)
- [A gateway's 404 counted as a lost object](gateway-404.md)
- [`mount --all` lost the groups of a caller in another PID namespace](groups-across-pid-namespaces.md)
- [A refused `hold --at` locked one of its points](half-applied-hold.md)
- [An invalid range of a missing S3 object was retried for 100 s](head-of-a-missing-object.md)
- [A later error hid a shard's rollback](hidden-cut-errors.md)
- [An interrupted `--deleted-since` lost the points that it had not reached](hold-on-a-range-of-points.md)
- [The scrub downloaded an idle repository every few seconds](idle-scrub.md)
- [An ignored SIGCHLD hid the exit codes of child processes](ignored-sigchld.md)
- [A subtree that became included during a resync lacked data in complete points](inclusion-during-a-resync.md)
- [A deleted file stayed in the backup after the loss of its entry](inode-of-a-lost-entry.md)
- [The supervisor of a command could lose an interrupt](interrupt-during-restart.md)
- [Unusual patterns matched differently than in Git](irregular-patterns.md)
- [A job's `chmod` of a directory survived in a mirror](job-chmod-in-a-resumed-mirror.md)
- [One job took all automatic holds](job-exhausted-automatic-holds.md)
- [The lab's trial once exhausted the memory at 20,000 changes/s](lab-trial-out-of-memory.md)
- [Compaction discarded the `chmod` before a deletion](last-permissions-of-a-deleted-file.md)
- [A restore could not resume in its last step without `user.` attributes](last-step-without-attributes.md)
- [`mount --all` denied users files that they may use](later-permissions-denied-too-much.md)
- [`mount --all` ignored a later `chmod`](later-permissions-in-old-points.md)
- [Limits of the backup site that have no fix](limits-of-the-backup-site.md)
- [Limits that follow from the source and the link](limits-of-the-primary-site.md)
- [Documented limits that were examined and left](limits-without-a-fix.md)
- [A lock omitted the partial hold](lock-of-partial-hold.md)
- [A resumed plan read the log of a restored shard](log-of-a-restored-shard.md)
- [A lone receiver created a repository in its mount point](lone-receiver-without-mount.md)
- [Lost key slots left a backup that nobody could read](lost-key-slots.md)
- [A lost manifest undid a promotion or a hold](lost-manifest-undid-commands.md)
- [A lost manifest undid a publication](lost-manifest-undid-publication.md)
- [A lost rebuilt run looked like an empty directory](lost-rebuilt-entries.md)
- [Lost records made a written file on a stopped storage server look idle](lost-records-beside-a-stopped-server.md)
- [Reading an empty Data-on-MDT file dumped a kernel stack](lustre-data-on-mdt-version.md)
- [`syncfs` committed nothing on Lustre](lustre-durability.md)
- [A restore dropped erasure coding](lustre-erasure-coding.md)
- [`fidsync exclude` could not work on Lustre](lustre-exclude.md)
- [A failback lost the FID of a symlink, and of a long path](lustre-failback-fids.md)
- [Two changes that the stream filters could miss](lustre-filter-gaps.md)
- [A truncation that the digest missed, and an unbounded read of the request history](lustre-filter-review.md)
- [A foreign directory stopped all points](lustre-foreign-directory.md)
- [An OST that missed the first cut was streamed in full](lustre-full-stream.md)
- [Limits that only Lustre can remove](lustre-inherent-limits.md)
- [Points lacked the repairs of LFSCK](lustre-lfsck.md)
- [A listing that failed with a file's OST](lustre-listing-needs-an-ost.md)
- [A restored symlink got the project of its directory](lustre-project-of-a-symlink.md)
- [Points lacked SELinux labels](lustre-security-labels.md)
- [One request for tail hashes could read 6 GB](lustre-tail-requests.md)
- [One migrated file failed every window](lustre-unreadable-migration.md)
- [A snapshot without any OST hung the client's agent](lustre-without-any-ost.md)
- [Files that passed through an excluded path got no hold](mass-deletion-through-an-exclusion.md)
- [An overwrite before a server's outage got no hold](mass-overwrite-before-an-outage.md)
- [A worker failed its requests after the revocation of its key file](master-key-of-a-worker.md)
- [A revocation does not change the master key](master-key-rotation.md)
- [A merge disclosed files below a mountpoint](merge-below-mountpoint.md)
- [`--skip-existing` disclosed private files](merge-into-accessible-directory.md)
- [`--skip-existing` succeeded over half-written files](merge-into-an-interrupted-restore.md)
- [`--skip-existing` and `--deleted-since` omitted the immutable and append flags](merge-locking-flags.md)
- [A merge refused a stricter ACL](merge-with-stricter-acl.md)
- [`restore --skip-existing` counted directories that it had not written](merged-directory-count.md)
- [A mirror applied a point from before its output was copied](mirror-after-a-manual-copy.md)
- [One store error ended a running mirror](mirror-exits-after-store-error.md)
- [A mirror took another file system for its own](mirror-identity.md)
- [A failback from a point resumed a mirror that it had not copied](mirror-index-without-a-copy.md)
- [A mirror equalled a point whose ACL it lacked](mirror-rejected-attributes.md)
- [A mirror was refused if its root was modified while the clock was behind](mirror-root-behind-the-clock.md)
- [Included files without data on an inconsistent source](mislinked-inodes.md)
- [A sender that missed `resume` stopped replication](missed-resume.md)
- [A directory with the mode 1700 was taken for an interrupted restore](mode-1700-refused-a-restore.md)
- [An unmounted `mount` stayed for minutes during an outage](mount-exit-during-outage.md)
- [`mount --all` served the content of a former repository](mount-of-replaced-repository.md)
- [In `mount --all`, a move into a private directory protected no older path](move-into-a-private-directory.md)
- [The rsync procedure could not end after a pre-copy](no-copy-after-a-pre-copy.md)
- [From 128 automatic holds on, no mass change got one](no-hold-at-the-limit.md)
- [An interrupted mirror accepted an older image](older-image-during-update.md)
- [A restore skipped the newest exact point of a name](older-link-hid-an-exact-point.md)
- [A mirror that release 0.2 had promoted was not recognized after renames](older-mirror-with-renamed-entries.md)
- [A stopped worker kept the other processes of its dead node alive](orphans-of-a-stopped-worker.md)
- [An outage outlasted the point before a mass overwrite](outage-outlasted-base-of-a-counter.md)
- [`status` showed the result of an outdated query](outdated-status-query.md)
- [A paused copy blocked all later ones](overlapping-copies.md)
- [Mounting an overlay during an outage deleted changes to hard links](overlay-index-deleted-at-mount.md)
- [Hard links and long renames in a writable mount](overlay-limits.md)
- [A changed hard link below a long path was stale after a remount](overlay-link-below-long-path.md)
- [A failed handle lookup separated two hard links, and lost a write](overlay-unresolved-handle.md)
- [One inode above the frame limit stopped all points](oversized-inode.md)
- [Encryption that spared a header got no hold](overwrite-after-header.md)
- [A few keys were overwritten without a bound](overwritten-keys.md)
- [The parent index lacked a name after the loss of an `entries` run](parent-index-after-a-lost-removal.md)
- [A partial promotion was refused after a failback to an idle source](partial-promotion-after-an-idle-failback.md)
- [A partial promotion omitted a confirmed file after a chmod](partial-promotion-after-chmod.md)
- [A partial promotion said that a replicated file was not in the backup](partial-promotion-called-a-pending-file-foreign.md)
- [A partial promotion could add no version to an immutable directory](partial-promotion-into-immutable-directories.md)
- [A partial promotion omitted a confirmed subdirectory](partial-promotion-of-pending-directories.md)
- [A partial promotion removed unchanged files of a renamed directory](partial-promotion-of-renamed-files.md)
- [`--skip-existing` silently omitted what is below a symlink](path-below-symlink.md)
- [A paused host repeated a finished `--skip-existing`](paused-host-repeats-merge.md)
- [A paused merge took the end of another restore for its own](paused-merge-and-another-restore.md)
- [A paused failback could modify a source in use](paused-second-failback.md)
- [A job with pauses took all automatic holds](pausing-job-exhausted-automatic-holds.md)
- [Pending appends raise `mass_deletion`](pending-append-counts-as-overwrite.md)
- [`restore --skip-existing` did not name a pending directory that the destination had](pending-directory-in-merge.md)
- [`mount --all` ignored a `chmod` whose run was lost](permissions-in-a-lost-run.md)
- [A pin could move without an overlap](pin-moved-without-overlap.md)
- [A copy that ended let a collector damage an overlapping one](pin-of-an-overlapping-copy.md)
- [An outage expired the pins of running readers](pins-during-outage.md)
- [An old point looked new after a rollback](point-age-after-a-rollback.md)
- [Wrong wall clocks](point-age-with-clock-set-back.md)
- [Root's restore followed a user's symlink](private-staging.md)
- [A storage server with a slow disk stopped all points](probe-of-a-slow-disk.md)
- [A second promotion deleted the excluded files of jobs without naming them](promotion-deleted-unnamed-files.md)
- [`promote --mirror` refused a mirror only after it had fenced the primary](promotion-of-another-users-mirror.md)
- [A paused `promote` fenced the primary again after a failback](promotion-paused-past-a-failback.md)
- [`promote --mirror` exited with 0 although it had omitted damaged files](promotion-with-lost-files.md)
- [A partial promotion during an audit omitted confirmed files](promotion-with-pending-root.md)
- [A full repository waited for the next rotation](rate-limit-on-a-full-disk.md)
- [File times decided which files of a stopped server were recent](recent-files-by-wall-clock.md)
- [Records were cleared while the data of a returned server was pending](records-of-a-returned-server.md)
- [A reduce task's memory grew with the backlog](reduce-task-memory.md)
- [A failback that was refused for its locked index ended the running pass](refused-failback-ended-a-pass.md)
- [A released automatic hold returned](released-hold-returned.md)
- [A reload ended `point_stale` during a storage outage](reload-ended-the-alert-of-an-outage.md)
- [A reload left a shorter retention in force](reload-left-a-shorter-retention.md)
- [A mirror kept a removed `security.` attribute](removed-security-attribute.md)
- [A mirror was refused once the staging directory of an interrupted update was removed](removed-staging-of-a-mirror.md)
- [A subtree that left an unreadable directory was empty in complete points](rename-out-of-an-unreadable-directory.md)
- [A rename out of an excluded path, while the base's entries were outdated](rename-with-outdated-entries.md)
- [A complete point kept a renamed name whose inode a shard had lost](renamed-name-of-a-lost-inode.md)
- [A renamed name stayed in points after its reused inode was deleted](renamed-name-of-a-reused-inode.md)
- [No command repaired wrong data with a right version](repair-of-wrong-data.md)
- [A repeated mass change lost the hold that the release gave it](repeated-change-lost-its-hold.md)
- [A repeated last pass took an unchanged writable mount for changed](repeated-failback-from-a-mount.md)
- [A repeated last pass did not record the completion on the source](repeated-failback-left-its-markers.md)
- [A repeated last pass missed writes through a mapping on tmpfs](repeated-failback-on-tmpfs.md)
- [A window built on a publication that another had replaced](replaced-publication.md)
- [A restriction did not protect a version that `rename` had replaced](replaced-version-in-mount.md)
- [A replay resolved a renamed directory, and ignored misspelled fields](replay-stale-directory.md)
- [A call waited for a hung node although a healthy one had refused it](request-error-beside-a-hung-node.md)
- [`prune` failed on a full repository of metadata](reserve-for-metadata.md)
- [`restore` did not report damage to the scrub](restore-reports-damage.md)
- [`restore` of the newest point continued a cancelled restore of an older one](restore-resumed-a-selected-point.md)
- [One host without its repository made a restore omit intact files](restore-with-unmounted-repository.md)
- [A resumed `--deleted-since` writes its staged files again](resumed-deleted-since-repeats-work.md)
- [A resumed `--deleted-since` restored nothing](resumed-deleted-since.md)
- [A resumed merge silently omitted deleted directories](resumed-merge-deleted-entries.md)
- [A resumed `--skip-existing` mixed two points](resumed-merge-point.md)
- [A resumed `--skip-existing` left a new destination private](resumed-merge-root.md)
- [A mirror with the output of jobs claimed to equal its old point](resumed-mirror-equalled-its-base.md)
- [A resumed restore counted deleted files as restored](resumed-restore-deleted-files.md)
- [A directory that was flagged in every window kept a resync from ending](resync-beside-a-flagged-directory.md)
- [A resync of a priority path kept all points partial](resync-delayed-missing-subtrees.md)
- [A resync compared a snapshot that preceded its request](resync-on-an-earlier-cut.md)
- [Retention pruned a replaced version after the rename of an ancestor](retention-after-a-renamed-ancestor.md)
- [Retention pruned the last point before an idle period](retention-after-idle-period.md)
- [Retention pruned the last exact version of a replaced path](retention-of-replaced-pending-path.md)
- [Retention pruned confirmed versions whose successor was pending](retention-pruned-replaced-versions.md)
- [Retention pruned the only copy of a file on a failed server](retention-pruned-version-of-unread-file.md)
- [Retention pruned the last point with exact paths](retention-with-an-unchecked-server.md)
- [Retiring a rolled-back server resumed publication](retirement-after-rollback.md)
- [A mirror took a reused point ID for its own point](reused-point-ids-in-mirrors.md)
- [A rollback into a failback's copy went unnoticed](rollback-after-a-failback.md)
- [`deregister` hid a rollback of the repository](rollback-after-deregistration.md)
- [A rollback into a failover looked like a promotion](rollback-into-a-failover.md)
- [Senders accepted a repository that lacked a backfill](rollback-of-a-backfill.md)
- [Two writers deleted both generations of a state](rotation-deleted-both-generations.md)
- [A rotation that never reached the highest keys](rotation-in-key-order.md)
- [Rows that a merge separates from their reset](rows-separated-from-their-reset.md)
- [The rsync failback replaced excluded files with empty ones](rsync-failback-excluded-files.md)
- [The runbook's rsync left out a file whose name an excluded directory had](rsync-failback-onto-an-excluded-directory.md)
- [The rsync failback kept hard links that jobs had separated](rsync-failback-separated-links.md)
- [The last failback pass succeeded beside a job that wrote through a mapping](running-mmap-writer.md)
- [`prune --save-retention` removed points without a question](save-retention-did-not-ask.md)
- [An upgrade discarded the scrub's position](scrub-position-after-an-upgrade.md)
- [A second overwrite got no hold under a short retention](second-change-with-a-pruned-base.md)
- [After a second failback, a mirror deleted the output of the first failover](second-failback-without-the-mirror.md)
- [A resumed mirror applied a point from before a manual copy](second-manual-copy.md)
- [A second mass change got no hold](second-mass-change.md)
- [A second partial promotion deleted the output of jobs](second-promotion-keeps-job-output.md)
- [One sender that could not reach a storage server prevented complete points](sender-without-a-storage-server.md)
- [The comparison after a rollback skipped a retired storage server](share-of-a-retired-server.md)
- [An untouched mirror was refused as modified by jobs](signature-after-a-renamed-link.md)
- [Appends through two hard links overwrote each other](sim-mount-appends.md)
- [A restored shard granted the FIDs of a running client](sim-repeated-grants.md)
- [The repair of key slots wrote foreign and revoked ones](slot-repair-wrote-wrong-slots.md)
- [One slow confirmation deferred all later ones](slow-confirmation.md)
- [An overwrite in small batches gets no hold](slow-mass-change.md)
- [One name in the source stopped a mirror](staging-name-in-the-source.md)
- [A receiver encrypted uploads with the master key of another repository](stale-master-key.md)
- [A second failover mounted the overlay of the first](stale-overlay.md)
- [An interrupted promotion stopped the mirror for ever](stale-release-request.md)
- [A second promotion released the tree of the first](stale-released-mirror.md)
- [A tail hash that outlived its data](stale-tail-hash.md)
- [A paused restore lost its path list](standard-input-after-restart.md)
- [A static SQLite left the index of a restore unprotected](static-sqlite.md)
- [A second promotion let a mirror with the output of jobs equal its old point again](status-after-a-second-promotion.md)
- [A store outage was reported as unreachable receivers](status-during-a-store-outage.md)
- [`mirror --status` reports a point for a modified tree](status-of-a-modified-mirror.md)
- [`status` did not report a stopped worker](stopped-worker-in-status.md)
- [`--stopped-writer` removed the marker of a writer that was provably running](stopped-writer-of-a-running-batch.md)
- [A correct delete that was reported as unmatched](superseded-entry-of-a-tombstone.md)
- [A resumed virtual machine rejoined a shared restore with its old tasks](suspended-host.md)
- [`sync --path` confirmed a path below a symlink](sync-path-symlink.md)
- [A truncated sparse file delayed complete points for minutes](tasks-of-a-large-hole.md)
- [A failed release left three snapshots](third-snapshot-after-a-failed-release.md)
- [Each saved task result had a thread](threads-for-saved-results.md)
- [`check --time-cut` collided with the coordinator's barrier](trial-cut-collides.md)
- [Three messages hid their cause](unclear-messages.md)
- [A directory with damaged entries stopped all points](unlistable-directory.md)
- [A brief unmount was recorded as a loss](unmount-recorded-as-loss.md)
- [One unmounted receiver stopped all replication](unmounted-receiver.md)
- [The campaign does not see a manifest copy that `verify` creates](unprobed-command-completes-a-commit.md)
- [A directory that a walk had yet to list was not read again after an error](unread-directory-in-a-walk.md)
- [An unreadable inode under `paths.exclude` stays pending](unreadable-excluded-inode.md)
- [A media error on one manifest copy blocked every commit](unreadable-manifest-copy.md)
- [A rename out of an excluded path, beside a shard restart during initial sync](unrecorded-rename-during-walk.md)
- [Further automatic holds were in no alert](unreported-automatic-holds.md)
- [`check` was silent about cached writes and hidden labels](unreported-lustre-client-settings.md)
- [The first overwrites could precede the held point](unsampled-first-overwrites.md)
- [A host list with two ranges was not sorted](unsorted-host-lists.md)
- [A receiver without its mount stopped replication if it started first](unused-repository-in-mount-point.md)
- [An unverified copy was dropped, or restored with exit code 0](unverified-copy.md)
- [`verify` passed after the newest manifests were deleted](verify-after-deleted-manifest.md)
- [`verify --repair` waited 10 minutes after a promotion](verify-after-promotion.md)
- [`verify` read nothing after a failed repair](verify-checkpoint-after-failed-repair.md)
- [`verify` resumed its checkpoint on a clone](verify-checkpoint-of-a-clone.md)
- [`verify` resumed the checkpoint of another disk](verify-checkpoint-of-another-disk.md)
- [`verify` resumed the checkpoint of another copy](verify-checkpoint-of-other-copy.md)
- [`verify --against-source` failed when it kept losing its snapshot](verify-lost-snapshots.md)
- [`verify` saved no progress while it read metadata](verify-metadata-progress.md)
- [`verify` reported a read error as a loss](verify-read-errors.md)
- [`verify --repair` did not record a damaged pack](verify-records-damaged-packs.md)
- [`verify --repair` lost its findings if the repair timed out](verify-repair-timeout.md)
- [`verify --against-source` accepted a skipped file that the source can read](verify-skipped-readable-file.md)
- [One unreadable copy aborted `verify`](verify-unreadable-copy.md)
- [One unreadable source file stopped the comparison](verify-unreadable-source-file.md)
- [A joining host of `verify` read the leader's configuration path](verify-used-the-leaders-configuration.md)
- [Retention pruned the last replicated version of a file that was pending for 64 windows](version-behind-omitted-history.md)
- [Walks on a directory cycle in a partial or damaged point (refuted)](walks-on-directory-cycles.md)
- [A webhook URL with a password never delivered](webhook-credentials.md)
- [Windows took minutes after the link slowed down under the lab workload](windows-on-a-slowed-link.md)
- [A write-back just before a storage server stopped](write-back-before-outage.md)
