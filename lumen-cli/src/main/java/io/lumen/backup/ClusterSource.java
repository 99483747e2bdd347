package io.lumen.backup;

import io.lumen.backup.BackupRecord.Ambiguity;
import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.Partitions;
import io.lumen.ring.PartitionRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The records of a running cluster, whose ranges of partitions it scans in parallel. */
public final class ClusterSource extends ExportSource implements AutoCloseable {
  private static final int RANGE_BITS = 7;
  private static final int RANGE_COUNT = 1 << RANGE_BITS;
  private static final int PAGE_RECORDS = 2000;

  /** One client's I/O thread handles about a million scanned records a second. */
  private static final int MAX_CLIENTS = 4;

  private final List<LumenClient> clients = new ArrayList<>();
  private final Supplier<LumenClient> connector;
  private final int parallelism;
  private final TransferWindow window;
  private final AtomicInteger finishedRangeCount = new AtomicInteger();

  /** A page that keeps failing for {@code retryTimeout} ends the export. */
  public ClusterSource(Supplier<LumenClient> connector, int parallelism, Duration retryTimeout) {
    this.connector = connector;
    this.parallelism = parallelism;
    window = new TransferWindow(parallelism, PAGE_RECORDS, retryTimeout);
  }

  @Override
  public double getFinishedFraction() {
    return (double) finishedRangeCount.get() / RANGE_COUNT;
  }

  @Override
  void writeRecords(ExportWriter writer) throws IOException {
    while (clients.size() < Math.min(parallelism, MAX_CLIENTS)) {
      clients.add(connector.get());
    }
    try (var workers = new Workers(parallelism)) {
      int rangeSize = Partitions.COUNT / RANGE_COUNT;
      for (int index = 0; index < RANGE_COUNT; index++) {
        // Bit reversal puts concurrent ranges far apart on the ring, and so on different nodes.
        int first = (Integer.reverse(index) >>> (Integer.SIZE - RANGE_BITS)) * rangeSize;
        var range = new PartitionRange(first, first + rangeSize - 1);
        LumenClient client = clients.get(index % clients.size());
        workers.submit(() -> exportRange(client, range, writer));
      }
      workers.awaitAll();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void close() {
    clients.forEach(LumenClient::close);
  }

  private void exportRange(LumenClient client, PartitionRange range, ExportWriter writer)
      throws IOException, InterruptedException {
    long cursor = 0;
    do {
      long pageCursor = cursor;
      ScanPage page =
          scanPage(
              range,
              count -> client.callRouter(router -> router.scanVersions(pageCursor, range, count)));
      RecordList records = page.records();
      writer.writePage(
          IntStream.range(0, records.size())
              .mapToObj(
                  index ->
                      BackupRecord.decodeRecord(
                          records.getBuffer(), records.getOffset(index), Ambiguity.NONE))
              .toList());
      cursor = page.cursor();
    } while (cursor != 0);
    finishedRangeCount.incrementAndGet();
  }

  /** Calls {@code scanner} with the record count of each attempt, until one succeeds. */
  ScanPage scanPage(PartitionRange range, IntFunction<ScanPage> scanner)
      throws InterruptedException {
    try (var request = window.openRequest()) {
      while (true) {
        int pageRecords = request.awaitAttempt();
        try {
          ScanPage page = scanner.apply(pageRecords);
          request.recordSuccess();
          return page;
        } catch (LumenException e) {
          request.awaitRetry(
              new BackupException(
                  "The export is incomplete: cannot scan partitions %d to %d: %s"
                      .formatted(range.first(), range.last(), e.getMessage()),
                  e));
        }
      }
    }
  }
}
