# Deleting a snapshot erased a repository below `snapshots/`

**Found by** the contracts tester. It is the bug of [nested-repository-is-deleted](nested-repository-is-deleted.md), with the outer repository at the bucket's root.
