package io.lumen.resp;

import org.agrona.collections.Long2LongHashMap;

/**
 * Orders the unanswered commands of one connection that share a key, and no others.
 *
 * <p>Commands that arrive together form a <em>group</em>. Each command gets a <em>level</em>: 0
 * without a conflict, else one above the unanswered command that it must follow. A run starts once
 * all runs of a lower level, in its own and in earlier groups, are done. Two reads never conflict;
 * nor do two writes of one run, because a request keeps the order of its records.
 *
 * <p>A <em>tag</em> packs a run's group (high 32 bits), level, and direction (lowest bit). Keys are
 * known by a 64-bit hash; a collision only delays a command.
 */
final class KeyOrder {
  private static final long NO_TAG = -1;
  private static final int MAX_IDLE_CAPACITY = 64;

  /** The tag of each key's last unanswered command. */
  private final Long2LongHashMap tagsByKeyHash = new Long2LongHashMap(NO_TAG);

  static long createTag(int group, int level, boolean isWrite) {
    return (long) group << Integer.SIZE | (long) level << 1 | (isWrite ? 1 : 0);
  }

  static int getLevel(long tag) {
    return (int) tag >>> 1;
  }

  static boolean isWrite(long tag) {
    return (tag & 1) != 0;
  }

  /** Returns the lowest level at which a command of {@code group} may access the key. */
  int findLevel(long keyHash, int group, boolean isWrite) {
    long last = tagsByKeyHash.get(keyHash);
    if (last == NO_TAG) {
      return 0;
    }
    boolean isSameGroup = (int) (last >>> Integer.SIZE) == group;
    boolean mayShareLevel = isWrite(last) == isWrite && (!isWrite || isSameGroup);
    return getLevel(last) + (mayShareLevel ? 0 : 1);
  }

  void recordAccess(long keyHash, long tag) {
    tagsByKeyHash.put(keyHash, tag);
  }

  /** Forgets the keys that the run accessed last. All its commands have been answered. */
  void forgetRun(Run run) {
    for (int index = 0; index < run.keyHashes.size(); index++) {
      long keyHash = run.keyHashes.getLong(index);
      long last = tagsByKeyHash.remove(keyHash);
      if (last != run.tag && last != NO_TAG) {
        tagsByKeyHash.put(keyHash, last);
      }
    }
  }

  long getMemoryByteCount() {
    return 2L * Long.BYTES * tagsByKeyHash.capacity();
  }

  /** Returns whether the table has grown enough to be worth freeing when the client is idle. */
  boolean isLarge() {
    return tagsByKeyHash.capacity() > MAX_IDLE_CAPACITY;
  }
}
