# A node on a full XFS could not stop cleanly

Status: fixed.

**Found by** an independent storage tester (a model). SIGTERM ended with exit code 1 and no `clean-stop`, so `--moved` refused the
directory.

**Cause.** XFS needs free blocks to create even an empty file.

**Fix.** The file is written with [the reserve](full-xfs-rename-crash.md). A first reserve of 32 KiB was enough for a rename,
but the script still failed in 3 of 3 runs.

**Test.** `EnvironmentIT.fullXfsVolumeTakesTheFileOfACleanStop`. The script was seen to fail without the fix. The tester's script
and its control each exited 0 in 3 of 3 runs.

**Without a reserve.** If a rename had used it and another program had taken that space too, the stop failed as before. A tester of upgrades (a model)
saw that once on a volume that was already full under 0.2.0, which has no reserve. The node restarted with its disk ID.
The stop now falls back to a block in the last segment, which is allocated and holds no commit (`CleanStopMarker`). The block has the secret log ID, so no stale value imitates it,
and the commit number, so a later run of 0.2.0, which does not clear it, invalidates it with its second commit. Release 0.2.0 cannot move such a directory.
`EnvironmentIT.directoryMovesFromAFullXfsVolumeWithoutAReserve` fails without that, on a real XFS.
