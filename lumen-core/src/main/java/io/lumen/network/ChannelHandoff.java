package io.lumen.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves a channel from the thread that ran its handshakes to the event loop that will use it. It is
 * the last handler until then; those before it withhold {@code channelActive} until they succeed.
 *
 * <p>Invariant: exactly one of the two callbacks runs, on the event loop, unless the channel never
 * connects. The handlers that {@code onMoved} adds see {@code channelActive}, and then all input
 * that followed the handshakes, in order.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
public final class ChannelHandoff extends ChannelInboundHandlerAdapter {
  private final EventLoop eventLoop;
  private final Runnable onMoved;
  private final Consumer<Throwable> onFailed;
  private final List<Object> earlyInput = new ArrayList<>();
  private @Nullable Throwable failure;
  private boolean isInputShutDown;
  private boolean isHandshaking = true;

  public ChannelHandoff(EventLoop eventLoop, Runnable onMoved, Consumer<Throwable> onFailed) {
    this.eventLoop = eventLoop;
    this.onMoved = onMoved;
    this.onFailed = onFailed;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    ReadSizer.forChannel(context.channel());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (isHandshaking) {
      isHandshaking = false;
      context.deregister().addListener(deregistration -> registerChannel(context));
    }
  }

  private void registerChannel(ChannelHandlerContext context) {
    Channel channel = context.channel();
    if (!channel.isActive()) {
      reportFailure();
      return;
    }
    eventLoop.register(
        channel
            .newPromise()
            .addListener(
                registration -> {
                  if (registration.isSuccess()) {
                    replayEvents(context);
                  } else {
                    reportFailure();
                  }
                }));
  }

  private void replayEvents(ChannelHandlerContext context) {
    onMoved.run();
    context.fireChannelActive();
    earlyInput.forEach(context::fireChannelRead);
    context.fireChannelReadComplete();
    if (isInputShutDown) {
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
    context.pipeline().remove(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    earlyInput.add(input);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputShutDown = true;
      if (isHandshaking) {
        context.close();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    Throwable cause = ChannelFailures.findCause(thrown);
    if (failure == null) {
      failure = cause;
    }
    context.close();
    ChannelFailures.reportIfUnexpected(cause);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (isHandshaking) {
      isHandshaking = false;
      reportFailure();
    }
  }

  private void reportFailure() {
    earlyInput.forEach(ReferenceCountUtil::release);
    Throwable cause = failure != null ? failure : new IOException("closed by the remote end");
    new NettyScheduler(eventLoop).execute(() -> onFailed.accept(cause));
  }
}
