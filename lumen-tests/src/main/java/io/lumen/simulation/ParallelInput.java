package io.lumen.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.ParallelHandler;
import io.lumen.network.ParallelStage;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Passes a part of an event loop's input through the phases of its {@link ParallelStage}, as a
 * saturated node does. One thread plays all readers: it fills their groups with random runs of
 * frames, and processes them in the order of their tickets. So it shows no race within a group.
 */
final class ParallelInput {
  /** Frames collect for up to this long, as in the sockets of a busy node. */
  private static final long MAX_PHASE_DELAY_NANOS = MILLISECONDS.toNanos(3);

  private static final int GROUP_BYTES = 128 << 10;
  private static final int MAX_THREAD_COUNT = 4;

  private final SimulatedThread eventLoop;
  private final RandomGenerator random;
  private final List<ByteBuffer> groupBuffers;
  private final Map<SimulatedConnection, Input> inputs = new LinkedHashMap<>();

  /** The frames of one connection in one phase. */
  private static final class Input {
    final SimulatedConnection connection;
    final ParallelHandler handler;
    final ArrayDeque<ByteBuffer> unreadFrames = new ArrayDeque<>();
    final List<ByteBuffer> takenFrames = new ArrayList<>();
    final List<Runnable> completions = new ArrayList<>();
    final List<ByteBuffer> remainder = new ArrayList<>();

    Input(SimulatedConnection connection, ParallelHandler handler) {
      this.connection = connection;
      this.handler = handler;
    }

    /** Leaves all further frames to the event loop. */
    void block() {
      remainder.addAll(unreadFrames);
      unreadFrames.clear();
    }
  }

  ParallelInput(SimulatedThread eventLoop, RandomGenerator random) {
    this.eventLoop = eventLoop;
    this.random = random;
    groupBuffers =
        IntStream.range(0, random.nextInt(2, MAX_THREAD_COUNT + 1))
            .mapToObj(_ -> ByteBuffer.allocateDirect(GROUP_BYTES).order(ByteOrder.LITTLE_ENDIAN))
            .toList();
  }

  /** Returns false if the caller must deliver the frame. Only a write or a read starts a phase. */
  boolean tryAddFrame(SimulatedConnection connection, ParallelHandler handler, ByteBuffer bytes) {
    if (inputs.isEmpty()) {
      FrameType type = Frame.decode(bytes, 0).type();
      if ((type != FrameType.REPLICATE && type != FrameType.READ_RECORDS)
          || random.nextInt(3) == 0) {
        return false;
      }
      eventLoop.schedule(random.nextLong(MAX_PHASE_DELAY_NANOS), this::runPhase);
    }
    inputs.computeIfAbsent(connection, _ -> new Input(connection, handler)).unreadFrames.add(bytes);
    return true;
  }

  /** Delivers all collected frames. */
  void runPhase() {
    List<Input> phaseInputs = List.copyOf(inputs.values());
    inputs.clear();
    phaseInputs.stream().filter(it -> it.connection.isClosed()).forEach(Input::block);
    if (phaseInputs.isEmpty()) {
      return;
    }
    ParallelStage stage = phaseInputs.getFirst().handler.getStage();
    stage.startPhase(groupBuffers.size());
    List<Integer> threadIndexes = readGroups(stage, phaseInputs);
    stage.releaseGroups();
    for (; !threadIndexes.isEmpty(); threadIndexes = readGroups(stage, phaseInputs)) {
      threadIndexes.forEach(stage::processGroup);
      threadIndexes.forEach(index -> overwriteBodies(groupBuffers.get(index)));
    }
    stage.finishPhase();
    phaseInputs.forEach(input -> input.takenFrames.forEach(input.connection::reportTakenFrame));
    phaseInputs.forEach(input -> input.completions.forEach(Runnable::run));
    phaseInputs.forEach(input -> input.remainder.forEach(input.connection::deliverFrame));
  }

  /** Gives random threads a group and a ticket each, and returns them in that order. */
  private List<Integer> readGroups(ParallelStage stage, List<Input> phaseInputs) {
    List<Integer> idleIndexes =
        new ArrayList<>(IntStream.range(0, groupBuffers.size()).boxed().toList());
    Collections.shuffle(idleIndexes, random);
    List<Input> readable = new ArrayList<>(phaseInputs);
    readable.removeIf(input -> input.unreadFrames.isEmpty());
    List<Integer> threadIndexes = new ArrayList<>();
    while (!readable.isEmpty() && !idleIndexes.isEmpty()) {
      int threadIndex = idleIndexes.removeLast();
      do {
        readFrame(readable.get(random.nextInt(readable.size())), threadIndex);
        readable.removeIf(input -> input.unreadFrames.isEmpty());
      } while (!readable.isEmpty() && !stage.isGroupFull(threadIndex) && random.nextInt(4) != 0);
      stage.takeTicket(threadIndex);
      threadIndexes.add(threadIndex);
    }
    return threadIndexes;
  }

  private void readFrame(Input input, int threadIndex) {
    ByteBuffer buffer = groupBuffers.get(threadIndex);
    ByteBuffer bytes = input.unreadFrames.element();
    if (bytes.capacity() > buffer.remaining()) {
      input.block();
      return;
    }
    int offset = buffer.position();
    buffer.put(offset, bytes, 0, bytes.capacity()).position(offset + bytes.capacity());
    Frame frame = Frame.decodeInPlace(buffer, offset);
    Runnable completion = input.handler.tryAddFrame(frame, threadIndex);
    if (completion != null) {
      input.completions.add(completion);
      input.takenFrames.add(input.unreadFrames.remove());
    } else if (input.handler.mayOvertake(frame)) {
      input.remainder.add(input.unreadFrames.remove());
    } else {
      input.block();
    }
  }

  /** A real buffer is reused, so a completion that reads its frame's body must get garbage. */
  private static void overwriteBodies(ByteBuffer buffer) {
    byte[] garbage = new byte[buffer.position()];
    Arrays.fill(garbage, (byte) 0xDB);
    buffer.put(0, garbage).clear();
  }
}
