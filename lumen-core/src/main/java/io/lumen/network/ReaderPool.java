package io.lumen.network;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The threads of a {@link ParallelStage}: an event loop and its workers. Each one reads, decrypts
 * and processes a group of frames by itself, so that no record moves between caches. The workers
 * sleep while there is no input for them.
 *
 * <p>Invariant: an input returns to the queue only after its frames have a ticket, so the frames of
 * one connection keep their order.
 */
public final class ReaderPool {
  /** A group of this size stays in the L2 cache until its records are in the table and the log. */
  private static final int GROUP_BYTES = 256 << 10;

  /** The direct buffers of one thread. */
  public static final int THREAD_BUFFER_BYTES =
      SocketInput.READ_BYTES + GROUP_BYTES + SocketInput.RESERVE_BYTES;

  /** Smaller groups would cost more for each record than they gain at the end of a phase. */
  private static final int MIN_GROUP_BYTES = 64 << 10;

  private static final int MIN_READ_BYTES = 16 << 10;

  /** Less input than this does not repay the wake-up of another worker. */
  private static final int MIN_BYTES_PER_THREAD = 128 << 10;

  /** All threads aim to end after this time, because commits and timers wait for the phase. */
  private static final long MAX_PHASE_NANOS = TimeUnit.MICROSECONDS.toNanos(2000);

  private final int threadCount;
  private final ExecutorService workerPool;
  private final int maxPhaseBytes;
  private final List<Reader> readers = new ArrayList<>();
  private volatile boolean isStopped;

  // The monitor of this object guards the further fields.
  private final ArrayDeque<SocketInput> queue = new ArrayDeque<>();

  /** The one that has worked last comes first, because its caches are warm. */
  private final ArrayDeque<Reader> idleReaders = new ArrayDeque<>();

  private int busyCount;
  private int maxReadBytes;
  private int remainingBytes;
  private long deadlineNanos;

  /** A phase reads about {@code maxPhaseBytes} at most. */
  public ReaderPool(int workerCount, int maxPhaseBytes) {
    threadCount = workerCount + 1;
    workerPool = WorkerThreads.startFixedPool("lumen-worker", workerCount);
    this.maxPhaseBytes = maxPhaseBytes;
  }

  /** Returns the number of workers, plus one for the event loop. */
  int getThreadCount() {
    return threadCount;
  }

  /** Starts a phase, runs the flushes, and returns when the frames of all inputs are processed. */
  void readInputs(ParallelStage stage, List<SocketInput> inputs, DeferredFlushes flushes) {
    if (readers.isEmpty()) {
      startWorkers(stage);
    }
    // The frames that the previous phase has read in part take some of the stage's capacity.
    int stageBytes = stage.startPhase(threadCount) / 8 * 7;
    int phaseBytes = stageBytes == 0 ? maxPhaseBytes : Math.min(stageBytes, maxPhaseBytes);
    long expectedBytes = inputs.stream().mapToLong(SocketInput::getPreviousPhaseBytes).sum();
    int workerCount = (int) Math.min(inputs.size(), expectedBytes / MIN_BYTES_PER_THREAD);
    synchronized (this) {
      queue.addAll(inputs);
      maxReadBytes = Math.max(MIN_READ_BYTES, phaseBytes / inputs.size());
      remainingBytes = phaseBytes;
      deadlineNanos = System.nanoTime() + MAX_PHASE_NANOS;
    }
    wakeReaders(workerCount);
    stage.releaseGroups();
    flushes.flushChannels();
    Reader loop = readers.get(0);
    for (loop.processGroups(); !tryEndPhase(loop); loop.processGroups()) {
      loop.waitForSignal();
    }
  }

  private void startWorkers(ParallelStage stage) {
    for (int index = 0; index < threadCount; index++) {
      readers.add(new Reader(stage, index));
    }
    readers.get(0).thread = Thread.currentThread();
    readers.subList(1, threadCount).forEach(reader -> workerPool.execute(reader::runWorker));
  }

  void stopWorkers() {
    isStopped = true;
    readers.forEach(Reader::signalThread);
    workerPool.shutdown();
  }

  private void wakeReaders(int count) {
    for (Reader reader; count > 0 && (reader = pollIdleReader()) != null; count--) {
      reader.signalThread();
    }
  }

  private synchronized @Nullable Reader pollIdleReader() {
    return queue.isEmpty() ? null : idleReaders.poll();
  }

  private synchronized boolean tryEndPhase(Reader loop) {
    boolean hasEnded = busyCount == 0 && queue.isEmpty();
    if (hasEnded) {
      idleReaders.remove(loop);
    }
    return hasEnded;
  }

  /** Returns the first input of the reader's next group, or registers it as idle. */
  private synchronized @Nullable SocketInput startGroup(Reader reader) {
    SocketInput input = pollInput();
    idleReaders.remove(reader);
    if (input == null) {
      idleReaders.push(reader);
    } else {
      busyCount++;
      double fittingBytes = (double) (deadlineNanos - System.nanoTime()) / reader.nanosPerByte;
      reader.groupBytes =
          Math.max(
              MIN_GROUP_BYTES, Math.min((int) fittingBytes, Math.min(remainingBytes, GROUP_BYTES)));
      remainingBytes -= reader.groupBytes;
    }
    return input;
  }

  /** Every input is read once, or those at the end of each poll could starve. */
  private synchronized @Nullable SocketInput pollInput() {
    if (remainingBytes <= 0 || deadlineNanos - System.nanoTime() < MAX_PHASE_NANOS / 16) {
      queue.removeIf(input -> input.getPhaseBytes() > 0);
    }
    return queue.poll();
  }

  /** Inputs with priority are read first, until they have taken half of the phase's limit. */
  private synchronized void returnInputs(List<SocketInput> inputs, int unusedBytes) {
    remainingBytes += unusedBytes;
    for (SocketInput input : inputs) {
      if (input.hasPriority() && input.getPhaseBytes() < maxPhaseBytes / 2) {
        queue.addFirst(input);
      } else {
        queue.addLast(input);
      }
    }
  }

  /** Returns whether no thread has a group now. */
  private synchronized boolean endGroup() {
    return --busyCount == 0;
  }

  /** The state of one thread. Index 0 is the event loop. */
  private final class Reader {
    volatile @Nullable Thread thread;
    private final ParallelStage stage;
    private final int index;
    private final List<SocketInput> backloggedInputs = new ArrayList<>();
    private final ByteBuffer ciphertext = ByteBuffer.allocateDirect(SocketInput.READ_BYTES);
    private final ByteBuffer frames =
        ByteBuffer.allocateDirect(GROUP_BYTES + SocketInput.RESERVE_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);

    /** A moving average over this thread's groups. */
    double nanosPerByte = 1;

    /** The input that the current group has reserved. */
    int groupBytes;

    private volatile boolean isSignaled;

    Reader(ParallelStage stage, int index) {
      this.stage = stage;
      this.index = index;
    }

    private void runWorker() {
      thread = Thread.currentThread();
      while (!isStopped) {
        processGroups();
        waitForSignal();
      }
    }

    void signalThread() {
      isSignaled = true;
      LockSupport.unpark(thread);
    }

    /** A worker sleeps at once, because no other thread waits for one that has no group. */
    void waitForSignal() {
      if (index == 0) {
        BusyWait.tryWaitUntil(() -> isSignaled);
      }
      while (!isSignaled) {
        LockSupport.park(this);
      }
      isSignaled = false;
    }

    /** Returns when the queue is empty. */
    void processGroups() {
      for (SocketInput input; (input = startGroup(this)) != null; ) {
        long startNanos = System.nanoTime();
        int readBytes = readGroup(input);
        stage.takeTicket(index);
        returnInputs(backloggedInputs, groupBytes - readBytes);
        backloggedInputs.clear();
        wakeReaders(1);
        stage.processGroup(index);
        if (readBytes >= MIN_GROUP_BYTES / 2) {
          // The limit keeps a preemption from shrinking the next groups.
          double sample = (double) (System.nanoTime() - startNanos) / readBytes;
          nanosPerByte += (Math.min(sample, 2 * nanosPerByte) - nanosPerByte) / 8;
        }
        if (endGroup() && index > 0) {
          readers.get(0).signalThread();
        }
      }
    }

    /** Reads inputs until the group is full or the queue empty, and returns the bytes read. */
    private int readGroup(SocketInput firstInput) {
      frames.clear();
      int readBytes = 0;
      for (SocketInput input = firstInput; input != null; ) {
        int maxBytes = Math.min(maxReadBytes, groupBytes - Math.max(readBytes, frames.position()));
        readBytes -= input.getPhaseBytes();
        if (input.readFrames(frames, ciphertext, maxBytes, index)) {
          backloggedInputs.add(input);
        }
        readBytes += input.getPhaseBytes();
        boolean isFull =
            Math.max(readBytes, frames.position()) > groupBytes * 3 / 4 || stage.isGroupFull(index);
        input = isFull ? null : pollInput();
      }
      return readBytes;
    }
  }
}
