package io.lumen.membership;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.util.List;
import java.util.stream.Stream;

/**
 * The pauses of one run of a node, by its own account.
 *
 * @param totalCount the pauses since the run began, so that a reader can tell which ones are new
 * @param latestPauses the last {@link #MAX_LISTED_COUNT} of them, oldest first
 */
public record PauseReport(int totalCount, List<Pause> latestPauses) {
  static final int MAX_LISTED_COUNT = 8;

  /** A pause that ended {@code ageMillis} ago. An age needs no agreement of wall clocks. */
  public record Pause(long ageMillis, int durationMillis) {}

  static PauseReport decode(ByteSource source) {
    return new PauseReport(
        source.getInt(),
        Stream.generate(() -> new Pause(source.getLong(), source.getInt()))
            .limit(source.getUnsignedByte())
            .toList());
  }

  void encode(ByteSink sink) {
    sink.putInt(totalCount).putByte(latestPauses.size());
    latestPauses.forEach(pause -> sink.putLong(pause.ageMillis()).putInt(pause.durationMillis()));
  }
}
