package io.lumen.outage;

import io.lumen.client.LumenException;
import io.lumen.protocol.Partitions;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.Router;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Counts the silent keys exactly. A range without a quorum fails the whole count. */
final class CountingPass implements SilentPass.Visitor {
  private final SilentQuery query;
  private final PrefixCounts counts = new PrefixCounts();
  private final BitSet listedPartitions = new BitSet();

  private CountingPass(SilentQuery query) {
    this.query = query;
    if (query.prefixLength() == 0) {
      counts.add(new byte[0], 0);
    }
  }

  static CompletableFuture<PrefixCounts> countKeys(Router router, SilentQuery query) {
    var pass = new CountingPass(query);
    return SilentPass.start(router, query, pass).thenApply(unused -> pass.counts);
  }

  @Override
  public IntPredicate visitSummary(SilentSummary summary) {
    summary.addCounts(counts);
    PartitionRange range = summary.getRange();
    for (int partition = range.first(); partition <= range.last(); partition++) {
      listedPartitions.set(partition, !summary.isCounted(partition));
    }
    return listedPartitions::get;
  }

  @Override
  public SilentPass.PageVisitor startListing(PartitionRange range) {
    return (versions, isLast) -> {
      for (int index = 0; index < versions.size(); index++) {
        byte[] key = versions.getKey(index);
        if (listedPartitions.get(Partitions.compute(key))) {
          counts.add(Arrays.copyOf(key, Math.min(key.length, query.prefixLength())), 1);
        }
      }
    };
  }

  @Override
  public void visitFailure(PartitionRange range, LumenException failure) {
    throw failure;
  }
}
