package io.lumen.resp;

/**
 * Finds the unanswered reads and writes of a key on one connection, for {@link CommandPipeline}.
 * Keys are known by a 32-bit hash, so it may also report the access of another key.
 *
 * <p>Commands are answered in order, so their accesses form a queue, in which each has a serial
 * number. A bucket holds the serial of its newest access, and each access links to the one before
 * it in its bucket. Nothing is ever deleted: a search ends at a serial that has left the queue. A
 * stale serial that wraps around into the queue leads only to accesses with other hashes.
 */
final class KeyOrder {
  /** Below every group. */
  static final long NO_GROUP = -1;

  private static final int NOT_FOUND = -1;
  private static final int INITIAL_CAPACITY = 4;
  private static final int MIN_SHRUNK_CAPACITY = 256;
  private static final int SHRINK_FACTOR = 16;

  /** Most buckets are then empty, which makes the search's one branch predictable. */
  private static final int BUCKETS_PER_ACCESS = 4;

  // Indexed by the serial modulo the capacity.
  private int[] keyHashes = new int[INITIAL_CAPACITY];

  /** The newest group whose reads must end before a later write of the key starts. */
  private long[] readGroups = new long[INITIAL_CAPACITY];

  /** The serial of the key's newest write up to this access, or one that has left the queue. */
  private int[] writeSerials = new int[INITIAL_CAPACITY];

  /** How much lower the serial of the bucket's previous access is, or 0 if there is none. */
  private int[] linkDistances = new int[INITIAL_CAPACITY];

  private int[] buckets = new int[INITIAL_CAPACITY * BUCKETS_PER_ACCESS];
  private int oldestSerial;
  private int accessCount;

  /** Storing the loaded values keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private int sink;

  KeyOrder() {
    this(1);
  }

  /** {@code firstSerial} lets a test reach the wraparound. */
  KeyOrder(int firstSerial) {
    oldestSerial = firstSerial;
  }

  /**
   * Loads what searches for the first {@code count} hashes will read. Other work evicts the index
   * between a connection's turns, and cache misses overlap only in loops as short as these.
   */
  void prefetch(int[] searchedHashes, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += buckets[searchedHashes[index] & (buckets.length - 1)];
    }
    for (int index = 0; index < count; index++) {
      int serial = buckets[searchedHashes[index] & (buckets.length - 1)];
      // A stale serial is clamped to the oldest one, which needs no branch.
      int accessIndex =
          (oldestSerial + Math.max(0, serial - oldestSerial)) & (keyHashes.length - 1);
      sum += keyHashes[accessIndex] + linkDistances[accessIndex];
    }
    sink = sum;
  }

  /** Returns the newest group whose reads a write of the key follows, or {@link #NO_GROUP}. */
  long findReadGroup(int keyHash) {
    int index = findNewestAccess(keyHash);
    return index == NOT_FOUND ? NO_GROUP : readGroups[index];
  }

  /** Returns whether the key has an unanswered write. */
  boolean hasWrite(int keyHash) {
    return isQueued(findWriteSerial(keyHash));
  }

  /** Returns whether the key has an unanswered read or write. */
  boolean hasAccess(int keyHash) {
    return findNewestAccess(keyHash) != NOT_FOUND;
  }

  /** Records a write that waits for the reads up to {@code readGroup}. */
  void recordWrite(int keyHash, long readGroup) {
    recordAccess(keyHash, readGroup, oldestSerial + accessCount);
  }

  /** Returns the serial of the key's newest write, or one that has left the queue. */
  private int findWriteSerial(int keyHash) {
    int index = findNewestAccess(keyHash);
    return index == NOT_FOUND ? oldestSerial - 1 : writeSerials[index];
  }

  /** Records a read of {@code group}; returns whether it follows an unanswered write of the key. */
  boolean recordRead(int keyHash, long group) {
    int writeSerial = findWriteSerial(keyHash);
    boolean followsWrite = isQueued(writeSerial);
    recordAccess(keyHash, group, followsWrite ? writeSerial : oldestSerial - 1);
    return followsWrite;
  }

  private int findNewestAccess(int keyHash) {
    int serial = buckets[keyHash & (buckets.length - 1)];
    while (isQueued(serial)) {
      int index = serial & (keyHashes.length - 1);
      if (keyHashes[index] == keyHash) {
        return index;
      } else if (linkDistances[index] == 0) {
        break;
      }
      serial -= linkDistances[index];
    }
    return NOT_FOUND;
  }

  private boolean isQueued(int serial) {
    return Integer.compareUnsigned(serial - oldestSerial, accessCount) < 0;
  }

  private void recordAccess(int keyHash, long readGroup, int writeSerial) {
    if (accessCount == keyHashes.length) {
      resize(2 * keyHashes.length);
    }
    int serial = oldestSerial + accessCount;
    int bucket = keyHash & (buckets.length - 1);
    int previous = buckets[bucket];
    int distance = 0;
    if (isQueued(previous)) {
      int previousIndex = previous & (keyHashes.length - 1);
      if (keyHashes[previousIndex] != keyHash) {
        distance = serial - previous;
      } else if (linkDistances[previousIndex] != 0) {
        // The link skips the superseded access, so that a hot key does not lengthen its chain.
        distance = Math.min(serial - previous + linkDistances[previousIndex], accessCount + 1);
      }
    }
    int index = serial & (keyHashes.length - 1);
    keyHashes[index] = keyHash;
    readGroups[index] = readGroup;
    writeSerials[index] = writeSerial;
    linkDistances[index] = distance;
    buckets[bucket] = serial;
    accessCount++;
  }

  int getCapacity() {
    return keyHashes.length;
  }

  /** Gives up most of the tables if they are nearly empty; returns whether it did. */
  boolean tryShrink() {
    if (getCapacity() <= MIN_SHRUNK_CAPACITY || accessCount > getCapacity() / SHRINK_FACTOR) {
      return false;
    }
    resize(Math.max(MIN_SHRUNK_CAPACITY, 2 * Integer.highestOneBit(accessCount)));
    return true;
  }

  private void resize(int capacity) {
    int[] oldKeyHashes = keyHashes;
    long[] oldReadGroups = readGroups;
    int[] oldWriteSerials = writeSerials;
    int oldAccessCount = accessCount;
    keyHashes = new int[capacity];
    readGroups = new long[capacity];
    writeSerials = new int[capacity];
    linkDistances = new int[capacity];
    buckets = new int[capacity * BUCKETS_PER_ACCESS];
    accessCount = 0;
    while (accessCount < oldAccessCount) {
      int serial = oldestSerial + accessCount;
      int index = serial & (oldKeyHashes.length - 1);
      recordAccess(oldKeyHashes[index], oldReadGroups[index], oldWriteSerials[index]);
    }
  }

  /** Returns the key hash of the access that is {@code offset} after the oldest. */
  int getKeyHash(int offset) {
    return keyHashes[(oldestSerial + offset) & (keyHashes.length - 1)];
  }

  /** Forgets the {@code count} oldest accesses, whose command has been answered. */
  void forgetOldest(int count) {
    oldestSerial += count;
    accessCount -= count;
  }
}
