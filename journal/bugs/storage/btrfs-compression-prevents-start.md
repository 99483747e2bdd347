# A compression attribute on btrfs prevented the start

Status: fixed.

With `chattr +c` or `+m` on the data directory or its parent, a node exited with "this user must own the directory", also as root.
It set `FS_NOCOW_FL` as the only flag. The kernel refuses that while the old or the new flags have a compression flag. The call also cleared
attributes such as `d`.

The node now reads the flags, clears the two of compression, and sets `FS_NOCOW_FL` in a second call. A clearer error was the other option, but
volumes with compression on their root are common, and the log cannot be compressed anyway: it needs overwrites in place.
`EnvironmentIT.btrfsCompressionIsDisabledAndOtherAttributesStay` covers both attributes.
