package io.lumen.simulation.load;

import io.lumen.protocol.Outcome;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** The text of a {@link LoadScenario}'s results. Counts are per second, and latencies in ms. */
final class LoadTable {
  private record Column(String title, ToDoubleFunction<LoadStatistics> getter) {}

  private static final List<Column> COUNT_COLUMNS =
      List.of(
          new Column("writes", LoadStatistics::getWriteCount),
          new Column("overload", it -> it.getWriteCount(Outcome.OVERLOADED)),
          new Column("timeout", it -> it.getWriteCount(Outcome.TIMEOUT)),
          new Column("unavail", it -> it.getWriteCount(Outcome.UNAVAILABLE)),
          new Column("read_ok", LoadStatistics::getReadCount),
          new Column("read_err", LoadStatistics::getFailedReadCount));

  private static final List<Column> DECIMAL_COLUMNS =
      List.of(
          new Column("w_p50", it -> it.getWriteLatencyMillis(50)),
          new Column("w_p99", it -> it.getWriteLatencyMillis(99)),
          new Column("r_p99", it -> it.getReadLatencyMillis(99)),
          new Column("share_lo", it -> it.getShares().getMin()),
          new Column("share_hi", it -> it.getShares().getMax()));

  private LoadTable() {}

  static String formatHeader() {
    var header = new StringBuilder("second  goodput");
    COUNT_COLUMNS.forEach(column -> header.append("%9s".formatted(column.title())));
    DECIMAL_COLUMNS.forEach(column -> header.append("%9s".formatted(column.title())));
    for (NodeCounter counter : NodeCounter.values()) {
      header.append("%9s".formatted(counter.name().toLowerCase(Locale.ROOT)));
    }
    return header.toString();
  }

  static String formatRow(
      LoadScenario scenario, LoadStream stream, int firstSecond, int endSecond) {
    LoadStatistics statistics = stream.getStatistics(firstSecond, endSecond);
    int secondCount = endSecond - firstSecond;
    var row = new StringBuilder("%6d%9.0f".formatted(firstSecond, statistics.getGoodput()));
    for (Column column : COUNT_COLUMNS) {
      row.append("%9.0f".formatted(column.getter().applyAsDouble(statistics) / secondCount));
    }
    for (Column column : DECIMAL_COLUMNS) {
      row.append("%9.2f".formatted(column.getter().applyAsDouble(statistics)));
    }
    for (NodeCounter counter : NodeCounter.values()) {
      row.append("%9d".formatted(scenario.getCount(counter, firstSecond, endSecond) / secondCount));
    }
    return row.toString();
  }
}
