# Documented limits that were examined and left

None of these has a new attempt in code.

| Limit | Proposed fix | Why not |
|---|---|---|
| Zeros from an earlier release | Start the comparison with the source at the upgrade | It reads all data unasked. A repository that was upgraded before does not show which release wrote it, or whether it has been compared. |
| A foreign directory is restored as an ordinary one | Store and replay `trusted.lmv` | Lustre refuses to list such a directory, and restore and mirror list those that they have created. Without Lustre to test on, that risks a failed restore for the sake of an empty directory. |
| The simulator reuses the FID and objects of a lost file | Destroy old objects at creation | It adds a storage call to each creation, which Lustre does not make and every benchmark would include. |
| `EXDEV` for a long path in a writable mount | Raise `redirect_max` | It is [a setting of the whole host](overlay-limits.md). |
| A revocation keeps the master key | Numbered key slots | [The attempt](master-key-rotation.md) could lose the repository. |
