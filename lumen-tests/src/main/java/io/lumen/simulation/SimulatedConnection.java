package io.lumen.simulation;

import static java.util.Objects.requireNonNull;

import io.lumen.network.Address;
import io.lumen.network.Connection;
import io.lumen.network.ConnectionHandler;
import io.lumen.network.ParallelHandler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One end of a simulated TCP connection, with the stream that it sends.
 *
 * <p>Invariant: {@code acknowledgedBytes <= consumedBytes <= sentBytes}. A segment is transmitted
 * only if it starts within one socket buffer of {@code acknowledgedBytes}, which advances when the
 * peer's thread has consumed a frame and the reverse direction is not partitioned.
 */
final class SimulatedConnection implements Connection {
  /** An encoded frame, or the end of the stream if {@code bytes} is null. */
  private record Segment(
      long streamOffset, long arrivalNanos, boolean isPacketStart, @Nullable ByteBuffer bytes) {}

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final SimulatedThread thread;
  private final SimulatedProcess process;
  private final SimulatedHost remoteHost;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private final List<ByteBuffer> unflushedFrames = new ArrayList<>();
  private final ArrayDeque<Runnable> pausedInput = new ArrayDeque<>();
  private @Nullable SimulatedConnection peer;
  private @Nullable ConnectionHandler handler;
  private @Nullable ParallelHandler parallelHandler;
  private long connectNanos;
  private long lastInputNanos;
  private long sentBytes;
  private long consumedBytes;
  private long acknowledgedBytes;
  private long unflushedBytes;

  /** The end of the part of the stream that has been queued on the machines' links. */
  private long reservedBytes;

  /** The bytes of the frames that wait for this end's thread. */
  private long unreadBytes;

  private boolean isInputPaused;
  private boolean isAwaitingFlush;
  private boolean isTransmissionScheduled;
  private boolean isOutputShutDown;
  private boolean isClosed;

  SimulatedConnection(
      Simulation simulation,
      SimulatedNetwork network,
      SimulatedThread thread,
      SimulatedHost remoteHost) {
    this.simulation = simulation;
    this.network = network;
    this.thread = thread;
    this.process = thread.getProcess();
    this.remoteHost = remoteHost;
  }

  @Override
  public void send(Frame frame) {
    appendFrame(frame);
    sendPacket();
  }

  @Override
  public boolean enqueue(Frame frame) {
    appendFrame(frame);
    boolean isFirst = !isAwaitingFlush;
    isAwaitingFlush = true;
    return isFirst;
  }

  @Override
  public void flush() {
    isAwaitingFlush = false;
    sendPacket();
  }

  private void appendFrame(Frame frame) {
    unflushedFrames.add(encodeFrame(frame));
    unflushedBytes += frame.getSize();
  }

  /** Sends the unflushed frames with one delay. */
  private void sendPacket() {
    if (!unflushedFrames.isEmpty() && !isOutputShutDown && process.isAlive()) {
      thread.consumeCpu(CpuCosts.PACKET_NANOS + unflushedBytes * CpuCosts.SENT_BYTE_NANOS);
      long delayNanos = thread.getTaskNanos() + drawDelayNanos();
      long packetOffset = sentBytes;
      for (ByteBuffer bytes : unflushedFrames) {
        process.getSentFrames().recordMessage(bytes.capacity());
        appendSegment(sentBytes, delayNanos, sentBytes == packetOffset, bytes);
        sentBytes += bytes.capacity();
      }
    }
    unflushedFrames.clear();
    unflushedBytes = 0;
  }

  @Override
  public void setParallelHandler(ParallelHandler newHandler) {
    parallelHandler = newHandler;
  }

  @Override
  public void setInputPaused(boolean isPaused) {
    isInputPaused = isPaused;
    if (!isPaused && !pausedInput.isEmpty()) {
      simulation.schedule(0, this::dispatchPausedInput);
    }
  }

  private void dispatchPausedInput() {
    while (!isInputPaused && !pausedInput.isEmpty()) {
      thread.dispatchInput(this, pausedInput.remove());
    }
  }

  private void deliverInput(Runnable input) {
    if (isInputPaused || !pausedInput.isEmpty()) {
      pausedInput.add(input);
    } else {
      thread.dispatchInput(this, input);
    }
  }

  @Override
  public boolean hasInputBacklog() {
    return 2 * unreadBytes >= network.getSocketBufferBytes();
  }

  @Override
  public long getInputIdleNanos() {
    return simulation.getNanos() - lastInputNanos;
  }

  @Override
  public long getQueuedBytes() {
    return unflushedBytes + Math.max(0, sentBytes - getWindowEnd());
  }

  @Override
  public void close() {
    closeWithReason("Closed locally");
  }

  @Override
  public long getConnectNanos() {
    return connectNanos;
  }

  void setConnectNanos(long nanos) {
    connectNanos = nanos;
  }

  long getUnacknowledgedBytes() {
    return sentBytes - consumedBytes;
  }

  SimulatedHost getLocalHost() {
    return process.getHost();
  }

  Address getRemoteAddress() {
    return remoteHost.address;
  }

  void setHandler(ConnectionHandler newHandler) {
    handler = newHandler;
  }

  /** Completes the handshake. Each end is opened before any frame can reach it. */
  void accept(SimulatedConnection initiator, Supplier<? extends ConnectionHandler> handlerFactory) {
    peer = initiator;
    initiator.peer = this;
    process.addConnection(this);
    initiator.process.addConnection(initiator);
    initiator.thread.dispatch(() -> requireNonNull(initiator.handler).onOpened(initiator));
    thread.dispatch(
        () -> {
          handler = handlerFactory.get();
          handler.onOpened(this);
        });
  }

  /** Discards the frames in transit in both directions, and closes both ends. */
  void reset() {
    shutDownOutput(false);
    requireNonNull(peer).shutDownOutput(false);
  }

  /** Ends the stream, after the frames that the kernel has accepted if {@code isFlushed}. */
  void shutDownOutput(boolean isFlushed) {
    long windowEnd = isFlushed ? getWindowEnd() : 0;
    segments.removeIf(segment -> segment.bytes() == null || segment.streamOffset() >= windowEnd);
    isOutputShutDown = true;
    appendSegment(0, drawDelayNanos(), true, null);
  }

  /** Loses the frames in transit, without notifying the peer. */
  void discardOutput() {
    segments.clear();
  }

  void scheduleTransmission(long delayNanos) {
    if (!isTransmissionScheduled && !segments.isEmpty()) {
      isTransmissionScheduled = true;
      simulation.schedule(delayNanos, this::transmitSegment);
    }
  }

  private long drawDelayNanos() {
    return network.drawReliableDelayNanos(process.getAddress(), remoteHost.address);
  }

  private long getWindowEnd() {
    if (remoteHost.canReach(getLocalHost())) {
      acknowledgedBytes = consumedBytes;
    }
    return acknowledgedBytes + network.getSocketBufferBytes();
  }

  private void appendSegment(
      long streamOffset, long delayNanos, boolean isPacketStart, @Nullable ByteBuffer bytes) {
    segments.add(
        new Segment(streamOffset, simulation.getNanos() + delayNanos, isPacketStart, bytes));
    if (segments.size() == 1 || bytes == null) {
      scheduleTransmission(delayNanos);
    }
  }

  private void transmitSegment() {
    isTransmissionScheduled = false;
    Segment segment = segments.peek();
    if (segment == null) {
      return;
    }
    if (segment.arrivalNanos() <= simulation.getNanos() && !tryDelivery(segment)) {
      return;
    }
    if (!segments.isEmpty()) {
      scheduleTransmission(segments.element().arrivalNanos() - simulation.getNanos());
    }
  }

  /** Returns false if the first segment must wait for the network or for the peer's thread. */
  private boolean tryDelivery(Segment segment) {
    SimulatedConnection receiver = requireNonNull(peer);
    boolean isWindowFull = segment.streamOffset() >= getWindowEnd() && receiver.process.isAlive();
    if (!getLocalHost().canReach(remoteHost) || isWindowFull) {
      network.addStalledConnection(this);
      return false;
    }
    ByteBuffer bytes = segment.bytes();
    if (!receiver.process.isAlive()) {
      // The kernel has no such socket, possibly after a reboot, and answers with a reset.
      segments.clear();
      if (bytes != null && !receiver.isOutputShutDown) {
        receiver.shutDownOutput(false);
      }
    } else if (bytes == null) {
      segments.remove();
      receiver.deliverInput(receiver::receiveEndOfStream);
    } else if (reserveSlice(segment.streamOffset() + bytes.capacity())) {
      receiver.lastInputNanos = simulation.getNanos();
      return false;
    } else if (network.drawBoolean(network.getConditions().resetProbability())) {
      reset();
    } else {
      return tryFrameDelivery(receiver, bytes);
    }
    return true;
  }

  /** Returns whether the stream up to {@code endOffset} must wait for a limited link. */
  private boolean reserveSlice(long endOffset) {
    Bandwidth outboundLink = getLocalHost().getOutboundLink(remoteHost);
    Bandwidth inboundLink = remoteHost.inboundLink;
    if (reservedBytes >= endOffset || !(outboundLink.isLimited() || inboundLink.isLimited())) {
      reservedBytes = endOffset;
      return false;
    }
    long sliceBytes = Math.min(outboundLink.getSliceBytes(), inboundLink.getSliceBytes());
    long byteCount = Math.min(endOffset - reservedBytes, sliceBytes);
    reservedBytes += byteCount;
    scheduleTransmission(getLocalHost().reserveLinks(remoteHost, simulation.getNanos(), byteCount));
    return true;
  }

  private boolean tryFrameDelivery(SimulatedConnection receiver, ByteBuffer bytes) {
    Frame frame = Frame.decode(bytes, 0);
    FrameRule rule = network.findRule(process.getAddress(), remoteHost.address, frame);
    if (rule != null && rule.getAction() == FrameRule.Action.HOLD) {
      network.addStalledConnection(this);
      return false;
    }
    long packetNanos = segments.remove().isPacketStart() ? CpuCosts.PACKET_NANOS : 0;
    if (rule != null && rule.getAction() == FrameRule.Action.DROP) {
      consumedBytes += bytes.capacity();
      return true;
    }
    ByteBuffer delivered =
        rule == null ? bytes : encodeFrame(rule.rewriteFrame(Frame.decode(bytes, 0)));
    receiver.unreadBytes += bytes.capacity();
    receiver.lastInputNanos = simulation.getNanos();
    receiver.deliverInput(
        () -> {
          receiver.thread.consumeCpu(packetNanos + bytes.capacity() * CpuCosts.RECEIVED_BYTE_NANOS);
          receiver.unreadBytes -= bytes.capacity();
          consumedBytes += bytes.capacity();
          if (!segments.isEmpty()) {
            scheduleTransmission(segments.element().arrivalNanos() - simulation.getNanos());
          }
          receiver.receiveFrame(delivered);
        });
    return true;
  }

  private void receiveFrame(ByteBuffer bytes) {
    ParallelInput parallelInput = thread.getParallelInput();
    if (parallelInput == null
        || parallelHandler == null
        || !parallelInput.tryAddFrame(this, parallelHandler, bytes)) {
      deliverFrame(bytes);
    }
  }

  private void receiveEndOfStream() {
    ParallelInput parallelInput = thread.getParallelInput();
    if (parallelInput != null) {
      parallelInput.runPhase();
    }
    closeWithReason("Closed by the peer");
  }

  void reportTakenFrame(ByteBuffer bytes) {
    recordReceivedFrame(bytes);
    if (handler instanceof TakenFrameListener listener) {
      listener.onTakenFrame(Frame.decode(bytes, 0));
    }
  }

  private void recordReceivedFrame(ByteBuffer bytes) {
    process.getReceivedFrames().recordMessage(bytes.capacity());
    network.recordTrace(bytes);
  }

  boolean isClosed() {
    return isClosed;
  }

  @SuppressWarnings("ByteBufferBackingArray") // The sender allocated the buffer for this frame.
  void deliverFrame(ByteBuffer bytes) {
    if (isClosed) {
      return;
    }
    recordReceivedFrame(bytes);
    ByteBuffer received = network.moveToReceiveBuffer(bytes);
    try {
      Frame.readSize(received, 0, Frame.MAX_BODY_BYTES);
      requireNonNull(handler).onFrame(Frame.decode(received, 0));
    } catch (ProtocolException exception) {
      closeWithReason(exception.toString());
    }
    // A real receive buffer is reused, so a handler that retains the body must read garbage.
    Arrays.fill(bytes.array(), (byte) 0xDB);
    received.put(0, bytes.array());
  }

  private void closeWithReason(String reason) {
    if (isClosed || !process.isAlive()) {
      return;
    }
    sendPacket();
    isClosed = true;
    process.removeConnection(this);
    if (!isOutputShutDown) {
      shutDownOutput(true);
    }
    thread.execute(() -> requireNonNull(handler).onClosed(reason));
  }

  private static ByteBuffer encodeFrame(Frame frame) {
    ByteBuffer bytes = ByteBuffer.allocate(frame.getSize()).order(ByteOrder.LITTLE_ENDIAN);
    frame.encode(bytes, 0);
    return bytes;
  }
}
