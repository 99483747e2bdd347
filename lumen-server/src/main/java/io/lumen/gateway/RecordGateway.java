package io.lumen.gateway;

import io.lumen.audit.ConnectionAudit;
import io.lumen.client.LumenException;
import io.lumen.network.ReadSizer;
import io.lumen.network.Scheduler;
import io.lumen.routing.SequentialWriteDetector;
import io.netty.channel.Channel;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way from the RESP and HTTP connections of a node to its router, with the flow control of both
 * ports. See journal/decisions/resource-plan.md.
 *
 * <p>A request passes three quotas: for its input, and then for a write's records or a read's
 * result. Where one is exhausted, the request waits, up to the limit of its {@link AdmissionClock},
 * and its socket is not read. Only unsent replies and incomplete requests last as long as a client
 * chooses, so a client that stalls either is evicted once others need the memory. A connection is
 * also evicted if the kernel's buffers would exceed the {@link SocketQuota}.
 *
 * <p>Not thread-safe: the node's event loop owns it.
 */
public final class RecordGateway {
  /** What tracking costs for each record, besides its encoding. */
  private static final int RECORD_OVERHEAD_BYTES = 64;

  /** A connection may hold back this many bytes of replies; more fill packets anyway. */
  public static final int MAX_DEFERRED_REPLY_BYTES = 16 << 10;

  public static final String STALLED_UPLOAD_MESSAGE =
      "a request stayed incomplete while others waited for its memory";

  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A reply that is unsent for this long has a slow reader. A pause of this node adds one tick. */
  static final int SLOW_READER_TICKS = 8;

  /** An upload is stalled if it takes {@link #SLOW_READER_TICKS} to grow by this much. */
  private static final int MIN_UPLOAD_PROGRESS_BYTES = 12 << 10;

  /** A paused connection can still hold the plaintext of one TLS record. */
  private static final int INPUT_BYTES_PER_CONNECTION = 16 << 10;

  /** A batch counts as one replica set's if this many evenly spaced keys are. */
  private static final int SAMPLED_KEY_COUNT = 8;

  private static final Logger LOG = LoggerFactory.getLogger(RecordGateway.class);

  private final Backend backend;
  private final Scheduler scheduler;
  private final GatewayLimits limits;
  private final InputQuota inputQuota;
  private final SocketQuota socketQuota;
  private final Quota writeQuota;
  private final Quota replyQuota;
  private final Set<Account> accountsWithUnsentBytes = new LinkedHashSet<>();

  /** The connections that wait for the rest of a request. */
  private final Set<Account> uploadingAccounts = new LinkedHashSet<>();

  private final Set<Account> accounts = new LinkedHashSet<>();
  private long evictionCount;
  private long tickCount;
  private boolean isResumeScheduled;
  private boolean isTickScheduled;

  public RecordGateway(Backend backend, Scheduler scheduler, GatewayLimits limits) {
    this.backend = backend;
    this.scheduler = scheduler;
    this.limits = limits;
    inputQuota = new InputQuota(limits.inputBytes(), this::scheduleResume);
    socketQuota = new SocketQuota(limits.socketBytes());
    writeQuota = new Quota(limits.writeBytes(), this::scheduleResume);
    replyQuota = new Quota(limits.replyBytes(), this::scheduleResume);
  }

  /** Returns the operations, which a connection calls once it has acquired their memory. */
  public Backend getBackend() {
    return backend;
  }

  public GatewayLimits getLimits() {
    return limits;
  }

  /** Returns the charge of records to {@link Account#writes}. */
  public static long computeWriteBytes(int recordCount, int encodedByteCount) {
    return encodedByteCount + (long) recordCount * RECORD_OVERHEAD_BYTES;
  }

  /** Returns the largest possible result of reading {@code keyCount} keys. */
  public long computeResultBytes(int keyCount) {
    return computeResultBytes(keyCount, ReadLimit.NONE);
  }

  /** The same, if the values are truncated to {@code valueLimit} bytes. */
  public long computeResultBytes(int keyCount, int valueLimit) {
    return Math.min(
        Math.max(1L, keyCount) * ReadLimit.computeRecordBytes(valueLimit), limits.maxResultBytes());
  }

  /**
   * Returns the set index for {@link Quota.Share#tryAcquire} of a request with {@code keyCount}
   * keys.
   */
  public int findSetIndex(int keyCount, IntUnaryOperator partitionByKeyIndex) {
    int sampleCount = Math.min(keyCount, SAMPLED_KEY_COUNT);
    int setIndex = Quota.MIXED_SETS;
    for (int sample = 0; sample < sampleCount; sample++) {
      int found =
          backend.findSetIndex(partitionByKeyIndex.applyAsInt(sample * keyCount / sampleCount));
      if (sample > 0 && found != setIndex) {
        return Quota.MIXED_SETS;
      }
      setIndex = found;
    }
    return setIndex;
  }

  public long getBufferedByteCount() {
    return inputQuota.getUsedBytes() + replyQuota.getRetainedBytes();
  }

  public long getEvictionCount() {
    return evictionCount;
  }

  /**
   * Puts a channel under flow control until it closes. {@code onResume} runs, in a task of the
   * gateway, when what the connection waits for is available; it must try again before it returns.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The listener's future is the close future.
  public Account openAccount(Channel channel, Runnable onResume) {
    var account = new Account(channel, onResume);
    accounts.add(account);
    ReadSizer.forChannel(channel).setLargeReadCondition(account.input::hasRoomForLargeRead);
    channel.closeFuture().addListener(_ -> account.close());
    return account;
  }

  private void scheduleResume() {
    if (!isResumeScheduled) {
      isResumeScheduled = true;
      scheduler.execute(this::resumeWaiters);
    }
  }

  private void resumeWaiters() {
    isResumeScheduled = false;
    writeQuota.resumeWaiters();
    replyQuota.resumeWaiters();
    inputQuota.resumeWaiters();
    // An eviction releases memory, which schedules the next call.
    if (!accountsWithUnsentBytes.isEmpty()) {
      evictLargest(account -> account.isSlowReader() && account.holdsAwaitedMemory());
    }
    scheduleTick();
  }

  private void scheduleTick() {
    if (!isTickScheduled && (!accountsWithUnsentBytes.isEmpty() || inputQuota.needsTicks())) {
      isTickScheduled = true;
      scheduler.schedule(TICK_NANOS, this::runTick);
    }
  }

  private void runTick() {
    isTickScheduled = false;
    tickCount++;
    inputQuota.recordTick();
    Set<InputQuota.Share> slowUploads = inputQuota.selectSlowUploadsToCancel();
    if (!slowUploads.isEmpty()) {
      accounts.stream()
          .filter(account -> slowUploads.contains(account.input))
          .toList()
          .forEach(account -> account.uploadCanceller.run());
    }
    uploadingAccounts.stream()
        .filter(Account::isBlockingUpload)
        .toList()
        .forEach(account -> account.uploadCanceller.run());
    scheduleResume();
  }

  private Optional<Account> findLargestInputWaiter() {
    return accounts.stream()
        .filter(account -> account.input.isWaiting())
        .max(Comparator.comparingLong(account -> account.input.getHeldBytes()));
  }

  private void evictLargest(Predicate<Account> filter) {
    Optional<Account> largest =
        accountsWithUnsentBytes.stream()
            .filter(filter)
            .max(Comparator.comparingLong(account -> account.unsentBytes));
    largest.ifPresent(Account::evict);
  }

  /** The memory of one connection. Its requests in flight are released also after it has closed. */
  public final class Account {
    /** For the records of writes. */
    public final Quota.Share writes;

    /** For the results of reads: see {@link #computeResultBytes}. */
    public final Quota.Share reads;

    /** For the repetitions of truncated reads; see {@link #tryAcquireWholeRead}. */
    public final Quota.Share wholeReads;

    public final ReadLimit readLimit = new ReadLimit();

    /** For this connection's requests, which it attributes to their principal. */
    public final Backend backend;

    public final AdmissionClock admissionClock;

    private final AuditedBackend auditedBackend;
    private final InputQuota.Share input;
    private final SocketQuota.Share socket;
    private final Channel channel;

    private Runnable uploadCanceller = this::evict;
    private IntSupplier replicaSetPredictor = () -> Quota.NO_SET;
    private boolean isUploading;

    /** Whether admitted requests keep their memory until the client reads. */
    private boolean isWholeReadDeferred;

    /** The input that has arrived since tick {@link #progressTick}. */
    private long progressBytes;

    private long progressTick;
    private boolean hasUnreadReplies;
    private long unsentBytes;
    private long pinnedInputBytes;

    /** The output's length in tick {@link #markTick}; the mark moves on when that much is sent. */
    private long markOffset;

    private long markTick;
    private boolean isClosed;

    private Account(Channel channel, Runnable onResume) {
      this.channel = channel;
      auditedBackend =
          new AuditedBackend(
              getBackend(), ConnectionAudit.forChannel(channel), new SequentialWriteDetector(), 0);
      backend = auditedBackend;
      admissionClock = new AdmissionClock(scheduler, onResume);
      socket = socketQuota.new Share(channel);
      input =
          inputQuota
          .new Share(onResume, () -> writeQuota.hasWaiters(replicaSetPredictor.getAsInt()));
      writes = writeQuota.new Share(onResume);
      reads = replyQuota.new Share(onResume);
      wholeReads = replyQuota.new Share(onResume);
    }

    /** Returns {@link #backend} for a request that has waited for {@code waitedNanos}. */
    public Backend getBackendAfterWait(long waitedNanos) {
      return auditedBackend.withWaitedNanos(waitedNanos);
    }

    /** Gives up the wait of an expired request, counts its records, and returns its failure. */
    public LumenException refuseExpiredRequest(boolean isWrite, int recordCount) {
      writes.cancelWait();
      reads.cancelWait();
      getBackend().recordRefusal(isWrite, recordCount);
      return AdmissionClock.createRefusal();
    }

    /** Returns whether the socket may be read. If not, the connection is resumed when it may. */
    public boolean requestRead() {
      return input.requestRead();
    }

    /**
     * Acquires memory of {@link #wholeReads}, or returns false. Like a new request, the read first
     * waits until the client has taken its earlier replies.
     */
    public boolean tryAcquireWholeRead(long byteCount) {
      isWholeReadDeferred = !channel.isWritable();
      if (isWholeReadDeferred) {
        wholeReads.cancelWait();
        return false;
      }
      return wholeReads.tryAcquire(byteCount, Quota.WHOLE_READS);
    }

    public boolean isClosed() {
      return isClosed;
    }

    /** Returns whether memory is free for input that the connection cannot execute yet. */
    public boolean hasRoomForReadAhead() {
      return input.hasRoomForReadAhead();
    }

    /** Sets what answers a stalled upload with an error, and releases its input. */
    public void setUploadCanceller(Runnable canceller) {
      uploadCanceller = canceller;
    }

    /** {@code predictor} returns the set index of an incomplete write, or {@link Quota#NO_SET}. */
    public void setReplicaSetPredictor(IntSupplier predictor) {
      replicaSetPredictor = predictor;
    }

    /** Records a read from the socket, before its requests are executed. */
    public void recordInput(int byteCount) {
      input.recordInput(byteCount);
      progressBytes += byteCount;
    }

    /**
     * Records whether the connection has started all its complete requests and may read more. It
     * follows {@link #setInputBytes}.
     */
    public void setAwaitingInput(boolean isAwaiting) {
      if (!isUploading || progressBytes >= MIN_UPLOAD_PROGRESS_BYTES) {
        progressTick = tickCount;
        progressBytes = 0;
      }
      setUploading(
          isAwaiting
              && (input.getHeldBytes() - pinnedInputBytes > MIN_UPLOAD_PROGRESS_BYTES
                  || input.isExemptByAnnouncedSize()));
    }

    private void setUploading(boolean isNowUploading) {
      if (isNowUploading && !isUploading) {
        uploadingAccounts.add(this);
      } else if (!isNowUploading && isUploading) {
        uploadingAccounts.remove(this);
      }
      isUploading = isNowUploading;
    }

    private boolean isBlockingUpload() {
      return tickCount - progressTick > SLOW_READER_TICKS && input.blocksWaiters();
    }

    /** Resumes or pauses the reading of the socket. The call may close the channel. */
    public void setReading(boolean isReading) {
      channel.config().setAutoRead(isReading);
      chargeSocket();
    }

    private void chargeSocket() {
      while (!isClosed && !socket.tryCharge(!channel.config().isAutoRead(), isOutputBlocked())) {
        // The client that has left its replies unread for the longest time goes first.
        accountsWithUnsentBytes.stream()
            .filter(Account::isOutputBlocked)
            .min(Comparator.comparingLong(account -> account.markTick))
            .orElse(this)
            .evict();
      }
    }

    /** Shorter replies may only be waiting for the other replies of their packet. */
    private boolean isOutputBlocked() {
      return unsentBytes >= MAX_DEFERRED_REPLY_BYTES;
    }

    /** Returns whether the connection waits for this node's memory, and not for its client. */
    public boolean isWaiting() {
      return input.isWaiting() || writes.isWaiting() || reads.isWaiting();
    }

    /** Returns whether a buffer may be allocated before its input has arrived. */
    public boolean mayPreallocate() {
      return input.hasRoomForLargeRead();
    }

    /** Records the memory of the buffered input. The call may close any channel, this one too. */
    public void setInputBytes(long byteCount) {
      setInputBytes(byteCount, 0);
    }

    /** The same, if the current request is expected to have {@code announcedBytes}. */
    public void setInputBytes(long byteCount, long announcedBytes) {
      if (isClosed) {
        return;
      }
      boolean isGrowingWhilePaused =
          byteCount > Math.max(input.getHeldBytes(), Quota.SMALL_REQUEST_BYTES)
              && !channel.config().isAutoRead();
      input.setHeldBytes(byteCount, announcedBytes);
      // Netty reads a socket to its end once the client has closed its side, paused or not.
      long maxBytes =
          limits.getMaxInputBytes() + (long) accounts.size() * INPUT_BYTES_PER_CONNECTION;
      if (isGrowingWhilePaused && inputQuota.getUsedBytes() > maxBytes) {
        evict();
      }
      while (!isClosed && inputQuota.getUsedBytes() > limits.getMaxTotalInputBytes()) {
        findLargestInputWaiter().orElse(this).evict();
      }
    }

    /**
     * Records how much of the input belongs to a request in progress. That part stays charged after
     * the channel has closed, until the next call.
     */
    public void setPinnedInputBytes(long byteCount) {
      pinnedInputBytes = byteCount;
      if (isClosed) {
        input.setHeldBytes(byteCount, 0);
      }
    }

    /**
     * Records the bytes of all replies so far, and how many of them the socket has taken. The call
     * may close any channel, this one too.
     */
    public void setOutputBytes(long writtenByteCount, long sentByteCount) {
      setOutputBytes(writtenByteCount, writtenByteCount, sentByteCount);
    }

    /** The same, if the connection itself defers the replies beyond {@code flushedByteCount}. */
    public void setOutputBytes(long writtenByteCount, long flushedByteCount, long sentByteCount) {
      if (isClosed) {
        return;
      }
      hasUnreadReplies = sentByteCount < flushedByteCount;
      if (sentByteCount >= markOffset) {
        markOffset = flushedByteCount;
        markTick = tickCount;
      }
      setUnsentBytes(writtenByteCount - sentByteCount);
      chargeSocket();
      // Only reads reserve their replies beforehand.
      while (replyQuota.getRetainedBytes() > limits.getMaxUnsentBytes()) {
        evictLargest(_ -> true);
      }
    }

    private void setUnsentBytes(long byteCount) {
      if (byteCount > 0 && unsentBytes == 0) {
        accountsWithUnsentBytes.add(this);
        scheduleTick();
      } else if (byteCount == 0 && unsentBytes > 0) {
        accountsWithUnsentBytes.remove(this);
      }
      replyQuota.addRetainedBytes(byteCount - unsentBytes);
      unsentBytes = byteCount;
    }

    /** Returns whether others wait for memory that only this client's reading would release. */
    private boolean holdsAwaitedMemory() {
      return ((isWholeReadDeferred || replyQuota.isBlockedByRetainedBytes())
              && replyQuota.hasOtherWaiters(reads, wholeReads))
          || (isWholeReadDeferred
              && writes.getHeldBytes() > 0
              && writeQuota.hasOtherWaiters(writes))
          || (inputQuota.hasWaiters() && input.getHeldBytes() > 0);
    }

    private boolean isSlowReader() {
      return hasUnreadReplies && tickCount - markTick > SLOW_READER_TICKS;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The close is immediate.
    private void evict() {
      evictionCount++;
      LOG.warn(
          "Client buffers are full; closing a connection: remoteAddress={}, inputBytes={}, unsentBytes={}",
          channel.remoteAddress(),
          input.getHeldBytes(),
          unsentBytes);
      close();
      // Bypasses the TLS handler, which would keep the unsent replies until its close_notify is
      // sent.
      channel.pipeline().firstContext().close();
    }

    private void close() {
      if (!isClosed) {
        isClosed = true;
        accounts.remove(this);
        socket.release();
        admissionClock.close();
        input.setHeldBytes(pinnedInputBytes, 0);
        setUnsentBytes(0);
        setUploading(false);
        writes.cancelWait();
        reads.cancelWait();
        wholeReads.cancelWait();
      }
    }
  }
}
