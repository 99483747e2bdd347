package io.lumen.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.Positions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanCursorsTest {
  private static final int MAX_RESULT_BYTES = 1 << 20;

  private final NavigableMap<Long, String> keysByPosition = new TreeMap<>();

  @BeforeEach
  void addKeys() {
    for (int index = 0; index < 2_000; index++) {
      String key = "meter-" + index;
      var list = new RecordList().addKey(key.getBytes(ISO_8859_1));
      keysByPosition.put(ScanCursors.computePosition(list, 0), key);
    }
  }

  private ScanPage readInterval(long from, long to) {
    var records = new RecordList();
    keysByPosition
        .subMap(from, to)
        .values()
        .forEach(key -> records.add(key.getBytes(ISO_8859_1), 1, new byte[0]));
    return new ScanPage(records, to == Positions.END ? 0 : to);
  }

  /** Ends a page at the position of the next key, as the router does. */
  private ScanPage readExactPage(long from, int count) {
    return readInterval(
        from,
        keysByPosition.tailMap(from).keySet().stream()
            .skip(count)
            .findFirst()
            .orElse(Positions.END));
  }

  private static ScanPage readAlignedPage(
      long cursor, int maxResultBytes, LongFunction<ScanPage> reader) {
    return ScanCursors.readPage(
            cursor, maxResultBytes, from -> CompletableFuture.completedFuture(reader.apply(from)))
        .join();
  }

  /** Returns {@code String(Number(cursor))} of JavaScript. */
  private static long convertThroughDouble(long cursor) {
    return new BigDecimal(Double.toString((double) cursor)).longValueExact();
  }

  private void assertCompleteScan(LongFunction<ScanPage> reader) {
    List<String> keys = new ArrayList<>();
    long cursor = 0;
    int pageCount = 0;
    do {
      assertThat(++pageCount).isLessThan(100_000);
      ScanPage page = reader.apply(cursor);
      IntStream.range(0, page.records().size())
          .forEach(index -> keys.add(new String(page.records().getKey(index), ISO_8859_1)));
      cursor = page.cursor();
    } while (cursor != 0);
    assertThat(keys).containsExactlyElementsOf(keysByPosition.values());
  }

  private void assertCompleteScanThroughDouble(LongFunction<ScanPage> reader) {
    assertCompleteScan(
        cursor -> readAlignedPage(convertThroughDouble(cursor), MAX_RESULT_BYTES, reader));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 500})
  void returnsEachKeyOnceToAClientThatRoundsTheCursor(int count) {
    assertCompleteScanThroughDouble(from -> readExactPage(from, count));
  }

  @Test
  void continuesAtTheStartOfAPartition() {
    assertCompleteScanThroughDouble(
        from -> readInterval(from, Positions.getStart(Positions.getPartition(from) + 1)));
  }

  /** Each page ends directly before or after a key, as among keys with nearly equal hashes. */
  private ScanPage readShortPage(long from) {
    Long position = keysByPosition.ceilingKey(from);
    if (position == null) {
      return readInterval(from, Positions.END);
    }
    return readInterval(from, position == from ? from + 1 : position);
  }

  @Test
  void joinsPagesThatEndWithinABlock() {
    assertCompleteScanThroughDouble(this::readShortPage);
  }

  @Test
  void defersTheKeysOfTheBlockInWhichAPageEnds() {
    assertCompleteScanThroughDouble(
        from -> {
          Long position = keysByPosition.ceilingKey(from);
          return readInterval(from, position == null ? Positions.END : position + 1);
        });
  }

  @Test
  void limitsTheSizeOfJoinedPages() {
    long cursor = keysByPosition.firstKey();

    assertThatThrownBy(() -> readAlignedPage(cursor, 1, this::readShortPage))
        .hasMessageContaining("OVERLOADED");
  }

  @Test
  void exchangesCursorsWithANodeThatUsesExactPositions() {
    int[] pageCount = {0};

    assertCompleteScan(
        cursor ->
            pageCount[0]++ % 2 == 0
                ? readExactPage(cursor, 3)
                : readAlignedPage(cursor, MAX_RESULT_BYTES, from -> readExactPage(from, 3)));
  }
}
