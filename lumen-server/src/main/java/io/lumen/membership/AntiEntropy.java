package io.lumen.membership;

import io.lumen.membership.Message.Origin;
import io.lumen.membership.Message.SyncRequest;
import io.lumen.network.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Pulls the records that rumors missed, and the whole table after a start.
 *
 * <p>Every heartbeat carries a digest of the sender's table. While digests agree and the seeds and
 * ring members are live, this class sends nothing.
 */
final class AntiEntropy {
  /** Bounds an answer to about 500 records, a third of the default UDP receive buffer. */
  private static final int MAX_DATAGRAMS_PER_ANSWER = 32;

  /** How many nodes of a cluster, of any size, try the missing seeds in one tick on average. */
  private static final int SEED_CALLER_COUNT = 4;

  private static final int MAX_SEEDS_PER_TICK = 3;

  private final NodeTable table;
  private final LocalNode localNode;
  private final Outbox outbox;
  private final RandomGenerator random;
  private final Set<Address> seeds = new LinkedHashSet<>();
  private final Set<Address> divergentAddresses = new LinkedHashSet<>();

  AntiEntropy(NodeTable table, LocalNode localNode, Outbox outbox, RandomGenerator random) {
    this.table = table;
    this.localNode = localNode;
    this.outbox = outbox;
    this.random = random;
  }

  void addSeeds(Collection<Address> addresses) {
    seeds.addAll(addresses);
  }

  void onViewDigest(Address sender, long viewDigest) {
    if (viewDigest != table.getViewDigest()) {
      divergentAddresses.add(sender);
    }
  }

  void onTick() {
    List<Address> targets =
        new ArrayList<>(RandomSample.select(List.copyOf(divergentAddresses), 1, random));
    divergentAddresses.clear();
    if (drawSeedCaller()) {
      // A seed or a member that is not live may be the only way to another part of the cluster.
      targets.addAll(selectMissingAddresses(seeds, MAX_SEEDS_PER_TICK));
      targets.addAll(selectMissingAddresses(findDownMemberAddresses(), 1));
    }
    if (!targets.isEmpty()) {
      outbox.send(targets, new SyncRequest(table.getBucketDigests()));
    }
  }

  /**
   * Sends the missing seeds a request through {@code transport}, if this node has no ring or lacks
   * the address of a member.
   */
  void requestMissingRecords(Outbox transport) {
    boolean isIncomplete =
        localNode.getState().ring() == null
            || table.getPeers().values().stream()
                .map(peer -> peer.record)
                .anyMatch(it -> it.isPlaceholder() && localNode.isRingMember(it.diskId()));
    if (isIncomplete && drawSeedCaller()) {
      transport.send(
          selectMissingAddresses(seeds, MAX_SEEDS_PER_TICK),
          new SyncRequest(table.getBucketDigests()));
    }
  }

  private boolean drawSeedCaller() {
    return random.nextInt(table.getLivePeers().size() + 1) < SEED_CALLER_COUNT;
  }

  private List<Address> findDownMemberAddresses() {
    return table.getDownPeers().stream()
        .map(peer -> peer.record)
        .filter(record -> !record.isPlaceholder() && localNode.isRingMember(record.diskId()))
        .map(NodeRecord::address)
        .toList();
  }

  /** Returns a random sample of those {@code addresses} that no live node has. */
  private List<Address> selectMissingAddresses(Collection<Address> addresses, int maxCount) {
    Set<Address> missing = new LinkedHashSet<>(addresses);
    table.getLivePeers().forEach(peer -> missing.remove(peer.record.address()));
    return RandomSample.select(List.copyOf(missing), maxCount, random);
  }

  /** Sends the records that {@code sender} may lack through {@code transport}. */
  void answerRequest(Address sender, SyncRequest request, Outbox transport) {
    List<Integer> ownDigests = table.getBucketDigests();
    if (ownDigests.equals(request.bucketDigests())) {
      return;
    }
    // Buckets are sent whole, from a random one, so that a truncated answer still makes progress.
    int rotation = random.nextInt(NodeTable.BUCKET_COUNT);
    List<NodeRecord> records =
        table.getPeers().values().stream()
            .map(peer -> peer.record)
            .filter(record -> record.isDown() || !record.isPlaceholder())
            .filter(
                record -> {
                  int bucket = NodeTable.getBucket(record.diskId());
                  return !ownDigests.get(bucket).equals(request.bucketDigests().get(bucket));
                })
            .sorted(
                Comparator.comparingInt(record -> NodeTable.getBucket(record.diskId() + rotation)))
            .toList();
    if (!records.isEmpty()) {
      transport.sendRecords(List.of(sender), Origin.SYNC, records, MAX_DATAGRAMS_PER_ANSWER);
    }
  }
}
