package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.simulation.SimulatedThread;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A connection to the RESP or HTTP port of a node, whose handlers run on the node's simulated event
 * loop. Requests arrive in random fragments.
 */
final class PortChannel extends EmbeddedChannel {
  private static final long MAX_FRAGMENT_DELAY_NANOS = MILLISECONDS.toNanos(1);

  private final SimulatedThread eventLoop;
  private final RandomGenerator random;
  private final Consumer<ByteBuf> receiver;
  private final ByteBuf unsentBytes = Unpooled.buffer();
  private boolean isTaskScheduled;

  /** {@code receiver} gets the node's output in a task of its own, and releases it. */
  PortChannel(SimulatedThread eventLoop, RandomGenerator random, Consumer<ByteBuf> receiver) {
    this.eventLoop = eventLoop;
    this.random = random;
    this.receiver = receiver;
    freezeTime();
    config().setAllocator(new UnpooledByteBufAllocator(false, true));
  }

  void sendBytes(byte[] bytes) {
    if (!unsentBytes.isReadable()) {
      eventLoop.execute(this::deliverFragment);
    }
    unsentBytes.writeBytes(bytes);
  }

  private void deliverFragment() {
    int byteCount = unsentBytes.readableBytes();
    byte[] fragment = new byte[random.nextBoolean() ? byteCount : 1 + random.nextInt(byteCount)];
    unsentBytes.readBytes(fragment).discardReadBytes();
    if (unsentBytes.isReadable()) {
      eventLoop.schedule(random.nextLong(MAX_FRAGMENT_DELAY_NANOS), this::deliverFragment);
    }
    writeInbound(Unpooled.wrappedBuffer(fragment));
  }

  /** Call it after each task of the event loop, which may have given the channel work. */
  void scheduleTasks() {
    if (!isTaskScheduled && (hasPendingTasks() || !outboundMessages().isEmpty())) {
      isTaskScheduled = true;
      eventLoop.execute(this::runTasks);
    }
  }

  private void runTasks() {
    isTaskScheduled = false;
    super.runPendingTasks();
    for (ByteBuf output = readOutbound(); output != null; output = readOutbound()) {
      receiver.accept(output);
    }
  }

  /** The handlers need an IP address, but no socket is opened. */
  @Override
  protected SocketAddress remoteAddress0() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  @Override
  protected SocketAddress localAddress0() {
    return remoteAddress0();
  }

  /** The superclass calls this within a flush, which would reenter the handlers. */
  @Override
  public void runPendingTasks() {}
}
