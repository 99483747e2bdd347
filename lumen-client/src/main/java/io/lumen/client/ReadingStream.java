package io.lumen.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Streams the readings of a scan's pages. It skips the keys with a conflict, and after the last
 * page throws a {@link LumenException} that names them.
 */
final class ReadingStream extends Spliterators.AbstractSpliterator<RecordList> {
  private static final int MAX_NAMED_KEYS = 100;

  private final Spliterator<RecordList> pages;
  private final List<String> namedKeys = new ArrayList<>();
  private long conflictCount;

  private ReadingStream(Stream<RecordList> pages) {
    super(Long.MAX_VALUE, ORDERED | NONNULL);
    this.pages = pages.spliterator();
  }

  static Stream<Reading> streamReadings(Stream<RecordList> pages) {
    return StreamSupport.stream(new ReadingStream(pages), false)
        .flatMap(
            page ->
                IntStream.range(0, page.size())
                    .filter(index -> !page.isConflict(index))
                    .mapToObj(page::getReading));
  }

  @Override
  public boolean tryAdvance(Consumer<? super RecordList> action) {
    boolean hasPage = pages.tryAdvance(page -> action.accept(recordConflicts(page)));
    if (!hasPage && conflictCount > 0) {
      throw new LumenException(
          Outcome.CONFLICT,
          "the scan has omitted keys whose version has two values: keyCount=%d, keys=%s"
              .formatted(conflictCount, namedKeys));
    }
    return hasPage;
  }

  private RecordList recordConflicts(RecordList page) {
    for (int index = 0; index < page.size(); index++) {
      if (page.isConflict(index) && conflictCount++ < MAX_NAMED_KEYS) {
        namedKeys.add(new String(page.getKey(index), UTF_8));
      }
    }
    return page;
  }
}
