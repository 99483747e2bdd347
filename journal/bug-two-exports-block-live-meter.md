# Two exports replace the reading of a meter that is live in a new cluster

**Open.** **Found by** an independent tester of the storage and backup fixes (a model). The new meter had saved sequence 6 in a new cluster.
Exports from after and before its reset then left the old meter's 9000. 0.2.0 does the same.

**Cause.** The newer row is written in generation 0, because the stored reading is later, so the cluster never learns of the reset.

**Options, none tried yet.** Moving the stored reading into the row's generation, as a cancelled reset does, fixes this order of the files only.
Refusing every row that is older than a stored lower sequence would lose higher sequences to readings that a Kafka rewind has stored.

**Test.** `backup/two-exports-block-live-meter`, expected to fail.
