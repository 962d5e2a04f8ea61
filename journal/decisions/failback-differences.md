# Failback by differences

## Problem

The [first failback](failback.md) needed an empty simulator, started again after a crash, and left Lustre to
rsync. After a failover that changed 7 bytes, it sent the whole file system in both directions: 41 days at 4 PB.

## Options

All but the chosen one were rejected by reasoning, not built.

| Option | Outcome |
|---|---|
| Publish the backup site's changes as a point, and run `mirror` on the primary | The mirror needs an index of every entry, which takes a walk. The new rows would need FIDs that the primary has not allocated. |
| rsync with a list of changed paths | A renamed directory is sent again, and rsync cannot tell an unreplicated file from an old one. Size and time miss a write that keeps both. |
| Replay the overlay's operations | An overlay stores a state, not operations, and a mirror stores neither. |
| Descend both trees along the changed names; each node claims an inode of the source, and hashes confirm the claim | Chosen. An empty source, the former primary, a repeated pass and an interrupted one are the same case. |

The former primary's changes come from its lists of changed inodes and objects, not from its records. A
disaster restarts the metadata servers, after which a window does not trust the records either, and writes
have none.

The planner reads the source through `Snapshot`, and writes through seven operations. Only their execution
differs: system calls on a mount, or tasks of the simulator's client. The first also runs on `sim mount`, which
is how the tests cover it. The second remains because that mount executes one request at a time.

## What may be overwritten

Later passes see their predecessors' writes as changes of the source. An index at the backup site tells them
apart, and each row is committed before its write. Three details came from reasoning about crashes:

- A new file's FID is unknown until the reply, so the row has its parent and name first.
- A file in the middle of an update has no known size or time, so mode 000 marks it.
- The times are set before the mode. In the other order, a crash left a finished file that looked foreign.

A pre-copy ends with a second snapshot, to record the data versions of what it wrote.

## A short last pass

The first version sent only new data, but every pass read the attributes of all changes since the failover,
and on a new file system those of every file, with the jobs stopped. A pass now skips a subtree whose digest at
the backup site is unchanged, and below which the source reports no change since the previous pass *began*.
Counting from its end would save one pass, but would miss a client that deleted a file during it.

## What the campaign found

One of its first 12 trials failed. A client had written to a file between two passes, the backup site had
deleted its directory, and the pass was killed after it had staged that directory. The file was kept, but under
the staging directory's name. The index now has the path of each staged entry.

Six of the next 40 trials (769 kills) failed, all through two errors of the checker. They passed once it was corrected:

- It took hard links from the overlay's inode numbers, but the overlay reported two numbers for one upper inode.
  It now reads the upper layer.
- It removed the suffix of a name collision from a file's name, but not from a directory's.

It detects each of three planted bugs: treating every file as replaceable, ignoring the data version of an earlier
pass's file, and omitting entries from the subtree digest.

## Cost that remains

- A mirror has no change log, so each pass calls `lstat` on every entry, from one host. Following the backup
  site's own change logs would remove that.
- Data that jobs wrote at the backup site crosses the link twice if it goes to the former primary.
- A pass took 0.2 to 1.1 s longer beside 1 million idle files than beside 100,000, with equal link bytes. One profile
  charged nearly all of that to the repository's first lookup, which merges the small runs of a tier (up to 32 MiB).
- A file that the former primary modified is moved aside and sent in full. A local copy and a patch would send
  less, but a rename cannot leave half a file behind.

## Files that only the source has

The campaign has no path rules and no HSM, so it missed these cases. Each was reproduced on the simulator.

| Case | Wrong result | Now |
|---|---|---|
| Jobs create an excluded directory that the source also has | Its files on the source were moved aside | The directory is claimed by its name |
| A job replaces a file that has an excluded hard link | The patch also changed the excluded path | The changed name gets a new inode |
| A restore omits a skipped file, and is passed to `--from` | The file counted as deleted | Omitted entries of the base are added to the listing |
| HSM releases a replicated file | Its new data version made it `modified` | The archived version is compared |
| The source lacks a skipped file | An empty file, without a warning | It is omitted, and a warning names it |
