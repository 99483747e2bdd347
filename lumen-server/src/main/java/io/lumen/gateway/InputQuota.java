package io.lumen.gateway;

import static io.lumen.gateway.Quota.SMALL_REQUEST_BYTES;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node-wide limit on buffered input. At the limit sockets are not read, so the rest of a burst
 * waits in the clients.
 *
 * <p>A quarter of the limit is a pool for connections that hold and announce little, and the rest a
 * pool for the others. Input is charged as it arrives, not as it is announced. Incomplete requests
 * can so fill a pool, and to prevent a deadlock one connection of each is exempt until its request
 * is consumed.
 *
 * <p>The exempt connection may be slow. The waiters for large input then get one <em>trial</em> for
 * each request, one at a time: they are read into a reserve for as long as their input arrives
 * fast. A fast request completes there, and a slow one takes little of it and waits again. Slow
 * ones may keep half of the reserve: see {@link #selectSlowUploadsToCancel}. Requests that would
 * then wait for their replica set get only half of it too.
 */
final class InputQuota {
  /** The end of a read usually splits a command, and leaves a remainder of about this size. */
  private static final int MAX_REMAINDER_BYTES = 4 << 10;

  /** The buffers of a request after one read of the smallest size, which can end a TLS record. */
  private static final int MAX_FIRST_READ_BYTES = 32 << 10;

  /** Trials start when one connection has had the large pool's exemption for this many ticks. */
  private static final int SLOW_EXEMPTION_TICKS = 2;

  private static final int MAX_TRIAL_TICKS = 8;
  private static final int MIN_TRIAL_BYTES_PER_TICK = 128 << 10;

  /** The queue rotates whenever the pool has room, so its order would starve some requests. */
  private static final Comparator<Share> EXEMPTION_ORDER =
      Comparator.comparingLong(share -> share.exemptionIndex);

  /** The connections of one size class. */
  private static final class Pool {
    final long limitBytes;
    final SequencedSet<Share> waiters = new LinkedHashSet<>();
    long usedBytes;
    @Nullable Share exemptShare;
    long exemptTickCount;

    Pool(long limitBytes) {
      this.limitBytes = limitBytes;
    }

    boolean hasRoom() {
      return usedBytes < limitBytes;
    }
  }

  private final Pool smallPool;
  private final Pool largePool;
  private final Runnable resumeScheduler;
  private final long reserveLimitBytes;
  private long usedReserveBytes;
  private @Nullable Share trialShare;
  private int trialTickCount;
  private long trialInputBytes;
  private long trialInputBytesAtLastTick;
  private long largeRequestCount;

  /** The small pool's charge for connections that left it while the large pool was full. */
  private long overflowBytes;

  /** {@code resumeScheduler} schedules a call of {@link #resumeWaiters} in a task of its own. */
  InputQuota(long limitBytes, Runnable resumeScheduler) {
    smallPool = new Pool(limitBytes / 4);
    largePool = new Pool(limitBytes - smallPool.limitBytes);
    reserveLimitBytes = limitBytes / 2;
    this.resumeScheduler = resumeScheduler;
  }

  long getUsedBytes() {
    return smallPool.usedBytes + largePool.usedBytes + usedReserveBytes;
  }

  boolean needsTicks() {
    return hasWaiters() || trialShare != null;
  }

  /** {@link #resumeWaiters} must follow. The first tick of a trial may end a partial interval. */
  void recordTick() {
    largePool.exemptTickCount++;
    Share share = trialShare;
    if (share == null) {
      return;
    }
    if (trialTickCount == MAX_TRIAL_TICKS
        || trialInputBytes < (long) trialTickCount * MIN_TRIAL_BYTES_PER_TICK) {
      trialShare = null;
      share.isSlow = trialInputBytes - trialInputBytesAtLastTick < MIN_TRIAL_BYTES_PER_TICK;
      share.resume(); // It stops reading, and waits again.
    }
    trialInputBytesAtLastTick = trialInputBytes;
    trialTickCount++;
  }

  /**
   * Returns the slow waiters that exceed half of the reserve while another request needs it, and
   * those whose overflow blocks small requests. There are none while the exemption changes often.
   */
  Set<Share> selectSlowUploadsToCancel() {
    if (largePool.exemptTickCount < MAX_TRIAL_TICKS) {
      return Set.of();
    }
    boolean isReserveNeeded =
        trialShare != null || largePool.waiters.stream().anyMatch(waiter -> !waiter.hasHadTrial);
    boolean isSmallPoolBlocked = isOverflowFull() && !smallPool.waiters.isEmpty();
    Set<Share> selected = new HashSet<>();
    long freeBytes = isReserveNeeded ? reserveLimitBytes / 2 : Long.MAX_VALUE;
    for (Share waiter : largePool.waiters) {
      if (!waiter.isSlow) {
        continue;
      }
      if (waiter.reserveBytes > freeBytes
          || (isSmallPoolBlocked && waiter.chargedPool == smallPool)) {
        selected.add(waiter);
      } else {
        freeBytes -= waiter.reserveBytes;
      }
    }
    return Set.copyOf(selected);
  }

  private boolean isOverflowFull() {
    return overflowBytes >= 2 * smallPool.limitBytes;
  }

  boolean hasWaiters() {
    return !smallPool.waiters.isEmpty() || !largePool.waiters.isEmpty();
  }

  /**
   * A resumed connection reads before it can be paused again, so each call resumes only as many as
   * there is room for, and the next call follows when they have read.
   */
  void resumeWaiters() {
    for (Pool pool : List.of(smallPool, largePool)) {
      Share next = pool.exemptShare == null ? selectNextExemptShare(pool) : null;
      if (next != null) {
        pool.exemptShare = next;
        pool.exemptTickCount = 0;
        next.resume();
      }
      for (long expectedBytes = pool.usedBytes;
          expectedBytes < pool.limitBytes && !pool.waiters.isEmpty(); ) {
        Share waiter = pool.waiters.getFirst();
        expectedBytes += waiter.heldBytes; // A full buffer doubles.
        waiter.resume();
      }
    }
    if (trialShare == null && largePool.exemptTickCount >= SLOW_EXEMPTION_TICKS) {
      largePool.waiters.stream()
          .filter(waiter -> !waiter.hasHadTrial && waiter.canGrowInReserve())
          .max(Comparator.comparingLong(waiter -> waiter.requestIndex))
          .ifPresent(this::startTrial);
    }
    revokeUnusedExemption();
  }

  /**
   * A waiter that only announces a large request may have stalled, which shows only when it is
   * read. Once one has not used its exemption, the waiters that hold large input precede all such
   * waiters. The call follows the start of a trial, because the next exemption postpones trials.
   */
  private void revokeUnusedExemption() {
    Share exemptShare = largePool.exemptShare;
    if (exemptShare == null
        || !exemptShare.isExemptByAnnouncedSize()
        || largePool.exemptTickCount < SLOW_EXEMPTION_TICKS) {
      return;
    }
    List<Share> largeWaiters =
        largePool.waiters.stream().filter(it -> it.heldBytes > SMALL_REQUEST_BYTES).toList();
    if (!largeWaiters.isEmpty()) {
      largePool.waiters.stream()
          .filter(it -> it.heldBytes <= SMALL_REQUEST_BYTES)
          .sorted(EXEMPTION_ORDER)
          .forEachOrdered(it -> it.exemptionIndex = largeRequestCount++);
      exemptShare.exemptionIndex = largeRequestCount++;
      largeWaiters.reversed().forEach(largePool.waiters::addFirst);
      largePool.exemptShare = null;
      resumeScheduler.run();
    }
  }

  /** A request of unknown size can add to the overflow, which the large pool's exemption drains. */
  private @Nullable Share selectNextExemptShare(Pool pool) {
    if (pool == largePool) {
      return pool.waiters.stream().min(EXEMPTION_ORDER).orElse(null);
    }
    boolean mayExemptAny = !isOverflowFull();
    return pool.waiters.stream()
        .filter(it -> mayExemptAny || it.isSizeKnown)
        .findFirst()
        .orElse(null);
  }

  private void startTrial(Share share) {
    trialShare = share;
    trialTickCount = 0;
    trialInputBytes = 0;
    trialInputBytesAtLastTick = 0;
    share.hasHadTrial = true;
    share.resume();
  }

  private Pool selectPool(long heldBytes) {
    return heldBytes <= SMALL_REQUEST_BYTES ? smallPool : largePool;
  }

  /** One connection's input. */
  final class Share {
    private final Runnable onResume;
    private final BooleanSupplier isSetBlocked;
    private Pool chargedPool = smallPool;
    private Pool pool = smallPool;
    private long heldBytes;

    /** Orders the large requests by their start. The latest is the least likely to be slow. */
    private long requestIndex;

    /** Equals {@link #requestIndex} until a revocation moves the request behind all others. */
    private long exemptionIndex;

    /** The part of {@link #heldBytes} that is charged to the reserve, and not to a pool. */
    private long reserveBytes;

    private long firstAnnouncedBytes;
    private boolean isSizeKnown;
    private boolean isWaiting;
    private boolean hasHadTrial;

    /** Whether the request's trial ended below the minimum rate. */
    private boolean isSlow;

    Share(Runnable onResume, BooleanSupplier isSetBlocked) {
      this.isSetBlocked = isSetBlocked;
      this.onResume = onResume;
    }

    long getHeldBytes() {
      return heldBytes;
    }

    void recordInput(int byteCount) {
      trialInputBytes += trialShare == this ? byteCount : 0;
    }

    /** {@code announcedBytes} is the expected size of the current request, or 0 if unknown. */
    void setHeldBytes(long byteCount, long announcedBytes) {
      recordAnnouncedSize(announcedBytes);
      Pool nextPool = byteCount == 0 ? smallPool : selectPool(Math.max(byteCount, announcedBytes));
      if (byteCount == heldBytes && nextPool == pool) {
        return;
      }
      cancelWait();
      if (isExempt() && (byteCount < heldBytes || nextPool != pool)) {
        getPool().exemptShare = null;
      }
      addCharge(reserveBytes - heldBytes);
      if (trialShare == this || byteCount < heldBytes) {
        setReserveBytes(Math.max(0, reserveBytes + byteCount - heldBytes));
      }
      if (byteCount < heldBytes) {
        hasHadTrial = false;
        isSlow = false;
        endTrial();
      }
      if (nextPool == largePool && (pool == smallPool || byteCount < heldBytes)) {
        requestIndex = largeRequestCount++;
        exemptionIndex = requestIndex;
      }
      heldBytes = byteCount;
      pool = nextPool;
      // Otherwise any number of connections could grow through the small pool into the full one.
      if (getPool() == smallPool || largePool.hasRoom() || isExempt()) {
        chargedPool = getPool();
        setReserveBytes(0);
      } else if (heldBytes <= MAX_FIRST_READ_BYTES) {
        chargedPool = largePool;
      }
      addCharge(heldBytes - reserveBytes);
      if (hasWaiters()) {
        resumeScheduler.run();
      }
    }

    /** The size of a RESP request is an estimate, which is unknown again once it has doubled. */
    private void recordAnnouncedSize(long announcedBytes) {
      if (firstAnnouncedBytes == 0 || announcedBytes == 0) {
        firstAnnouncedBytes = announcedBytes;
      }
      boolean isUnderestimated =
          announcedBytes > Math.max(MAX_FIRST_READ_BYTES, 2 * firstAnnouncedBytes);
      isSizeKnown = announcedBytes > 0 && !isUnderestimated;
      if (isUnderestimated && smallPool.exemptShare == this && isOverflowFull()) {
        smallPool.exemptShare = null;
        resumeScheduler.run();
      }
    }

    private void addCharge(long byteCount) {
      chargedPool.usedBytes += byteCount;
      overflowBytes += chargedPool == pool ? 0 : byteCount;
    }

    private void setReserveBytes(long byteCount) {
      usedReserveBytes += byteCount - reserveBytes;
      reserveBytes = byteCount;
    }

    /** A full buffer doubles at most. */
    private boolean canGrowInReserve() {
      long requiredBytes = usedReserveBytes + heldBytes;
      return requiredBytes <= reserveLimitBytes / 2
          || (requiredBytes <= reserveLimitBytes && !isSetBlocked.getAsBoolean());
    }

    private boolean mayContinueTrial() {
      return trialShare == this && canGrowInReserve();
    }

    private void endTrial() {
      if (trialShare == this) {
        trialShare = null;
      }
    }

    /** Returns whether the socket may be read. If not, the connection is resumed when it may. */
    boolean requestRead() {
      if (heldBytes == 0
          || isExempt()
          || mayContinueTrial()
          || mayCompleteRemainder()
          || (!isWaiting && getPool().hasRoom())) {
        return true;
      }
      if (!isWaiting) {
        hasHadTrial &= trialShare != this; // A trial that lacks memory is repeated.
        endTrial();
        isWaiting = true;
        getPool().waiters.add(this);
        resumeScheduler.run();
      }
      return false;
    }

    /** Requests that wait for a stalled replica set can fill the pool and hold its exemption. */
    private boolean mayCompleteRemainder() {
      return pool == smallPool
          && heldBytes <= MAX_REMAINDER_BYTES
          && smallPool.usedBytes < 2 * smallPool.limitBytes;
    }

    boolean isWaiting() {
      return isWaiting;
    }

    /** Returns whether only its announced size has given it the large pool's exemption. */
    boolean isExemptByAnnouncedSize() {
      return largePool.exemptShare == this && heldBytes <= SMALL_REQUEST_BYTES;
    }

    /** Returns whether other connections wait for the memory or the exemption of this one. */
    boolean blocksWaiters() {
      return !getPool().waiters.isEmpty() || !chargedPool.waiters.isEmpty();
    }

    private void resume() {
      cancelWait();
      onResume.run();
    }

    private void cancelWait() {
      if (isWaiting) {
        isWaiting = false;
        getPool().waiters.remove(this);
      }
    }

    private Pool getPool() {
      return pool;
    }

    private boolean isExempt() {
      return getPool().exemptShare == this;
    }

    /** Optional input leaves three quarters of a pool for the requests that need it. */
    boolean hasRoomForReadAhead() {
      return getPool().usedBytes < getPool().limitBytes / 4;
    }

    /**
     * A connection that holds no input is always read, so the size of that read is the bound. The
     * same holds for the start of the next request, which the last read of a request includes.
     */
    boolean hasRoomForLargeRead() {
      if (heldBytes == 0) {
        return smallPool.hasRoom() && largePool.hasRoom();
      }
      long totalLimitBytes = smallPool.limitBytes + largePool.limitBytes + reserveLimitBytes;
      return pool.hasRoom()
          || ((isExempt() || mayContinueTrial()) && getUsedBytes() - heldBytes < totalLimitBytes);
    }
  }
}
