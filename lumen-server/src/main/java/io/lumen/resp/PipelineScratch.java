package io.lumen.resp;

import java.util.ArrayDeque;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** The reusable objects that the pipelines of all RESP connections share. Event loop only. */
final class PipelineScratch {
  private static final int MAX_SPARE_RUNS = 256;
  private static final int MAX_SPARE_KEY_ORDERS = 16;
  private static final int MAX_SPARE_KEY_ORDER_CAPACITY = 4096;

  /** The key hashes and versions of the command that is being added. */
  final IntArrayList keyHashes = new IntArrayList();

  final LongArrayList generations = new LongArrayList();
  final LongArrayList sequences = new LongArrayList();
  final LongArrayList writerTimes = new LongArrayList();
  final VersionParser versionParser = new VersionParser();

  /** The commands that are being added together. */
  final PutBatch puts = new PutBatch();

  private final ArrayDeque<Run> spareRuns = new ArrayDeque<>();
  private final ArrayDeque<KeyOrder> spareKeyOrders = new ArrayDeque<>();

  KeyOrder takeKeyOrder() {
    return spareKeyOrders.isEmpty() ? new KeyOrder() : spareKeyOrders.pop();
  }

  /** {@code keyOrder} must have no access left. */
  void recycleKeyOrder(KeyOrder keyOrder) {
    if (spareKeyOrders.size() < MAX_SPARE_KEY_ORDERS
        && keyOrder.getCapacity() <= MAX_SPARE_KEY_ORDER_CAPACITY) {
      spareKeyOrders.push(keyOrder);
    }
  }

  Run takeRun() {
    return spareRuns.isEmpty() ? new Run() : spareRuns.pop();
  }

  void recycleRun(Run run) {
    boolean isSmall = run.records.size() <= CommandPipeline.MAX_GROUP_RECORDS;
    run.clear();
    if (isSmall && spareRuns.size() < MAX_SPARE_RUNS) {
      spareRuns.push(run);
    }
  }
}
