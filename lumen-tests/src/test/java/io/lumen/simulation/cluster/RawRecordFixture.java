package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.protocol.Fence;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.simulation.FrameRule;
import io.lumen.storage.StorageConfig;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Writes and inspects records with chosen bytes, which the cluster's checkers do not track. */
abstract class RawRecordFixture extends RingChangeFixture {
  /** Each value is {@code valuePrefix} and the last byte of its key. */
  static RecordList createRecords(List<byte[]> keys, long sequence, String valuePrefix) {
    var records = new RecordList();
    keys.forEach(
        key -> records.add(key, sequence, (valuePrefix + key[key.length - 1]).getBytes(UTF_8)));
    return records;
  }

  static List<String> listValues(RecordList records) {
    return IntStream.range(0, records.size())
        .mapToObj(index -> new String(records.getValue(index), UTF_8))
        .toList();
  }

  List<Outcome> writeRecords(RecordList records) {
    return List.of(callRouter(() -> client.router().write(records)));
  }

  CompletableFuture<Outcome[]> startWrite(RecordList records) {
    return CompletableFuture.completedFuture(records)
        .thenComposeAsync(client.router()::write, client.thread()::execute);
  }

  /** Also waits for the third copies. */
  void saveRecords(RecordList records) {
    assertThat(writeRecords(records)).containsOnly(Outcome.SAVED);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));
  }

  RecordList readRecords(List<byte[]> keys) {
    var list = new RecordList();
    keys.forEach(list::addKey);
    var result = callRouter(() -> client.router().readEach(list));
    assertThat(result.failures()).isEmpty();
    return result.records();
  }

  void assertReadsFailWithConflict(List<byte[]> keys) {
    var list = new RecordList();
    keys.forEach(list::addKey);
    assertThat(callRouter(() -> client.router().readEach(list)).failures().values())
        .hasSameSizeAs(keys)
        .allMatch(failure -> failure.getOutcome() == Outcome.CONFLICT);
  }

  <T> T callRouter(Supplier<CompletableFuture<T>> request) {
    var started = new CompletableFuture<CompletableFuture<T>>();
    client.thread().execute(() -> started.complete(request.get()));
    return cluster.join(started.thenCompose(future -> future));
  }

  /** Applies a client's write on one node, as if the other copies were lost. */
  void storeRecords(SimulatedNode node, RecordList records) {
    node.getGateway()
        .thread()
        .execute(
            () -> {
              var results = new WriteResult[records.size()];
              node.getContext().store.write(wrapRecords(records), true, results);
              node.getContext().committer.requestCommit();
            });
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));
  }

  /** Sends a frame with the fence of the first replica set, and returns the reply. */
  Frame sendToHome(SimulatedNode home, FrameType type, ByteBuffer body) {
    Fence fence = getRing().getReplicaSets().getFirst().fence();
    return sendToHome(LinkOwner.ANONYMOUS, home, fence, type, body);
  }

  Frame sendToHome(
      LinkOwner sender, SimulatedNode home, Fence fence, FrameType type, ByteBuffer body) {
    Link link = createClientLink(sender);
    client.thread().execute(() -> link.connect(home.getAddress()));
    assertWithinSeconds(1, link::isEstablished);
    var future = new CompletableFuture<Frame>();
    client
        .thread()
        .execute(() -> link.send(type, fence, body, (_, reply) -> future.complete(reply.copy())));
    return cluster.join(future);
  }

  /** Returns a list with the node's record, or with an absent one. */
  RecordList inspectRecord(SimulatedNode node, byte[] key) {
    var result = new RecordList().addKey(key);
    node.getContext()
        .store
        .lookUp(
            wrapKey(key),
            (_, buffer, offset, _) -> {
              if (buffer != null) {
                result.set(0, buffer, offset);
              }
            });
    return result;
  }

  List<SimulatedNode> listHomes(byte[] key) {
    var set = getRing().getReplicaSet(Partitions.compute(key));
    return set.homes().stream().map(cluster::getNode).toList();
  }

  void restartNodesWith(StorageConfig config) {
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      node.setStorageConfig(config);
      node.start();
    }
    cluster.waitUntilStable();
  }

  void isolateNodes(List<SimulatedNode> nodes) {
    List<Address> addresses = nodes.stream().map(SimulatedNode::getAddress).toList();
    List<Address> otherAddresses = new ArrayList<>(cluster.getAddresses());
    otherAddresses.removeAll(addresses);
    cluster.getNetwork().partition(addresses, otherAddresses);
  }

  void holdClientFrames(SimulatedNode node, Predicate<Frame> filter) {
    cluster
        .getNetwork()
        .addRule(FrameRule.holdFrames(client.getAddress(), node.getAddress(), filter));
  }

  byte[] findKeyWithOtherHomes(List<SimulatedNode> homes) {
    return IntStream.range(1, 1000)
        .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
        .filter(key -> listHomes(key).stream().noneMatch(homes::contains))
        .findFirst()
        .orElseThrow();
  }

  long countRepairRecords() {
    return cluster.getNodes().stream()
        .mapToLong(it -> it.getContext().statistics.repairRecordsSent)
        .sum();
  }

  void assertHomesHold(RecordList expected) {
    for (int index = 0; index < expected.size(); index++) {
      for (SimulatedNode home : listHomes(expected.getKey(index))) {
        assertNodeHolds(home, expected.copyRecords(new int[] {index}));
      }
    }
  }

  void assertNodeHolds(SimulatedNode node, RecordList expected) {
    for (int index = 0; index < expected.size(); index++) {
      RecordList stored = inspectRecord(node, expected.getKey(index));
      assertThat(stored.getSequence(0))
          .as("sequence on %s", node)
          .isEqualTo(expected.getSequence(index));
      assertThat(stored.getValue(0)).as("value on %s", node).isEqualTo(expected.getValue(index));
    }
  }

  private static RecordBatch wrapKey(byte[] key) {
    var batch = new RecordBatch();
    ByteBuffer buffer = encodeRecords(new RecordList().addKey(key));
    batch.wrapPrefix(buffer, 0, buffer.limit(), Records.ABSENT);
    return batch;
  }

  private static RecordBatch wrapRecords(RecordList records) {
    return new RecordBatch().wrapRecords(encodeRecords(records));
  }

  private static ByteBuffer encodeRecords(RecordList records) {
    return records.getBuffer().slice(0, records.getByteCount()).order(ByteOrder.LITTLE_ENDIAN);
  }
}
