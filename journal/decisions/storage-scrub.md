# Scrubbing the log, and late moves

Status: current.

## Damage that nothing found (A5)

Release 0.1.0 read its log only at start. On a lightly loaded node a flipped bit stayed for months,
`verify` compared memory only, and the next crash turned it into a lost disk. With one other disk lost,
`DataDirectoryIT` shows the result on 5585528: 0 of 3 nodes vote. The options were compared by
argument; only the last was built.

| Option | Verdict |
|---|---|
| Stop the node, or take a new disk ID | Creates the lost disk that scrubbing should prevent, while memory holds a good copy. |
| Overwrite the damaged commit | Its superseded records are gone from memory, and a second writer would break "one commit in flight". |
| Log the live records again, and list the range as known damage | Needs an identity write, which a full disk refuses, and the list grows. |
| **Clean the log past the damage** | No new write path: retirement already travels with the copies. Costs up to one copy of the live data. |

On a full disk the cleaner goes one segment at a time through its reserve, so the repair needs no space
(`LogScrubberTest.repairsOnAFullDisk`). After damage the scrubber does not search for the next header:
it resumes at the cleaner's next checkpoint, which is a commit boundary and also the retirement target.
`LogReader` was not reused, because its window grows to the largest commit, 32 MiB or more.

`verify` scrubs by default. With an option, the plain command would still have said "equal".

Not covered: damage between the last pass and a crash, and a segment that is deleted while the node
still appends to it, which each pass reports again.

## A move declared too late (B8)

Refusing to start a cleanly stopped copy would have been simplest, but one copied node has to replace
itself unattended. So the identity keeps the original's disk ID and last commit number. A node outside
the ring commits nothing, and while the commit number is unchanged the directory equals a fresh copy,
for which `--moved` was already safe. A witness still detects an old copy.

Without a birth time the JDK reports the mtime as the creation time. The inode alone would not do,
because a directory that is deleted and restored may get the same one. The fingerprint now uses
the inode generation there.
