# An export widened the mode of the file that it replaced

**Found by** the operator audit. A backup with mode 0600 became 0644, and a symbolic link was replaced while its target stayed old.

**Cause.** The temporary file was renamed onto the unresolved path, with the default mode.

**Fix.** The path's links are followed. The replacement is private while it is written, and then takes the old mode.

**Test.** `replaced_file_keeps_its_mode_and_its_link`. **Cost.** None.
