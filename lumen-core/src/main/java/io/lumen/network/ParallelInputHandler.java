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
import org.jspecify.annotations.Nullable;

/**
 * While the event loop is saturated, takes the readable {@link NettyConnection}s of each poll from
 * Netty, and runs one phase of their {@link ParallelStage} on them. Otherwise no other thread
 * wakes. The channels stay on the event loop. See journal/decisions/node-threads.md.
 *
 * <p>Invariant: Netty handles no event and no task during a phase. Only flushes overlap with it,
 * because they touch no protocol state.
 */
final class ParallelInputHandler extends ForwardingIoHandler {
  /** Bounds the time until the loop runs its tasks, while many senders each have little input. */
  private static final int MAX_SOCKETS_PER_PHASE = 64;

  private final ReaderPool readers;
  private final SaturationDetector detector;
  private final DeferredFlushes flushes = new DeferredFlushes();
  private final List<SocketInput> inputs = new ArrayList<>();
  private boolean isEnabled;

  ParallelInputHandler(IoHandler delegate, ReaderPool readers, SaturationDetector detector) {
    super(delegate);
    this.readers = readers;
    this.detector = detector;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return super.register(new Socket((EpollIoHandle) handle));
  }

  @Override
  public int run(IoHandlerContext context) {
    isEnabled = detector.isSaturated();
    boolean canBlock = flushes.isEmpty() && context.canBlock();
    detector.setSleeping(canBlock);
    int eventCount = super.run(canBlock ? context : NON_BLOCKING);
    detector.setSleeping(false);
    // A poll returns a limited number of sockets, and the next one continues with the others.
    for (int previousCount = 0;
        inputs.size() - previousCount >= Network.NODE_SOCKETS_PER_TURN / 2
            && inputs.size() < MAX_SOCKETS_PER_PHASE; ) {
      previousCount = inputs.size();
      super.run(NON_BLOCKING);
    }
    inputs.removeIf(input -> !input.isReadable());
    if (inputs.isEmpty()) {
      flushes.setEnabled(false);
      flushes.flushChannels();
    } else {
      runPhase();
    }
    return eventCount;
  }

  private void runPhase() {
    ParallelStage stage = inputs.get(0).getStage();
    try {
      inputs.forEach(SocketInput::startPhase);
      readers.readInputs(stage, inputs, flushes);
      stage.finishPhase();
      flushes.setEnabled(true);
      inputs.forEach(SocketInput::runCompletions);
      inputs.forEach(SocketInput::deliverRemainder);
    } catch (RuntimeException | Error e) {
      NettyScheduler.reportUncaught(e);
    }
    inputs.clear();
  }

  @Override
  public void destroy() {
    readers.stopWorkers();
    super.destroy();
  }

  /** One registered channel, which intercepts its events. */
  private final class Socket implements EpollIoHandle {
    private final EpollIoHandle delegate;
    private @Nullable SocketInput input;

    Socket(EpollIoHandle delegate) {
      this.delegate = delegate;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      detector.setSleeping(false);
      boolean isOnlyReadable = ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN);
      if (!(isEnabled && isOnlyReadable && tryAddInput())) {
        delegate.handle(registration, event);
      }
    }

    private boolean tryAddInput() {
      if (input == null) {
        Channel channel = ((Channel.Unsafe) delegate).voidPromise().channel();
        if (channel.pipeline().last() instanceof NettyConnection connection) {
          input = connection.createParallelInput(fd(), flushes);
        }
      }
      if (input == null || !input.isReadable()) {
        return false;
      } else if (!inputs.contains(input)) {
        inputs.add(input);
      }
      return true;
    }

    /** Precedes the close of the descriptor, which a failed flush may cause during a phase. */
    @Override
    public void unregistered() {
      if (input != null) {
        input.stopReading();
      }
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
