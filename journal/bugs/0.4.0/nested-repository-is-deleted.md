# Deleting a snapshot erased another repository

**Found by** the snapshots tester, and as `nested_repository_deleted` by the contracts tester. With repositories at `shop` and `shop/snapshots`, deleting a snapshot of the first removed every object of the second.

**Cause.** The collection listed `snapshots/` recursively, and deleted each key that its index did not name.

**Fix.** `replica/storage/repository/layout.rs` matches each key against the exact layout. That alone is not enough: a cluster's store in `snapshots/2026/` has history objects of that layout. So a directory with any
other object is left alone. The check for a lost `index` uses the same list, so the outer repository can also be registered second. Below cluster version 5 a gateway refuses nested registrations, because an old node still collects.

Refusing overlaps alone was rejected: the inner prefix can belong to another cluster.

**Test.** `repository_deletes_only_its_own_objects`.

**Cost.** A foreign object inside a snapshot's own directory stops the collection of that directory.
