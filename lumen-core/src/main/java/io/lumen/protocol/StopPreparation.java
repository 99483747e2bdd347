package io.lumen.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The body of PREPARE_STOP: a home must fetch what it lacks of one replica set from homes that are
 * about to stop. The sender repeats it until the state is no longer {@link State#RUNNING}.
 *
 * @param checkId the same in each repetition, so that every pull began after the first request
 * @param partition any partition of the replica set
 * @param sourceDiskIds empty if the sender needs only {@link Reply#mayRefuseLargerValues}
 */
public record StopPreparation(long checkId, int partition, List<Long> sourceDiskIds) {
  /** Ordinals are wire codes: append only. A higher one takes precedence among several pulls. */
  public enum State {
    COMPLETE,
    RUNNING,
    FAILED,
    DISK_FULL
  }

  /** The answer of the home. */
  public record Reply(State state, boolean mayRefuseLargerValues) {
    public static Reply decode(ByteSource source) {
      return new Reply(source.getEnum(State.values()), source.getBoolean());
    }

    public ByteBuffer encode() {
      return new ByteSink().putByte(state.ordinal()).putBoolean(mayRefuseLargerValues).toBuffer();
    }
  }

  public static StopPreparation decode(ByteSource source) {
    long checkId = source.getLong();
    int partition = source.getUnsignedShort() % Partitions.COUNT;
    List<Long> sourceDiskIds = new ArrayList<>();
    while (source.hasRemaining()) {
      sourceDiskIds.add(source.getLong());
    }
    return new StopPreparation(checkId, partition, sourceDiskIds);
  }

  public ByteBuffer encode() {
    ByteSink sink = new ByteSink().putLong(checkId).putShort(partition);
    sourceDiskIds.forEach(sink::putLong);
    return sink.toBuffer();
  }
}
