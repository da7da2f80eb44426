# A partitioned pandas data set got wrong ids

**Found by** the operator audit. Six rows in two partitions imported as three, under the ids of other rows, with exit code 0.

**Cause.** pandas stores consecutive ids only as a range in the metadata, and pyarrow copies the range of the whole frame to every
partition. Import ignored `stop` and numbered each file from `start`.

**Fix.** A range counts only if its length is the file's row count. Otherwise the ids are not in the files at all, so import refuses to use
that field as the id and says how to write it. If another field is the id, the member is omitted with a warning. Generated ids were
rejected: a second import would duplicate every product.

**Incomplete at first.** The requests audit concatenated two frames of equal length, so that each partition had the first range and its length. Files below one
directory argument that share a range are now treated the same way. The recovery audit then passed the partitions by a glob, so those of one data set count too. A `=` in a file's own name was first taken for a partition.

Other files that are named separately can be parts, or versions of one frame, and their metadata is the same. The cursors audit lost half of the rows with such parts.
Import now refuses two files that take their ids from one range. For versions that costs little: the later file replaces every row, so naming it alone has the same result.

A table that pyarrow has sorted without changing its length cannot be detected. pandas reads the same ids from it.

**Test.** `range_index_of_another_length_gives_no_ids`. **Cost.** None.
