package io.lumen.backup;

import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.ring.Cutoff;
import io.lumen.ring.PartitionRange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The records of a running cluster, whose ranges of partitions it scans in parallel. */
public final class ClusterSource extends ExportSource implements AutoCloseable {
  private static final int RANGE_BITS = 7;
  private static final int RANGE_COUNT = 1 << RANGE_BITS;
  private static final int RANGE_SIZE = Partitions.COUNT / RANGE_COUNT;
  private static final long RANGE_END = -1;
  private static final int PAGE_RECORDS = 2000;

  /** One client's I/O thread handles about a million scanned records a second. */
  private static final int MAX_CLIENTS = 4;

  private final List<LumenClient> clients = new ArrayList<>();
  private final Supplier<LumenClient> connector;
  private final Selection selection;
  private final int parallelism;
  private final TransferWindow window;
  private final AtomicInteger finishedPartitionCount = new AtomicInteger();
  private @Nullable Cutoff partialCutoff;

  /** A page that keeps failing for {@code retryTimeout} ends the export. */
  public ClusterSource(
      Supplier<LumenClient> connector,
      Selection selection,
      int parallelism,
      Duration retryTimeout) {
    this.selection = selection;
    this.connector = connector;
    this.parallelism = parallelism;
    window = new TransferWindow(parallelism, PAGE_RECORDS, retryTimeout);
  }

  @Override
  public double getFinishedFraction() {
    return (double) finishedPartitionCount.get() / Partitions.COUNT;
  }

  /**
   * Returns the failure of a cut-off that has only some partitions, or null. A later export then
   * has those partitions; without this call it fails.
   */
  public @Nullable String selectReadablePartitions() {
    connectClients();
    partialCutoff = findPartialCutoff(clients.getFirst());
    return partialCutoff == null ? null : partialCutoff.describeState(System.currentTimeMillis());
  }

  private void connectClients() {
    // A cut-off's page needs no merge, so further clients would only add their handshakes.
    int clientCount = selection.cutoffTime == null ? Math.min(parallelism, MAX_CLIENTS) : 1;
    while (clients.size() < clientCount) {
      clients.add(connector.get());
    }
  }

  @Override
  void writeRecords(ExportWriter writer) throws IOException {
    connectClients();
    try (var workers = new Workers(parallelism)) {
      for (int index = 0; index < RANGE_COUNT; index++) {
        // Bit reversal puts concurrent ranges far apart on the ring, and so on different nodes.
        int first = (Integer.reverse(index) >>> (Integer.SIZE - RANGE_BITS)) * RANGE_SIZE;
        LumenClient client = clients.get(index % clients.size());
        for (PartitionRange range :
            selectRanges(new PartitionRange(first, first + RANGE_SIZE - 1))) {
          long cursor = exportMarkedRows(client, range, writer);
          if (cursor != RANGE_END) {
            workers.submit(() -> exportRange(client, range, cursor, writer));
          }
        }
      }
      workers.awaitAll();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private @Nullable Cutoff findPartialCutoff(LumenClient client) {
    Instant time = selection.cutoffTime;
    if (time == null) {
      return null;
    }
    List<Cutoff> cutoffs =
        client.callRouter(
            router -> CompletableFuture.completedFuture(router.getCutoffs().listCutoffs()));
    return cutoffs.stream()
        .filter(it -> it.time() == time.getEpochSecond())
        .filter(it -> it.storedState() == Cutoff.State.FAILED && it.hasResult())
        .findFirst()
        .orElse(null);
  }

  private List<PartitionRange> selectRanges(PartitionRange range) {
    return partialCutoff == null ? List.of(range) : partialCutoff.findReadableRanges(range);
  }

  @Override
  public void close() {
    clients.forEach(LumenClient::close);
  }

  /**
   * The first two records carry the export's marks. For a cut-off they are always the same ones, so
   * that two exports have the same lines. Returns the cursor from which the range continues.
   */
  private long exportMarkedRows(LumenClient client, PartitionRange range, ExportWriter writer)
      throws IOException, InterruptedException {
    long cursor = 0;
    while (selection.cutoffTime != null && writer.getRecordCount() < 2 && cursor != RANGE_END) {
      cursor = exportPage(client, range, cursor, ClusterSource::sortRecords, writer);
    }
    return cursor;
  }

  private static RecordList sortRecords(RecordList records) {
    return records.copyRecords(
        IntStream.range(0, records.size())
            .boxed()
            .sorted(
                Comparator.comparingLong((Integer index) -> computePosition(records, index))
                    .thenComparing(records::getKey, Arrays::compare))
            .mapToInt(Integer::intValue)
            .toArray());
  }

  private static long computePosition(RecordList records, int index) {
    int offset = records.getOffset(index);
    return Positions.compute(
        Records.computePartition(records.getBuffer(), offset),
        Records.hashKey(records.getBuffer(), offset));
  }

  private void exportRange(
      LumenClient client, PartitionRange range, long start, ExportWriter writer)
      throws IOException, InterruptedException {
    for (long cursor = start; cursor != RANGE_END; ) {
      cursor = exportPage(client, range, cursor, UnaryOperator.identity(), writer);
    }
  }

  /** Returns the next cursor, or {@link #RANGE_END}. */
  private long exportPage(
      LumenClient client,
      PartitionRange range,
      long cursor,
      UnaryOperator<RecordList> order,
      ExportWriter writer)
      throws IOException, InterruptedException {
    ScanPage page =
        scanPage(
            range,
            count ->
                client.callRouter(router -> selection.requestPage(router, cursor, range, count)));
    writeRecordList(order.apply(page.records()), selection, writer);
    if (page.cursor() != 0) {
      return page.cursor();
    }
    finishedPartitionCount.addAndGet(range.getSize());
    return RANGE_END;
  }

  /** Calls {@code scanner} with the record count of each attempt, until one succeeds. */
  ScanPage scanPage(PartitionRange range, IntFunction<ScanPage> scanner)
      throws InterruptedException {
    return window.runRequest(
        "scan partitions %d to %d".formatted(range.first(), range.last()), scanner);
  }
}
