# A child of a split got the content of a deleted file

**Found by** the budget audit, in a plain split: `cannot open file: size is 114336 bytes, expected 2157692`.

**Cause.** Shards share a mapping by its inode number. Since [files are copied into memory](loss-16-altered-cache.md), the copy of a small file no longer keeps its inode, so the
file system reused the number while the copy was still in use.

**Fix.** A small file shares a mapping only if their bytes are equal. Keeping the inode would cost a second mapping per file, and never sharing one mapping per child.

**Test.** `file_with_the_inode_number_of_a_copied_one_has_its_own_content`. **Cost.** A child reads each shared file below 256 KiB once.
