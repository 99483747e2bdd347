package io.lumen.network;

import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input of one connection during the phases of a {@link ParallelStage}. One thread at a time
 * reads it. That touches only the descriptor, and the TLS engine, which has its own lock.
 *
 * <p>Invariant: each byte is either in a frame with a completion, or in {@link #remainder}.
 */
final class SocketInput {
  /** The ciphertext of one system call stays in the L2 cache. */
  static final int READ_BYTES = 64 << 10;

  /** Larger frames are left to the event loop. */
  private static final int MAX_FRAME_BYTES = 512 << 10;

  /** What {@link #readFrames} may add to its buffer beyond {@code maxBytes}. */
  static final int RESERVE_BYTES = MAX_FRAME_BYTES + BulkTls.MAX_RECORD_BYTES;

  private final NettyConnection connection;
  private final ParallelHandler handler;
  private final FileDescriptor socket;
  private final @Nullable BulkTls tls;
  private final List<Runnable> completions = new ArrayList<>();

  /** The input for the event loop. Its last {@link #unparsedBytes} may still go to the stage. */
  private ByteBuf remainder = Unpooled.EMPTY_BUFFER;

  private int unparsedBytes;

  /** Whether all further input of this phase goes to the event loop. */
  private boolean isBlocked;

  private int phaseBytes;
  private int previousPhaseBytes;
  private @Nullable Exception failure;
  private boolean isStopped;

  SocketInput(
      NettyConnection connection,
      ParallelHandler handler,
      FileDescriptor socket,
      @Nullable BulkTls tls) {
    this.connection = connection;
    this.handler = handler;
    this.socket = socket;
    this.tls = tls;
  }

  ParallelStage getStage() {
    return handler.getStage();
  }

  boolean hasPriority() {
    return connection.hasPriority();
  }

  int getPhaseBytes() {
    return phaseBytes;
  }

  int getPreviousPhaseBytes() {
    return previousPhaseBytes;
  }

  boolean isReadable() {
    return !isStopped && connection.acceptsInput();
  }

  /** Takes the connection's undelivered input. */
  void startPhase() {
    remainder = connection.takeUndeliveredInput();
    isBlocked = remainder.readableBytes() > MAX_FRAME_BYTES;
    unparsedBytes = isBlocked ? 0 : remainder.readableBytes();
    previousPhaseBytes = phaseBytes;
    phaseBytes = 0;
  }

  /** Waits for a read in progress. No thread uses the descriptor afterwards. */
  synchronized void stopReading() {
    isStopped = true;
  }

  /**
   * Reads up to {@code maxBytes}, and adds the frames to the thread's group. Their bodies end at
   * the new position of {@code frames}. It leaves the end of input to Netty.
   *
   * @return whether the socket should be read again in this phase
   */
  synchronized boolean readFrames(
      ByteBuffer frames, ByteBuffer ciphertext, int maxBytes, int threadIndex) {
    int frameStart = frames.position();
    int unparsedStart = remainder.writerIndex() - unparsedBytes;
    if (unparsedBytes > 0) {
      frames.put(remainder.nioBuffer(unparsedStart, unparsedBytes));
      remainder.writerIndex(unparsedStart);
    }
    boolean hasMore = !isStopped;
    try {
      for (int end = phaseBytes + maxBytes;
          hasMore && phaseBytes < end && !getStage().isGroupFull(threadIndex); ) {
        int requestedBytes = Math.min(READ_BYTES, end - phaseBytes);
        int byteCount = readSocket(frames, ciphertext, requestedBytes);
        phaseBytes += byteCount;
        hasMore = byteCount == requestedBytes;
        frameStart = addFrames(frames, frameStart, threadIndex);
      }
    } catch (IOException e) {
      failure = e;
      hasMore = false;
    }
    unparsedBytes = isBlocked ? 0 : frames.position() - frameStart;
    appendRemainder(frames, frameStart, frames.position() - frameStart);
    frames.position(frameStart);
    return hasMore && remainder.readableBytes() < connection.getMaxTurnBytes();
  }

  /** Returns the number of bytes taken from the socket. */
  private int readSocket(ByteBuffer frames, ByteBuffer ciphertext, int maxBytes)
      throws IOException {
    ByteBuffer buffer = tls == null ? frames : ciphertext.clear();
    int start = buffer.position();
    int byteCount = Math.max(0, socket.read(buffer, start, start + maxBytes));
    buffer.position(start + byteCount);
    if (tls != null && byteCount > 0) {
      tls.decrypt(buffer.flip(), frames);
    }
    return byteCount;
  }

  /** Offers the complete frames from {@code start} on, and returns the offset after the last. */
  private int addFrames(ByteBuffer frames, int start, int threadIndex) {
    int offset = start;
    try {
      while (!isBlocked && frames.position() - offset >= Frame.HEADER_BYTES) {
        int size = Frame.readSize(frames, offset, MAX_FRAME_BYTES - Frame.HEADER_BYTES);
        if (size > frames.position() - offset) {
          break;
        }
        Frame frame = Frame.decodeInPlace(frames, offset);
        Runnable completion = handler.tryAddFrame(frame, threadIndex);
        if (completion != null) {
          completions.add(completion);
        } else {
          appendRemainder(frames, offset, size);
          isBlocked = !handler.mayOvertake(frame);
        }
        offset += size;
      }
    } catch (ProtocolException e) {
      isBlocked = true; // The event loop decodes the frame again, and reports a malformed one.
    }
    return offset;
  }

  private void appendRemainder(ByteBuffer frames, int offset, int length) {
    if (length > 0) {
      if (remainder.maxCapacity() == 0) {
        remainder = connection.allocateBuffer(length);
      }
      remainder.writeBytes(frames.slice(offset, length));
    }
  }

  void runCompletions() {
    completions.forEach(Runnable::run);
  }

  void deliverRemainder() {
    ByteBuf input = remainder;
    remainder = Unpooled.EMPTY_BUFFER;
    connection.onParallelInput(input, phaseBytes, !completions.isEmpty());
    completions.clear();
    if (failure != null) {
      connection.closeAfterFailure(failure);
    } else if (tls != null && !isStopped && tls.isInboundDone()) {
      connection.onEndOfInput();
    }
  }
}
