package io.lumen.routing;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.CutoffScan;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.GlobPattern;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.ring.Cutoff;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads closed cut-offs. They are immutable, so one home's answer needs no quorum.
 *
 * <p>Call it on the router's thread. Times are Unix seconds. For a cut-off that is not closed, a
 * future fails with a {@link LifeCycleException} that names its state.
 */
public final class CutoffReader {
  private final RouterEnvironment environment;
  private final RouterConfig config;

  CutoffReader(RouterEnvironment environment, RouterConfig config) {
    this.environment = environment;
    this.config = config;
  }

  /** Returns the cut-offs of the newest known ring. */
  public List<Cutoff> listCutoffs() {
    Ring ring = environment.directory().getRing();
    return ring == null ? List.of() : ring.getCutoffs().cutoffs();
  }

  /** As {@link Router#readEach}. {@code keys} must stay unchanged until the future completes. */
  public CompletableFuture<ReadResult> readEach(long time, RecordList keys) {
    Ring ring = environment.directory().getRing();
    return ring == null ? failWithoutRing() : new Read(time, keys).start(ring);
  }

  /**
   * As {@link Router#scan}, for the keys that match the {@link GlobPattern}, if any. A page can be
   * empty.
   *
   * @param isExport whether the page has tombstones, as for {@link Router#scanVersions}
   * @throws IllegalArgumentException if an argument is out of range
   */
  public CompletableFuture<ScanPage> scan(
      long time,
      long cursor,
      PartitionRange partitions,
      int count,
      byte @Nullable [] glob,
      boolean isExport) {
    KeyListing.checkScanArguments(cursor, partitions, count);
    byte[] pattern = glob == null ? new byte[] {'*'} : glob;
    GlobPattern.checkLength(pattern);
    if (environment.directory().getRing() == null) {
      return failWithoutRing();
    }
    long from = cursor == 0 ? partitions.getStartPosition() : cursor;
    long to = partitions.getEndPosition();
    var scan = new CutoffScan(time, from, to, count, pattern, isExport, cursor == 0 && !isExport);
    return AnyHomeCall.sendRequest(
            environment,
            Positions.getPartition(from),
            FrameType.SCAN_CUTOFF,
            scan.encode(),
            environment.scheduler().getNanos() + config.timeoutNanos())
        .thenApply(reply -> decodePage(new ByteSource(reply), from, to));
  }

  private static ScanPage decodePage(ByteSource reply, long from, long to) {
    long end = reply.getLong();
    Positions.checkInterval(from, end);
    int recordCount = reply.getCount();
    ByteBuffer encoded = reply.getRemainder();
    var records = new RecordList(recordCount, encoded.remaining());
    for (int index = 0, offset = 0; index < recordCount; index++) {
      int size = Records.checkRecord(encoded, offset, encoded.limit(), 0);
      records.set(index, encoded, offset);
      offset += size;
    }
    return new ScanPage(records, end >= to ? 0 : end);
  }

  private <T> CompletableFuture<T> failWithoutRing() {
    environment.directory().requestRefresh(null);
    return CompletableFuture.failedFuture(new LumenException(Outcome.UNAVAILABLE));
  }

  /** The keys of each replica set are read one frame after another. A reply answers a prefix. */
  private final class Read {
    final long time;
    final RecordList keys;
    final RecordList records;
    final Map<Integer, LumenException> failures = new HashMap<>();
    final CompletableFuture<ReadResult> result = new CompletableFuture<>();
    final long deadlineNanos = environment.scheduler().getNanos() + config.timeoutNanos();
    int pendingSetCount;

    Read(long time, RecordList keys) {
      this.time = time;
      this.keys = keys;
      records = new RecordList(keys.size(), keys.getByteCount());
    }

    CompletableFuture<ReadResult> start(Ring ring) {
      Map<Integer, ArrayDeque<Integer>> indexesBySet = new LinkedHashMap<>();
      for (int index = 0; index < keys.size(); index++) {
        indexesBySet
            .computeIfAbsent(
                ring.getReplicaSetIndex(getPartition(index)), unused -> new ArrayDeque<>())
            .add(index);
      }
      pendingSetCount = indexesBySet.size() + 1;
      indexesBySet.values().forEach(this::readKeys);
      finishSet();
      return result;
    }

    int getPartition(int index) {
      return Records.computePartition(keys.getBuffer(), keys.getOffset(index));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage completes the result.
    void readKeys(ArrayDeque<Integer> indexes) {
      if (indexes.isEmpty() || result.isDone()) {
        finishSet();
        return;
      }
      var request = new ByteSink().putLong(time);
      indexes.stream()
          .limit(RecordBatch.MAX_RECORDS)
          .forEach(index -> Records.appendAbsent(request, keys.getBuffer(), keys.getOffset(index)));
      AnyHomeCall.sendRequest(
              environment,
              getPartition(indexes.getFirst()),
              FrameType.READ_CUTOFF,
              request.toBuffer(),
              deadlineNanos)
          .thenAccept(reply -> addRecords(new RecordBatch().wrapVersions(reply), indexes))
          .whenComplete(
              (unused, failure) -> {
                if (failure != null) {
                  failKeys(indexes, LumenException.unwrap(failure));
                }
                readKeys(indexes);
              });
    }

    /** As in a live read, the keys that follow an excess of the size limit fail. */
    void addRecords(RecordBatch reply, ArrayDeque<Integer> indexes) {
      if (records.getByteCount() > config.maxResultBytes()) {
        throw ReadResult.createSizeFailure(config.maxResultBytes());
      }
      for (int index = 0; index < reply.getCount(); index++) {
        int keyIndex = indexes.removeFirst();
        records.set(keyIndex, reply.getBuffer(), reply.getOffset(index));
        if (records.isConflict(keyIndex)) {
          failures.put(keyIndex, ReadResult.createFailure(Outcome.CONFLICT));
        }
      }
    }

    void failKeys(ArrayDeque<Integer> indexes, Throwable failure) {
      if (failure instanceof LumenException keyFailure) {
        for (int index : indexes) {
          records.set(index, keys.getBuffer(), keys.getOffset(index));
          failures.put(index, keyFailure);
        }
      } else {
        result.completeExceptionally(failure);
      }
      indexes.clear();
    }

    void finishSet() {
      if (--pendingSetCount == 0) {
        environment.scheduler().execute(() -> result.complete(new ReadResult(records, failures)));
      }
    }
  }
}
