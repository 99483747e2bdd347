package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.OutcomeCodes;
import io.lumen.simulation.FrameRule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rewritten votes stand for those of sealed homes of release 0.4.0, which apply nothing. */
class UndecidedRecordsTest extends RawRecordFixture {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + 0).getBytes(UTF_8);
  private static final byte[] VALUE = {1};

  @Test
  void undecidedWriteIsSentAgainUnchanged() {
    startCluster(3);
    client = cluster.addDirectClient();
    saveRecords(new RecordList().add(KEY, 2, 5, VALUE));
    for (SimulatedNode home : listHomes(KEY)) {
      rewriteFirstWrite(home);
      rewriteFirstVote(home);
    }
    RecordList written = new RecordList().add(KEY, 2, 6, new byte[] {2});

    saveRecords(written);

    assertHomesHold(written);
    assertThat(readRecords(List.of(KEY)).getVersion(0)).hasToString("2:6");
  }

  /** The stored values exceed the limit of a read's result, and another replica set is stalled. */
  @Test
  void otherKeysOfABatchFailNoUndecidedWrite() {
    startCluster(6);
    client = cluster.addDirectClient();
    byte[] stalledKey = findKeyWithOtherHomes(listHomes(KEY));
    saveRecords(new RecordList().add(KEY, 1, 5, new byte[60_000]).add(stalledKey, 1, 5, VALUE));
    var records = new RecordList().add(stalledKey, 1, VALUE);
    IntStream.range(0, 600).forEach(_ -> records.add(KEY, 1, VALUE));
    listHomes(KEY).forEach(home -> rewriteFirstVote(home));
    for (SimulatedNode home : listHomes(stalledKey)) {
      rewriteFirstVote(home);
      holdClientFrames(home, it -> !it.type().isReplication() && it.type() != FrameType.HELLO);
    }

    // The client handles the votes of both sets before it starts a read.
    CompletableFuture<Outcome[]> write = startWrite(records);
    cluster.getNodes().forEach(node -> node.getProcess().pause());
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(2));
    client.thread().getProcess().pause();
    cluster.getNodes().forEach(node -> node.getProcess().resume());
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(50));
    client.thread().getProcess().resume();
    List<Outcome> outcomes = List.of(cluster.join(write));

    assertThat(outcomes.subList(1, outcomes.size())).containsOnly(Outcome.STALE_GENERATION);
    assertThat(outcomes.getFirst()).isEqualTo(Outcome.TIMEOUT);
  }

  /** Replaces the client's first write to {@code home} by one that changes nothing. */
  private void rewriteFirstWrite(SimulatedNode home) {
    RecordList stale = new RecordList().add(KEY, 0, 1, VALUE);
    ByteSink body = new ByteSink().put(stale.getBuffer(), 0, stale.getByteCount());
    rewriteOnce(client.getAddress(), home.getAddress(), it -> it.type().isReplication(), _ -> body);
  }

  /** Makes each exception of the first vote of {@code home} that has any UNDECIDED. */
  private void rewriteFirstVote(SimulatedNode home) {
    rewriteOnce(
        home.getAddress(),
        client.getAddress(),
        it -> it.type() == FrameType.ACKNOWLEDGE && it.body().hasRemaining(),
        vote -> {
          var body = new ByteSink();
          for (var source = new ByteSource(vote.body()); source.hasRemaining(); ) {
            body.putShort(source.getUnsignedShort()).putByte(OutcomeCodes.UNDECIDED);
            assertThat(OutcomeCodes.decodeOutcome(source.getUnsignedByte()))
                .isEqualTo(Outcome.STALE_GENERATION);
          }
          return body;
        });
  }

  private void rewriteOnce(
      Address source,
      Address destination,
      Predicate<Frame> filter,
      Function<Frame, ByteSink> encoder) {
    var isRewritten = new AtomicBoolean();
    FrameRule rule =
        FrameRule.rewriteFrames(
            source,
            destination,
            it -> !isRewritten.get() && filter.test(it),
            it -> {
              isRewritten.set(true);
              return new Frame(
                  it.type(),
                  it.status(),
                  it.requestId(),
                  it.epoch(),
                  it.requiredEpoch(),
                  it.durableCommit(),
                  it.allowance(),
                  encoder.apply(it).toBuffer());
            });
    cluster.getNetwork().addRule(rule);
  }
}
