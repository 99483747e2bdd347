package io.lumen.gateway;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A node-wide limit on the bytes of requests in flight. It delays requests and refuses none.
 *
 * <p>The connections whose requests go to one replica set form a group, and so do all those with
 * mixed keys. A group takes at most two thirds of what the others leave, so the requests for a
 * stalled set leave room for the rest. Within a group, connections are admitted in the order in
 * which they had to wait, and none extends its pipeline beyond an equal share.
 *
 * <p>A quarter of the limit is kept for the small first request of a connection, which so does not
 * queue behind batches. A request that is larger than the rest runs alone.
 *
 * <p>The requests behind a {@link #WHOLE_READS whole read} keep their memory until it ends. So it
 * precedes all waiters, and one at a time may exceed the limit.
 */
public final class Quota {
  /** The set index of a request whose keys may belong to several replica sets. */
  public static final int MIXED_SETS = -1;

  /** The set index of a request for no keys, such as one for the node's status. */
  public static final int NO_SET = -2;

  /** The set index of the repetition of a truncated read; see {@link ReadLimit}. */
  public static final int WHOLE_READS = -3;

  /** Covers one record of the largest size, in every encoding. */
  public static final int SMALL_REQUEST_BYTES = 128 << 10;

  private final long smallLimitBytes;
  private final long sharedLimitBytes;
  private final Runnable resumeScheduler;
  private final Int2ObjectHashMap<Group> groupsBySetIndex = new Int2ObjectHashMap<>();
  private final Group mixedGroup = getGroup(MIXED_SETS);
  private final Group wholeReadGroup = getGroup(WHOLE_READS);

  /** The groups with waiters, which take turns. */
  private final SequencedSet<Group> waitingGroups = new LinkedHashSet<>();

  /** Whether a request that is within its group's limit waits for room. No other overtakes it. */
  private boolean isRoomAwaited;

  private long smallBytes;
  private long sharedBytes;

  /** The memory that finished requests still occupy: replies that their clients have not taken. */
  private long retainedBytes;

  /** {@code resumeScheduler} schedules a call of {@link #resumeWaiters} in a task of its own. */
  Quota(long limitBytes, Runnable resumeScheduler) {
    smallLimitBytes = limitBytes / 4;
    sharedLimitBytes = limitBytes - smallLimitBytes;
    this.resumeScheduler = resumeScheduler;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  void addRetainedBytes(long byteCount) {
    retainedBytes += byteCount;
    if (byteCount < 0) {
      scheduleResume();
    }
  }

  /** Returns whether requests wait while a large part of the limit is only retained. */
  boolean isBlockedByRetainedBytes() {
    return isRoomAwaited && retainedBytes > smallLimitBytes;
  }

  /** Returns whether a share other than {@code ownShares} waits. */
  boolean hasOtherWaiters(Share... ownShares) {
    return waitingGroups.stream().mapToLong(group -> group.waiters.size()).sum()
        > Stream.of(ownShares).filter(Share::isWaiting).count();
  }

  boolean hasWaiters(int setIndex) {
    return !getGroup(setIndex).waiters.isEmpty();
  }

  /** Resumes the waiters within their groups' limits, up to the first that finds no room. */
  void resumeWaiters() {
    while (true) {
      Share next = findNextWaiter();
      isRoomAwaited = next != null && !hasRoom(next.requestedBytes, next.group);
      if (next == null || isRoomAwaited) {
        return;
      }
      waitingGroups.addLast(next.group);
      next.resume();
    }
  }

  private @Nullable Share findNextWaiter() {
    if (wholeReadGroup.allowsFirstWaiter()) {
      return wholeReadGroup.waiters.getFirst();
    }
    for (Group group : waitingGroups) {
      if (group.allowsFirstWaiter()) {
        return group.waiters.getFirst();
      }
    }
    return null;
  }

  private Group getGroup(int setIndex) {
    return groupsBySetIndex.computeIfAbsent(setIndex, _ -> new Group());
  }

  private static long computeGroupLimit(long poolLimitBytes, long otherGroupsBytes) {
    return (poolLimitBytes - otherGroupsBytes) * 2 / 3;
  }

  private boolean hasRoom(long byteCount, Group group) {
    long awaitedBytes = group == wholeReadGroup ? group.heldSharedBytes : sharedBytes;
    return sharedBytes + retainedBytes + byteCount <= sharedLimitBytes
        || (awaitedBytes == 0 && retainedBytes <= smallLimitBytes);
  }

  private void scheduleResume() {
    if (!waitingGroups.isEmpty()) {
      resumeScheduler.run();
    }
  }

  /** The sums over the shares of one set index. Its first request is exempt from its limits. */
  private final class Group {
    final SequencedSet<Share> waiters = new LinkedHashSet<>();
    long heldSmallBytes;
    long heldSharedBytes;

    /** The shares that hold bytes or wait. */
    int activeCount;

    long getSharedLimitBytes() {
      return computeGroupLimit(sharedLimitBytes, sharedBytes - heldSharedBytes);
    }

    boolean allowsShared(long byteCount) {
      return heldSharedBytes == 0 || heldSharedBytes + byteCount <= getSharedLimitBytes();
    }

    boolean allowsFirstWaiter() {
      return !waiters.isEmpty() && allowsShared(waiters.getFirst().requestedBytes);
    }

    boolean allowsSmall(long byteCount) {
      return heldSmallBytes == 0
          || heldSmallBytes + byteCount
              <= computeGroupLimit(smallLimitBytes, smallBytes - heldSmallBytes);
    }
  }

  /** One connection's part of the quota. */
  public final class Share {
    private final Runnable onResume;
    private Group group = mixedGroup;
    private long heldSmallBytes;
    private long heldSharedBytes;

    /** The size of the request that waits, or 0. */
    private long requestedBytes;

    private boolean isResuming;

    Share(Runnable onResume) {
      this.onResume = onResume;
    }

    /**
     * Acquires a positive {@code byteCount} for keys of {@code setIndex}, or returns false. The
     * caller then tries again when it is resumed, and after each of its own releases.
     */
    public boolean tryAcquire(long byteCount, int setIndex) {
      long heldBytes = getHeldBytes();
      Group requested = getGroup(setIndex);
      moveTo(heldBytes == 0 || requested == group ? requested : mixedGroup);
      if (heldBytes == 0
          && byteCount <= SMALL_REQUEST_BYTES
          && smallBytes + byteCount <= smallLimitBytes
          && group.allowsSmall(byteCount)) {
        cancelWait();
        update(byteCount, 0, 0);
        return true;
      }
      if (heldBytes > 0 && exceedsEqualShare(heldBytes + byteCount)) {
        cancelWait();
        return false;
      }
      if (isNext() && group.allowsShared(byteCount) && hasRoom(byteCount, group)) {
        cancelWait();
        update(heldSmallBytes, heldSharedBytes + byteCount, 0);
        return true;
      }
      update(heldSmallBytes, heldSharedBytes, byteCount);
      group.waiters.add(this);
      waitingGroups.add(group);
      scheduleResume();
      return false;
    }

    private boolean isNext() {
      return isResuming || (!isRoomAwaited && group.waiters.isEmpty());
    }

    private boolean exceedsEqualShare(long byteCount) {
      return 2 * byteCount > sharedLimitBytes
          || byteCount * group.activeCount > group.getSharedLimitBytes();
    }

    public void release(long byteCount) {
      long releasedSmallBytes = Math.min(byteCount, heldSmallBytes);
      update(
          heldSmallBytes - releasedSmallBytes,
          heldSharedBytes - (byteCount - releasedSmallBytes),
          requestedBytes);
      scheduleResume();
    }

    /** Releases what this share holds beyond {@code byteCount}. */
    public void shrinkTo(long byteCount) {
      release(Math.max(0, getHeldBytes() - byteCount));
    }

    long getHeldBytes() {
      return heldSmallBytes + heldSharedBytes;
    }

    boolean isWaiting() {
      return requestedBytes > 0;
    }

    void cancelWait() {
      if (isWaiting()) {
        scheduleResume();
        group.waiters.remove(this);
        if (group.waiters.isEmpty()) {
          waitingGroups.remove(group);
        }
        update(heldSmallBytes, heldSharedBytes, 0);
      }
    }

    private void resume() {
      cancelWait();
      isResuming = true;
      onResume.run();
      isResuming = false;
    }

    private void moveTo(Group next) {
      if (next != group) {
        cancelWait();
        addToGroup(-1);
        group = next;
        addToGroup(1);
      }
    }

    private void update(long newSmallBytes, long newSharedBytes, long newRequestedBytes) {
      addToGroup(-1);
      smallBytes += newSmallBytes - heldSmallBytes;
      sharedBytes += newSharedBytes - heldSharedBytes;
      heldSmallBytes = newSmallBytes;
      heldSharedBytes = newSharedBytes;
      requestedBytes = newRequestedBytes;
      addToGroup(1);
    }

    private void addToGroup(int sign) {
      group.heldSmallBytes += sign * heldSmallBytes;
      group.heldSharedBytes += sign * heldSharedBytes;
      group.activeCount += sign * Long.signum(getHeldBytes() + requestedBytes);
    }
  }
}
