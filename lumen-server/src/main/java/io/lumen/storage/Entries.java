package io.lumen.storage;

/**
 * The 64-bit value of an index slot: where a record is in memory, and which commit last logged it.
 *
 * <p>Only the low 28 bits of the commit number are kept. Cleaning logs every record again before
 * the log holds 2^28 commits (1 TiB or more), so the distance to the current commit is unambiguous.
 */
final class Entries {
  /** The value of an empty slot. */
  static final long NONE = 0;

  private static final long ADDRESS_MASK = (1L << SlabAllocator.ADDRESS_BITS) - 1;

  /** Set when the commit holds only the cleaner's copy of a version that was durable before. */
  private static final long COPIED_FLAG = 1L << SlabAllocator.ADDRESS_BITS;

  private static final int COMMIT_SHIFT = SlabAllocator.ADDRESS_BITS + 1;
  private static final long COMMIT_MASK = -1L >>> COMMIT_SHIFT;

  /**
   * Accepts the records that were last logged at least {@code minAge} commits ago.
   *
   * @param nextMinAge the same limit for the expected next sweep: from 1 to {@code minAge}, unless
   *     that is 0
   */
  record AgeFilter(long openCommit, long minAge, long nextMinAge) {
    static final AgeFilter ALL = new AgeFilter(0, 0, 0);

    /** Accepts the records of commits below {@code endCommit}, at most {@code openCommit}. */
    static AgeFilter forCommitsBefore(long openCommit, long endCommit, long nextEndCommit) {
      return new AgeFilter(openCommit, openCommit - endCommit + 1, openCommit - nextEndCommit + 1);
    }

    /** Returns the lowest commit that it rejects. */
    long getEndCommit() {
      return openCommit - minAge + 1;
    }

    AgeFilter getNextFilter() {
      return new AgeFilter(openCommit, nextMinAge, nextMinAge);
    }

    /** Returns the lowest unsigned entry that is too young, unless those wrap around. */
    long getFirstYoungEntry() {
      return getEndCommit() << COMMIT_SHIFT;
    }

    /** Returns the highest unsigned entry that is too young, unless those wrap around. */
    long getLastYoungEntry() {
      return create(COPIED_FLAG | ADDRESS_MASK, openCommit);
    }

    /** Returns whether the young entries are one range of unsigned values above {@link #NONE}. */
    boolean hasYoungRange() {
      return minAge > 0 && minAge <= (openCommit & COMMIT_MASK);
    }

    /** Has one branch, because a separate one for empty slots is mispredicted half of the time. */
    boolean accepts(long entry) {
      long occupiedMask = (entry | -entry) >> (Long.SIZE - 1);
      return ((getAge(entry, openCommit) + 1) & occupiedMask) > minAge;
    }
  }

  /**
   * Accepts the records whose last change may be above {@code afterCommit}, and at or below {@code
   * throughCommit}, which must not exceed {@code openCommit}.
   *
   * @param lastCopiedCommit no copied record was changed by a later commit
   */
  record ChangeFilter(
      long openCommit, long afterCommit, long throughCommit, long lastCopiedCommit) {
    /** Returns 1 to accept the entry, and otherwise 0. A branch would often be mispredicted. */
    int countMatch(long entry) {
      long skippedFlag = afterCommit >= lastCopiedCommit ? COPIED_FLAG : 0;
      long age = getAge(entry, openCommit);
      long isMatch =
          (age - (openCommit - afterCommit))
              & ((openCommit - throughCommit - age - 1) | -(entry & COPIED_FLAG))
              & (entry | -entry)
              & ((entry & skippedFlag) - 1);
      return (int) (isMatch >>> (Long.SIZE - 1));
    }
  }

  private Entries() {}

  static long create(long address, long commit) {
    return commit << COMMIT_SHIFT | address;
  }

  static long markCopied(long entry, long commit) {
    return create(getAddress(entry), commit) | COPIED_FLAG;
  }

  static boolean isCopied(long entry) {
    return (entry & COPIED_FLAG) != 0;
  }

  static long replaceAddress(long entry, long address) {
    return (entry & ~ADDRESS_MASK) | address;
  }

  static long getAddress(long entry) {
    return entry & ADDRESS_MASK;
  }

  /** Returns the low bits of the commit number, which suffice for {@link #create}. */
  static long getCommitBits(long entry) {
    return entry >>> COMMIT_SHIFT;
  }

  /** Returns a commit number that makes the version durable. */
  static long getRequiredCommit(long entry, long openCommit) {
    return isCopied(entry) ? 0 : openCommit - getAge(entry, openCommit);
  }

  /** Returns the commits from {@code baseEntry}, whose address is 0, to {@code entry}. */
  static long subtractCommits(long entry, long baseEntry) {
    return (entry - baseEntry) >>> COMMIT_SHIFT;
  }

  private static long getAge(long entry, long openCommit) {
    return (openCommit - (entry >>> COMMIT_SHIFT)) & COMMIT_MASK;
  }
}
