package io.lumen.network;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets workers read, decrypt and index the input of {@link NettyConnection}s one turn ahead, while
 * the event loop is saturated. Otherwise Netty reads the sockets, and no other thread wakes. See
 * journal/decisions/node-threads.md.
 *
 * <p>A turn joins the reads of the previous turn, polls, and delivers the joined input. The reads
 * of the readable sockets start when the workers have applied its writes, and so overlap with the
 * steps that only the event loop can run. The channels stay on the event loop.
 *
 * <p>Invariants: no read runs while Netty handles an event, or after its channel has left epoll,
 * which precedes the close of the descriptor. A connection's input is delivered before Netty reads
 * more of it.
 */
final class ReadAheadHandler extends ForwardingIoHandler {
  /** Bounds the time until the loop runs its tasks, while many senders each have little input. */
  private static final int MAX_READS_PER_TURN = 64;

  /** A turn ends when less than this is free. */
  private static final int MIN_FREE_BYTES = 2 * BulkTls.MAX_RECORD_BYTES;

  /** Less input than this does not repay the wake-up of another worker. */
  private static final int MIN_BYTES_PER_WORKER = 128 << 10;

  private final Executor eventLoop;
  private final WorkerThreads workers;
  private final BooleanSupplier isSaturated;
  private final ReadAheadBuffers buffers;

  /** The sockets with a read that {@link #job} runs, or that waits for delivery. */
  private List<Socket> readingSockets = new ArrayList<>();

  /** The sockets that this turn's polls have found readable. */
  private List<Socket> readableSockets = new ArrayList<>();

  private WorkerThreads.@Nullable Job job;
  private boolean isEnabled;

  /** {@code isSaturated} is asked once in each turn. */
  ReadAheadHandler(
      IoHandler delegate,
      Executor eventLoop,
      WorkerThreads workers,
      BooleanSupplier isSaturated,
      ReadAheadBuffers buffers) {
    super(delegate);
    this.eventLoop = eventLoop;
    this.workers = workers;
    this.isSaturated = isSaturated;
    this.buffers = buffers;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return super.register(new Socket((EpollIoHandle) handle));
  }

  /** The result is not 0 while a read is in flight, so the loop does not sleep on that input. */
  @Override
  public int run(IoHandlerContext context) {
    isEnabled = isSaturated.getAsBoolean();
    joinReads();
    buffers.startTurn();
    int eventCount = super.run(readingSockets.isEmpty() ? context : NON_BLOCKING);
    // A poll returns a limited number of sockets, and the next one continues with the others.
    for (int previousCount = 0;
        readableSockets.size() - previousCount >= Network.NODE_SOCKETS_PER_TURN / 2
            && hasCapacity(); ) {
      previousCount = readableSockets.size();
      super.run(NON_BLOCKING);
    }
    List<Socket> joinedSockets = readingSockets;
    readingSockets = readableSockets;
    readableSockets = joinedSockets;
    eventCount += joinedSockets.size();
    joinedSockets.forEach(Socket::deliverInput);
    joinedSockets.clear();
    readingSockets.forEach(Socket::advanceRead);
    deferReads();
    return eventCount;
  }

  @Override
  public void destroy() {
    buffers.releaseArenas();
    super.destroy();
  }

  private boolean hasCapacity() {
    return buffers.getFreeBytes() >= MIN_FREE_BYTES && readableSockets.size() < MAX_READS_PER_TURN;
  }

  private void deferReads() {
    List<SocketRead> reads = new ArrayList<>();
    for (Socket socket : readingSockets) {
      if (socket.currentRead != null) {
        socket.currentRead.locateFirstFrame();
        reads.add(socket.currentRead);
      }
    }
    if (!reads.isEmpty()) {
      int workerCount = Math.min(reads.size(), 1 + buffers.getUsedBytes() / MIN_BYTES_PER_WORKER);
      job = workers.deferTasks(reads.size(), workerCount, index -> reads.get(index).readSocket());
      // Follows the task that applies this turn's writes, which may start the reads sooner.
      eventLoop.execute(workers::startDeferredJob);
    }
  }

  private void joinReads() {
    if (job != null) {
      job.join();
      job = null;
    }
  }

  /** One registered channel, which intercepts its events. */
  private final class Socket implements EpollIoHandle {
    private final EpollIoHandle delegate;

    /** The read that is in flight between two turns, until its delivery. */
    private @Nullable SocketRead currentRead;

    /** The read that this turn has added, until the earlier input is delivered. */
    private @Nullable SocketRead nextRead;

    Socket(EpollIoHandle delegate) {
      this.delegate = delegate;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      boolean isOnlyReadable = ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN);
      if (!(isEnabled && isOnlyReadable && (nextRead != null || tryAddRead()))) {
        deliverInput();
        if (registration.isValid()) {
          delegate.handle(registration, event);
        }
      }
    }

    private boolean tryAddRead() {
      Channel channel = ((Channel.Unsafe) delegate).voidPromise().channel();
      if (!hasCapacity()
          || !(channel.pipeline().last() instanceof NettyConnection connection)
          || !connection.canReadAhead()) {
        return false;
      }
      int byteCount =
          connection.getReadAheadBytes(buffers.getTurnBytes()) + BulkTls.MAX_RECORD_BYTES;
      ReadAheadBuffers.Allocation memory =
          buffers.allocateRead(channel.alloc(), Math.min(byteCount, buffers.getFreeBytes()));
      nextRead = new SocketRead(connection, fd(), channel.pipeline().get(BulkTls.class), memory);
      readableSockets.add(this);
      return true;
    }

    void deliverInput() {
      SocketRead read = currentRead;
      currentRead = null;
      if (read != null) {
        read.deliverInput();
      }
    }

    void advanceRead() {
      currentRead = nextRead;
      nextRead = null;
    }

    /** Discards the undelivered input, as the kernel does with that of a closed socket. */
    @Override
    public void unregistered() {
      for (SocketRead read : new SocketRead[] {currentRead, nextRead}) {
        if (read != null) {
          joinReads();
          read.discardInput();
        }
      }
      currentRead = null;
      nextRead = null;
      delegate.unregistered();
    }

    @Override
    public void registered() {
      delegate.registered();
    }

    @Override
    public FileDescriptor fd() {
      return delegate.fd();
    }

    @Override
    public void close() throws Exception {
      delegate.close();
    }
  }
}
