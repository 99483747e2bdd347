package io.lumen.cutoff;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Versions;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a node has durably of the cut-offs of one epoch, and whether it could take another.
 *
 * @param highestTime at least the time of each of its live records, in Unix seconds
 * @param stepCount the pages that its run has stored
 * @param awaitedDiskIds the homes whose pages its closing awaits; sent from feature level 5
 * @param entriesByTime one for each cut-off
 */
record CutoffReport(
    long runId,
    long unixMillis,
    long highestTime,
    long stepCount,
    Capacity capacity,
    List<Long> awaitedDiskIds,
    Map<Long, Entry> entriesByTime) {

  /**
   * The space for further copies of the node's live records, beside its closed cut-offs.
   *
   * @param copyMemoryBytes the memory of one copy
   * @param diskCopyCount the number of copies that fit on the disk
   */
  record Capacity(long copyMemoryBytes, long freeMemoryBytes, int diskCopyCount) {
    /** Returns what is lacking for {@code copyCount} more copies, or an empty string. */
    String describeShortage(double copyCount) {
      long requiredBytes = (long) (copyCount * copyMemoryBytes);
      long wholeCopyCount = (long) Math.ceil(copyCount);
      if (requiredBytes > freeMemoryBytes) {
        return "lacks the memory for %d more copies of its records: requiredBytes=%d, availableBytes=%d; raise its --memory-limit or its heap, or keep fewer cut-offs"
            .formatted(wholeCopyCount, requiredBytes, freeMemoryBytes);
      } else if (wholeCopyCount > diskCopyCount) {
        return "lacks the disk space for %d more copies of its records: fittingCopyCount=%d; free space, or keep fewer cut-offs"
            .formatted(wholeCopyCount, diskCopyCount);
      }
      return "";
    }
  }

  /**
   * The state of a {@link LocalCutoff}.
   *
   * @param scarceResource what a result does not fit in, or empty
   * @param failureCause why an attempt of release 0.4.0 cannot compute a result, or empty
   * @param readingCounts those in the result of each replica set, by its index, while it is closing
   */
  record Entry(
      BitSet votingPartitions,
      BitSet resultPartitions,
      String abstentionCause,
      String scarceResource,
      String failureCause,
      Map<Integer, Long> readingCounts) {}

  ByteSink encode(int featureLevel) {
    var sink = new ByteSink().putLong(runId).putLong(unixMillis).putLong(highestTime);
    sink.putLong(stepCount).putLong(capacity.copyMemoryBytes).putLong(capacity.freeMemoryBytes);
    sink.putInt(capacity.diskCopyCount);
    if (featureLevel >= Versions.LEVEL_5) {
      sink.putInt(awaitedDiskIds.size());
      awaitedDiskIds.forEach(sink::putLong);
    }
    entriesByTime.forEach(
        (time, entry) -> {
          sink.putLong(time).putBytes(entry.votingPartitions.toByteArray());
          sink.putBytes(entry.resultPartitions.toByteArray());
          sink.putString(entry.abstentionCause).putString(entry.scarceResource);
          sink.putString(entry.failureCause);
          sink.putInt(entry.readingCounts.size());
          entry.readingCounts.forEach((setIndex, count) -> sink.putInt(setIndex).putLong(count));
        });
    return sink;
  }

  static CutoffReport decode(ByteSource source, int featureLevel) {
    return new CutoffReport(
        source.getLong(),
        source.getLong(),
        source.getLong(),
        source.getLong(),
        new Capacity(source.getLong(), source.getLong(), source.getInt()),
        Stream.generate(source::getLong)
            .limit(featureLevel >= Versions.LEVEL_5 ? source.getCount() : 0)
            .toList(),
        decodeEntries(source));
  }

  private static Map<Long, Entry> decodeEntries(ByteSource source) {
    Map<Long, Entry> entries = new LinkedHashMap<>();
    while (source.hasRemaining()) {
      entries.put(
          source.getLong(),
          new Entry(
              BitSet.valueOf(source.getBytes()),
              BitSet.valueOf(source.getBytes()),
              source.getString(),
              source.getString(),
              source.getString(),
              decodeCounts(source)));
    }
    return entries;
  }

  private static Map<Integer, Long> decodeCounts(ByteSource source) {
    Map<Integer, Long> counts = new LinkedHashMap<>();
    for (int remaining = source.getCount(); remaining > 0; remaining--) {
      counts.put(source.getInt(), source.getLong());
    }
    return counts;
  }
}
