package io.lumen.peer;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The conflict markers that this node has stored instead of the values of homes that it replaced.
 * The list is in the store's metadata. See journal/decisions/conflict-marker-copies.md.
 *
 * <p>Invariant: this node has been a home of each listed key ever since. So the value of the listed
 * disk is the one that the copy would have taken, and counts on no other home.
 */
public final class MissingVotes {
  private static final String METADATA_KEY = "missing-votes";

  /** A marker that does not fit stays until its key's next version. */
  private static final int MAX_BYTES = 16 << 10;

  /** The {@code marker} buffer has one record, at offset 0. */
  public record Entry(long diskId, ByteBuffer marker) {
    public boolean hasKeyOf(ByteBuffer record) {
      return Records.haveSameKey(marker, 0, record, 0);
    }
  }

  private MissingVotes() {}

  public static List<Entry> listEntries(NodeContext context) {
    List<Entry> entries = new ArrayList<>();
    byte[] value = context.store.getMetadata(METADATA_KEY);
    for (var source = new ByteSource(value == null ? new byte[0] : value);
        source.hasRemaining(); ) {
      entries.add(new Entry(source.getLong(), source.getRecord()));
    }
    return entries;
  }

  /** Replaces the entry of the same key, and removes the oldest ones beyond the size limit. */
  public static void addEntry(NodeContext context, Entry entry) {
    List<Entry> entries = listEntries(context);
    entries.removeIf(it -> it.hasKeyOf(entry.marker()));
    entries.addFirst(entry);
    storeEntries(context, entries);
  }

  public static void removeEntries(NodeContext context, Predicate<Entry> filter) {
    List<Entry> entries = listEntries(context);
    if (entries.removeIf(filter)) {
      storeEntries(context, entries);
    }
  }

  /** Removes the keys of which this node is no home in the ring that it has just adopted. */
  public static void onRingChanged(NodeContext context) {
    removeEntries(
        context,
        it ->
            context
                    .currentRing
                    .getReplicaSet(Records.computePartition(it.marker(), 0))
                    .findHome(context.getDiskId())
                < 0);
  }

  private static void storeEntries(NodeContext context, List<Entry> entries) {
    var sink = new ByteSink();
    for (int index = 0; index < entries.size() && sink.getSize() < MAX_BYTES; index++) {
      Entry entry = entries.get(index);
      Records.appendCopy(sink.putLong(entry.diskId()), entry.marker(), 0);
    }
    context.store.putMetadata(METADATA_KEY, sink.toArray());
    context.committer.requestCommit();
  }
}
