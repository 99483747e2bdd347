package io.lumen.storage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest value of each of a few named keys. A changed value joins the next commit.
 *
 * <p>The values of a commit with the state of cut-offs are repeated in the following commit, if
 * there is one. Otherwise damage to that one commit would make the records of all cut-offs
 * unusable.
 */
final class MetadataTable {
  private static final long DIRTY = Long.MAX_VALUE;
  private static final String CUTOFF_KEY_PREFIX = "cutoff";

  private static final class Value {
    final byte[] bytes;

    /** The commit that last logged the value, or {@link #DIRTY}. */
    long commit;

    Value(byte[] bytes, long commit) {
      this.bytes = bytes;
      this.commit = commit;
    }
  }

  private final Map<String, Value> values = new TreeMap<>();

  /** The keys whose values the next commit repeats. */
  private Set<String> repeatedKeys = Set.of();

  private long valueBytes;
  private boolean isDirty;

  boolean isDirty() {
    return isDirty;
  }

  long getValueBytes() {
    return valueBytes;
  }

  byte @Nullable [] get(String key) {
    Value value = values.get(key);
    return value == null ? null : value.bytes.clone();
  }

  void put(String key, byte[] bytes) {
    replace(key, new Value(bytes.clone(), DIRTY));
    isDirty = true;
  }

  /** Makes the next commit carry the values that were last logged before {@code commit}. */
  void markDirtyBefore(long commit) {
    for (Value value : values.values()) {
      if (value.commit < commit) {
        value.commit = DIRTY;
        isDirty = true;
      }
    }
  }

  void appendDirtyValues(CommitBuffer buffer, long commit) {
    if (!isDirty && repeatedKeys.isEmpty()) {
      return;
    }
    Set<String> dirtyKeys = new HashSet<>();
    ByteSink sink = new ByteSink();
    values.forEach(
        (key, value) -> {
          if (value.commit == DIRTY) {
            dirtyKeys.add(key);
            value.commit = commit;
          }
          if (dirtyKeys.contains(key) || repeatedKeys.contains(key)) {
            sink.putString(key).putBytes(value.bytes);
          }
        });
    repeatedKeys =
        dirtyKeys.stream().anyMatch(key -> key.startsWith(CUTOFF_KEY_PREFIX))
            ? dirtyKeys
            : Set.of();
    buffer.append(sink.getBuffer(), 0, sink.getSize());
    isDirty = false;
  }

  /** Applies what {@link #appendDirtyValues} wrote. */
  void replay(ByteBuffer encoded, long commit) {
    ByteSource source = new ByteSource(encoded);
    while (source.hasRemaining()) {
      replace(source.getString(), new Value(source.getBytes(), commit));
    }
  }

  private void replace(String key, Value value) {
    Value previous = values.put(key, value);
    valueBytes += value.bytes.length - (previous == null ? 0 : previous.bytes.length);
  }
}
