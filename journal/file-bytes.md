# Table file bytes per write

## Problem
Each 337-byte reference write caused about 1,700 bytes of table files, which are uploaded once and downloaded once. They cause most of the
queueing on the links of a cluster. The target is 800.
