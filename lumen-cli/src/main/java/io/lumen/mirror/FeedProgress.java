package io.lumen.mirror;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.lumen.backup.AtomicFiles;
import io.lumen.client.ChangePage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a consumer of the whole feed has processed, as its cursor file holds it.
 *
 * @param target null unless the consumer is a mirror
 */
public record FeedProgress(List<Part> parts, @Nullable Target target) {
  /** Enough pages are then in flight for a link with a long round trip. */
  static final int PART_COUNT = 128;

  private static final long MAX_FILE_BYTES = 16 << 20;
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /**
   * The position in one range of partitions. Times are in Unix milliseconds, and 0 means none.
   *
   * @param roundStartMillis when the round in progress began
   * @param coveredMillis when the last complete round began
   */
  public record Part(String cursor, long roundStartMillis, long coveredMillis) {
    static final Part FIRST = new Part(ChangePage.FIRST_CURSOR, 0, 0);

    /** A clock that has since been set back gave such times. A round of unknown age is old. */
    Part removeTimesAfter(long nowMillis) {
      return new Part(
          cursor,
          roundStartMillis > nowMillis ? 1 : roundStartMillis,
          coveredMillis > nowMillis ? 0 : coveredMillis);
    }
  }

  /**
   * The cluster that a mirror has written to.
   *
   * @param epoch that of its ring when the first round began
   * @param wasEmpty whether it had no key then
   */
  public record Target(long clusterId, int epoch, boolean wasEmpty) {}

  /** Creates the progress of a consumer that has read nothing. */
  public static FeedProgress createFirst(@Nullable Target target) {
    return new FeedProgress(Collections.nCopies(PART_COUNT, Part.FIRST), target);
  }

  /** Returns empty if there is no such file, or it is empty. */
  public static Optional<FeedProgress> readFile(Path file) throws IOException {
    if (!Files.exists(file) || Files.size(file) == 0) {
      return Optional.empty();
    }
    String message = file + " is not a cursor file; name a new file to start from the beginning";
    try {
      FeedProgress progress =
          Files.size(file) > MAX_FILE_BYTES
              ? null
              : JSON.readValue(file.toFile(), FeedProgress.class);
      if (progress == null
          || progress.parts == null
          || progress.parts.size() != PART_COUNT
          || progress.parts.stream().anyMatch(part -> part == null || part.cursor == null)) {
        throw new IOException(message);
      }
      return Optional.of(progress);
    } catch (JsonProcessingException e) {
      throw new IOException(message, e);
    }
  }

  void writeFile(Path file) throws IOException {
    AtomicFiles.replaceFile(file, output -> output.write(JSON.writeValueAsBytes(this)));
  }

  /** Returns the Unix milliseconds before which every acknowledged write is processed, or 0. */
  public long findCoveredMillis() {
    return parts.stream().mapToLong(Part::coveredMillis).min().orElseThrow();
  }
}
