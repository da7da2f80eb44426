# A backup with a flipped bit restored wrong rows

**Found by** the operator audit: 18 of 20 flips imported with exit code 0.

**Cause.** Only the remembered deletes had a checksum.

**Fix.** The file has an XXH3 of all its bytes, directly after Parquet's magic number. Import verifies it before it parses the footer or writes a row.

Page checksums were rejected, because they do not cover the footer with the mapping, and report damage only after earlier rows are written. A checksum in
the key-value metadata was rejected, because a program that rewrites the file may copy it. Damage to the marker alone turns verification off, but leaves the content right.
The format version stays 2, so the previous release reads new backups. Older backups cannot be verified.

**Test.** `damaged_export_gives_its_rows_or_an_error` flips every bit of an export, and truncates it at every length.

**Cost.** Import reads the file twice.
