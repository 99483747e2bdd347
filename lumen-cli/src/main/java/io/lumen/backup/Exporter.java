package io.lumen.backup;

import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.Partitions;
import io.lumen.ring.PartitionRange;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Writes the latest version of every key once, scanning ranges of partitions in parallel. */
public final class Exporter implements AutoCloseable {
  private static final int RANGE_BITS = 7;
  private static final int RANGE_COUNT = 1 << RANGE_BITS;
  private static final int PAGE_RECORDS = 2000;

  /** One client's I/O thread handles about a million scanned records a second. */
  private static final int MAX_CLIENTS = 4;

  private final List<LumenClient> clients = new ArrayList<>();
  private final Supplier<LumenClient> connector;
  private final RecordEncoder encoder;
  private final int parallelism;
  private final TransferWindow window;
  private final AtomicLong recordCount = new AtomicLong();
  private final AtomicInteger finishedRangeCount = new AtomicInteger();

  /** A page that keeps failing for {@code retryTimeout} ends the export. */
  public Exporter(
      Supplier<LumenClient> connector,
      RecordEncoder encoder,
      int parallelism,
      Duration retryTimeout) {
    this.connector = connector;
    this.encoder = encoder;
    this.parallelism = parallelism;
    window = new TransferWindow(parallelism, PAGE_RECORDS, retryTimeout);
  }

  /** Returns the records written so far. Callable from any thread. */
  public long getRecordCount() {
    return recordCount.get();
  }

  /** Returns the finished share of the partitions, from 0 to 1. Callable from any thread. */
  public double getFinishedFraction() {
    return (double) finishedRangeCount.get() / RANGE_COUNT;
  }

  /**
   * Exports to a file that only its owner may read. The name appears, or its old content is
   * replaced, only once the export is complete and durable.
   */
  public void exportToFile(Path file) throws IOException {
    Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
    Path directory = target.resolveSibling(".").toRealPath();
    Path partial = Files.createTempFile(directory, target.getFileName() + ".", ".partial");
    partial.toFile().deleteOnExit();
    try {
      try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
        exportTo(Channels.newOutputStream(channel));
        channel.force(true);
      }
      Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** Exports to a stream, and does not close it. */
  public void exportTo(OutputStream output) throws IOException {
    while (clients.size() < Math.min(parallelism, MAX_CLIENTS)) {
      clients.add(connector.get());
    }
    var writer = new ExportWriter(encoder, output);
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
    writer.writeEnd();
  }

  @Override
  public void close() {
    clients.forEach(LumenClient::close);
  }

  private void exportRange(LumenClient client, PartitionRange range, ExportWriter writer)
      throws IOException, InterruptedException {
    long clusterId = client.getClusterId();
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
              .mapToObj(index -> BackupRecord.fromVersion(records, index, clusterId))
              .toList());
      recordCount.addAndGet(records.size());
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
