package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.ChangePage;
import io.lumen.feed.ChangeFeed;
import io.lumen.feed.FeedFilter;
import io.lumen.network.Address;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.ring.PartitionRange;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Executions in which a client counts the votes. {@link Script} names the nodes. */
class ClientExecutionsTest {
  private final Script script = new Script();
  private final SimulatedCluster cluster = script.cluster;
  private final FrameHolds holds = script.holds;
  private final SimulatedNode a = script.a;
  private final SimulatedNode b = script.b;
  private final SimulatedNode c = script.c;
  private final SimulatedNode d = script.d;

  @Test
  void readWritesBackVersionThatOnlyLeavingAndJoiningHomesReport() {
    script.writeExcluding(a);
    holds.drop(b, FrameType.FETCH_RECORDS);
    holds.drop(c, FrameType.FETCH_RECORDS);
    List<FrameRule> copyRules = holds.hold(d, a, FrameType.FETCH_RECORDS);
    script.beginJoin();
    script.runFor(500);
    long sequence = script.writeExcluding(a, b, c);
    holds.release(copyRules);
    script.runFor(100);
    assertThat(script.getSequence(d)).isEqualTo(sequence);
    Gateway client = cluster.addDirectClient();
    holdRequests(client, FrameType.READ_RECORDS, c);
    // The node that the read is forwarded to must see A's version too.
    holds.holdInbound(c, FrameType.READ_RECORDS);

    assertThat(script.read(client)).isEqualTo(sequence);

    assertThat(Math.max(script.getSequence(b), script.getSequence(c))).isEqualTo(sequence);
  }

  @Test
  void voteOfRolledBackRunDoesNotCountWithLaterVote() {
    Gateway client = addConnectedClient();
    List<FrameRule> rules = holdRequests(client, FrameType.REPLICATE, b);
    holdRequests(client, FrameType.REPLICATE, c);
    SimulatedDisk.Snapshot snapshot = isolateAndTakeSnapshot();
    CompletableFuture<List<Outcome>> write = script.startWrite(client, script.meter);
    script.runFor(30);
    assertThat(script.getSequence(a)).isEqualTo(script.meter.lastSequence);
    a.powerOff();
    a.getDisk().restore(snapshot);
    cluster.getNetwork().heal();
    a.start();
    client.thread().getProcess().pause();
    script.runUntil(a::isVoting);
    assertThat(script.getSequence(a)).isLessThan(script.meter.lastSequence);

    holds.release(rules);
    script.runFor(50);
    client.thread().getProcess().resume();

    // The write is acknowledged only after a retry has stored it on A again.
    assertThat(cluster.join(write)).containsExactly(Outcome.SAVED);
    assertThat(script.getSequence(a)).isEqualTo(script.meter.lastSequence);
    assertThat(script.getRing().getEpoch()).isEqualTo(1);
  }

  /** The first partition of the listing selects the home that sends the values. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void listOfRolledBackRunConfirmsNoChange(int partitionOffset) {
    Gateway client = addConnectedClient();
    SimulatedDisk.Snapshot snapshot = isolateAndTakeSnapshot();
    // The listing follows the write on each connection, so it waits for B and C too.
    List<FrameRule> rules = holdRequests(client, FrameType.REPLICATE, b);
    holdRequests(client, FrameType.REPLICATE, c);
    var _ = script.startWrite(client, script.meter);
    script.runFor(20);
    int partition = script.meter.partition;
    var filter =
        FeedFilter.create(new PartitionRange(partition - partitionOffset, partition), null);
    CompletableFuture<ChangePage> page =
        CompletableFuture.completedFuture(ChangePage.FIRST_CURSOR)
            .thenComposeAsync(
                cursor -> ChangeFeed.readPage(client.router(), cursor, filter, 10),
                client.thread()::execute);
    script.runFor(40);
    a.powerOff();
    a.getDisk().restore(snapshot);
    cluster.getNetwork().heal();
    holdRequests(client, FrameType.REPLICATE, a);
    holds.drop(b, FrameType.GET_DIGESTS);
    a.start();
    client.thread().getProcess().pause();
    script.runUntil(a::isVoting);
    holds.drop(a, FrameType.GET_DIGESTS);
    holds.drop(c, FrameType.GET_DIGESTS);

    holds.release(rules);
    script.runFor(50);
    client.thread().getProcess().resume();
    script.runFor(200);

    assertThat(script.getSequence(b)).isEqualTo(script.meter.lastSequence);
    assertThat(page.isDone() ? cluster.join(page).records().getSequence(0) : Records.ABSENT)
        .as("the sequence that the feed has emitted")
        .isLessThanOrEqualTo(Math.max(script.getSequence(a), script.getSequence(c)));
  }

  @Test
  void restartedHomeIsNoCopySourceBeforeItsCatchUp() {
    Gateway client = addConnectedClient();
    holdRequests(client, FrameType.REPLICATE, c);
    List<FrameRule> rules = holds.hold(a, b, FrameType.GET_DIGESTS);
    holds.hold(a, c, FrameType.GET_DIGESTS);
    holds.hold(d, b, FrameType.FETCH_RECORDS);
    SimulatedDisk.Snapshot snapshot = isolateAndTakeSnapshot();
    assertThat(cluster.join(script.startWrite(client, script.meter)))
        .containsExactly(Outcome.SAVED);
    cluster.getDurability().loseDisk(a, disk -> disk.restore(snapshot));
    cluster.getNetwork().heal();
    a.start();
    client.thread().getProcess().powerOff();
    script.beginJoin();

    script.runFor(2000);

    assertThat(script.getRing().getEpoch()).isEqualTo(Script.JOINT_EPOCH);
    holds.release(rules);
    script.runUntilEpoch(Script.JOINT_EPOCH + 1);
    assertThat(script.getSequence(d)).isEqualTo(script.meter.lastSequence);
  }

  @Test
  void newHomeDoesNotVoteUntilItHasAdoptedTheRepeatedChange() {
    List<FrameRule> copyRules =
        holds.hold(List.of(d.getAddress()), cluster.getAddresses(), FrameType.FETCH_RECORDS);
    script.beginJoin();
    script.runUntil(() -> d.getContext().currentRing.getEpoch() == Script.JOINT_EPOCH);
    script.runFor(100);
    d.kill();
    script.runUntilEpoch(Script.JOINT_EPOCH + 1);
    holds.release(copyRules);
    List<FrameRule> rules =
        holds.drop(d, FrameType.ANNOUNCE_RING, FrameType.GET_TOPOLOGY, FrameType.FETCH_RECORDS);
    d.start();
    script.runUntilEpoch(Script.JOINT_EPOCH + 2);
    script.runUntil(d.getNode().getVotingState()::isVerified);
    script.runFor(100);
    Gateway client = cluster.addDirectClient();
    holdRequests(client, FrameType.REPLICATE, c);

    CompletableFuture<List<Outcome>> write = script.startWrite(client, script.meter);
    script.runFor(1000);

    // D could still adopt the aborting epoch, and would then drop the record.
    assertThat(d.getContext().currentRing.getEpoch()).isEqualTo(Script.JOINT_EPOCH);
    assertThat(script.getSequence(d)).as("sequence on D").isEqualTo(Records.ABSENT);
    assertThat(write).isNotDone();
    holds.release(rules);
    assertThat(cluster.join(write)).containsExactly(Outcome.SAVED);
  }

  private Gateway addConnectedClient() {
    Gateway client = cluster.addDirectClient();
    cluster.join(script.startWrite(client, script.meter));
    script.runFor(100);
    return client;
  }

  /** Cuts A off from its witnesses, so that they cannot detect a rollback to the snapshot. */
  private SimulatedDisk.Snapshot isolateAndTakeSnapshot() {
    cluster.getNetwork().partition(listAddresses(a), listAddresses(b, c, d));
    return a.getDisk().takeSnapshot();
  }

  private List<FrameRule> holdRequests(Gateway client, FrameType type, SimulatedNode home) {
    return holds.hold(List.of(client.getAddress()), listAddresses(home), type);
  }

  private static List<Address> listAddresses(SimulatedNode... nodes) {
    return Stream.of(nodes).map(SimulatedNode::getAddress).toList();
  }
}
