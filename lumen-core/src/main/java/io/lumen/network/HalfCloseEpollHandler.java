package io.lumen.network;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Netty's epoll handler, corrected for connections whose client has closed its sending side.
 *
 * <p>Such a socket has an empty event mask. Netty (4.2.21 and 4.2.22) then removes it from epoll
 * but still counts it as added, so the next wait for writability fails with ENOENT and truncates
 * the reply. An edge-triggered mask without events keeps it added, and causes no repeated wake-ups.
 */
final class HalfCloseEpollHandler extends ForwardingIoHandler {
  private HalfCloseEpollHandler(IoHandler delegate) {
    super(delegate);
  }

  static IoHandlerFactory createFactory(int maxEventCount) {
    IoHandlerFactory factory =
        EpollIoHandler.newFactory(maxEventCount, DefaultSelectStrategyFactory.INSTANCE);
    return executor -> new HalfCloseEpollHandler(factory.newHandler(executor));
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return new Registration(super.register(handle));
  }

  private record Registration(IoRegistration delegate) implements IoRegistration {
    @Override
    public long submit(IoOps ops) {
      return delegate.submit(EpollIoOps.NONE.equals(ops) ? EpollIoOps.EPOLLET : ops);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // The signature is Netty's.
    public <T> T attachment() {
      return delegate.attachment();
    }

    @Override
    public boolean isValid() {
      return delegate.isValid();
    }

    @Override
    public boolean cancel() {
      return delegate.cancel();
    }
  }
}
