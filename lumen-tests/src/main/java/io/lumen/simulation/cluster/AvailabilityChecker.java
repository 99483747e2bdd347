package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.routing.ReadResult;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Checks that a record fails only for a cause at its own homes, whatever else is in its request.
 *
 * <p>A record must succeed if its gateway, a quorum of its homes and the links between all these
 * were healthy from {@link #RECOVERY_NANOS} before the request until its answer, and its replica
 * set did not change. For a write, a home counts only if it has room, or if the record does not
 * grow. If a client reaches no node that it knows, a home counts only if it already was one when
 * the client last did. A read that meets two values of the highest version is CONFLICT without the
 * third home, or beside a marker. In a joint epoch, any request for such a key needs that home.
 */
public final class AvailabilityChecker implements NodeListener {
  /** How long a fault may still fail new requests after it has ended. */
  static final long RECOVERY_NANOS = SECONDS.toNanos(3);

  /** A table with less free memory than this may refuse a record that grows. */
  private static final long MIN_FREE_BYTES = 1 << 20;

  private final SimulatedCluster cluster;
  private final NodeHealth health;
  private final RecordBatch lookupBatch = new RecordBatch();

  /** When a nearly full home last received each version while that would have grown its table. */
  private final Map<Arrival, Long> growthNanosByArrival = new HashMap<>();

  private boolean isStarted;

  private record Arrival(SimulatedNode home, ByteBuffer key, KeyVersion version) {
    Arrival(SimulatedNode home, ByteBuffer buffer, int offset) {
      this(
          home,
          ByteBuffer.wrap(Records.copyKey(buffer, offset)),
          KeyVersion.fromRecord(buffer, offset));
    }
  }

  AvailabilityChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    health = new NodeHealth(cluster);
  }

  NodeHealth getHealth() {
    return health;
  }

  /** Checks all later failures. */
  void start() {
    isStarted = true;
    health.startSampling();
  }

  /** Another write can make the stored value smaller between a call and its attempt. */
  @Override
  public void onRequest(SimulatedNode node, long senderDiskId, Frame request) {
    if (isStarted && request.type().isReplication() && isNearlyFull(node)) {
      RecordBatch batch = new RecordBatch().wrapRecords(request.body());
      for (int index = 0; index < batch.getCount(); index++) {
        if (isGrowing(node, batch.getBuffer(), batch.getOffset(index))) {
          growthNanosByArrival.put(
              new Arrival(node, batch.getBuffer(), batch.getOffset(index)),
              cluster.getSimulation().getNanos());
        }
      }
    }
  }

  private static boolean isNearlyFull(SimulatedNode node) {
    RecordStore store = node.getNode().getStore();
    return store.getMemoryLimitBytes() - store.getMemoryBytes() < MIN_FREE_BYTES;
  }

  private boolean isGrowing(SimulatedNode node, ByteBuffer records, int recordOffset) {
    int recordBytes = Records.getSize(records, recordOffset);
    ByteBuffer record = records.slice(recordOffset, recordBytes).order(ByteOrder.LITTLE_ENDIAN);
    var storedBytes = new AtomicInteger();
    node.getNode()
        .getStore()
        .lookUp(
            lookupBatch.wrapRecords(record),
            (_, buffer, offset, _) ->
                storedBytes.set(buffer == null ? 0 : Records.getSize(buffer, offset)));
    return storedBytes.get() < recordBytes;
  }

  /** Call it when the gateway's router gets {@code records}, which must then stay unchanged. */
  public Request beginWrite(Gateway gateway, RecordList records) {
    return new Request(gateway, records, true);
  }

  public Request beginRead(Gateway gateway, RecordList keys) {
    return new Request(gateway, keys, false);
  }

  /** Checks that {@code client}, which knows no live address, could not have learned one. */
  void checkOrphanedClient(Gateway client) {
    long topologyNanos = health.getTopologyNanos(client);
    for (SimulatedNode node : cluster.getRunningNodes()) {
      Invariant.LIVENESS.check(
          node.getRun().startNanos >= topologyNanos || !health.isVotingSince(node, topologyNanos),
          "%s knows no live address, although %s voted before topologyNanos=%d",
          client,
          node,
          topologyNanos);
    }
  }

  /** One call of a router. */
  public final class Request {
    private final Gateway gateway;
    private final RecordList records;
    private final boolean isWrite;
    private final long sinceNanos = cluster.getSimulation().getNanos() - RECOVERY_NANOS;
    private final long topologyNanos;

    /** The records that would have grown each nearly full table, at the start or at the answer. */
    private final Map<SimulatedNode, BitSet> growingIndexes = new HashMap<>();

    private boolean isAnswered;

    private Request(Gateway gateway, RecordList records, boolean isWrite) {
      this.gateway = gateway;
      this.records = records;
      this.isWrite = isWrite;
      topologyNanos = health.getTopologyNanos(gateway);
      findGrowingRecords();
    }

    public void checkOutcomes(Outcome[] outcomes) {
      for (int index = 0; index < outcomes.length; index++) {
        if (outcomes[index].isRefusal() || outcomes[index] == Outcome.TIMEOUT) {
          checkFailure(index, outcomes[index]);
        }
      }
    }

    public void checkResult(ReadResult result) {
      result.failures().forEach((index, failure) -> checkFailure(index, failure.getOutcome()));
    }

    void checkFailure(int index, Outcome outcome) {
      if (!isStarted || !health.isHealthySince(gateway, sinceNanos)) {
        return;
      }
      if (!isAnswered) {
        isAnswered = true;
        findGrowingRecords();
      }
      int partition = Records.computePartition(records.getBuffer(), records.getOffset(index));
      ReplicaSet set = cluster.getRings().getLatest().getReplicaSet(partition);
      List<SimulatedNode> quorum = new ArrayList<>();
      int homeMask = 0;
      for (int homeIndex = 0; homeIndex < set.homes().size(); homeIndex++) {
        SimulatedNode home = cluster.getNode(set.homes().get(homeIndex));
        if (canVote(set, homeIndex)
            && isDiscoverable(set, home)
            && !hasGrown(home, index)
            && isConnected(gateway.getAddress(), home)
            && quorum.stream().allMatch(other -> isConnected(other.getAddress(), home))) {
          quorum.add(home);
          homeMask |= 1 << homeIndex;
        }
      }
      boolean lacksOldHome = (ReplicaSet.OLD_HOME_MASK & ~homeMask) != 0;
      // CheckedRequests checks that the key of a CONFLICT has two values.
      boolean isTieAllowed =
          outcome == Outcome.CONFLICT
              ? lacksOldHome || mayHaveMarker(index)
              : lacksOldHome && set.isMoving() && hasTwoValues(quorum, index);
      if (set.isQuorum(homeMask) && !isTieAllowed) {
        Invariant.AVAILABILITY.check(
            false,
            "the %s of %s@%d through %s at %.6f is %s at %.6f, although %s could serve it",
            isWrite ? "write" : "read",
            new String(records.getKey(index), UTF_8).strip(),
            partition,
            gateway,
            (sinceNanos + RECOVERY_NANOS) / 1e9,
            outcome,
            cluster.getSimulation().getNanos() / 1e9,
            quorum);
      }
    }

    /** Only a ring change of its partition stores a marker for a version with two values. */
    private boolean mayHaveMarker(int index) {
      Meter meter = cluster.getMeters().find(records.getKey(index));
      return meter == null
          || meter.versions.stream()
              .filter(it -> it.mayExist() && meter.hasSeveralValues(it.keyVersion))
              .map(it -> cluster.getSavedValues().getFirstWrite(it).ring().getEpoch())
              .flatMap(epoch -> cluster.getRings().getRingsFrom(epoch).stream())
              .anyMatch(ring -> ring.getReplicaSet(meter.partition).isMoving());
    }

    /** Returns whether two of the homes hold the key's highest version with different values. */
    private boolean hasTwoValues(List<SimulatedNode> homes, int index) {
      Meter meter = cluster.getMeters().find(records.getKey(index));
      List<Version> versions =
          homes.stream()
              .filter(_ -> meter != null)
              .map(it -> cluster.getMeters().inspect(it.getNode().getStore()).versions().get(meter))
              .filter(Objects::nonNull)
              .distinct()
              .toList();
      KeyVersion highest =
          versions.stream()
              .map(it -> it.keyVersion)
              .reduce(KeyVersion.NEVER_WRITTEN, Meter::chooseHigher);
      return versions.stream().filter(it -> it.keyVersion.equals(highest)).count() > 1;
    }

    /** A new home votes while it is still copying. */
    private boolean canVote(ReplicaSet set, int homeIndex) {
      Member member = set.homes().get(homeIndex);
      SimulatedNode home = cluster.getNode(member);
      return health.isHealthySince(home, sinceNanos)
          && home.getDiskId() == member.diskId()
          && !set.hasChangedSince(health.getEpochAt(home, sinceNanos))
          && (!ReplicaSet.isOldHome(homeIndex) || health.isVotingSince(home, sinceNanos));
    }

    private boolean isDiscoverable(ReplicaSet set, SimulatedNode home) {
      return topologyNanos >= sinceNanos
          || cluster.reachesKnownNode(gateway, sinceNanos)
          || (home.getRun().startNanos < topologyNanos
              && !set.hasChangedSince(health.getEpochAt(home, topologyNanos)));
    }

    private boolean isConnected(Address address, SimulatedNode home) {
      return cluster.getNetwork().isHealthySince(address, home.getAddress(), sinceNanos);
    }

    private void findGrowingRecords() {
      if (!isStarted || !isWrite) {
        return;
      }
      for (SimulatedNode node : cluster.getRunningNodes()) {
        if (isNearlyFull(node)) {
          BitSet indexes = growingIndexes.computeIfAbsent(node, _ -> new BitSet());
          for (int index = 0; index < records.size(); index++) {
            if (isGrowing(node, records.getBuffer(), records.getOffset(index))) {
              indexes.set(index);
            }
          }
        }
      }
    }

    private boolean hasGrown(SimulatedNode home, int index) {
      Long growthNanos =
          isWrite
              ? growthNanosByArrival.get(
                  new Arrival(home, records.getBuffer(), records.getOffset(index)))
              : null;
      return growingIndexes.getOrDefault(home, new BitSet()).get(index)
          || (growthNanos != null && growthNanos >= sinceNanos + RECOVERY_NANOS);
    }
  }
}
