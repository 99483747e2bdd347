package io.lumen.simulation.cluster;

import static io.lumen.protocol.Outcome.CONFLICT;
import static io.lumen.protocol.Outcome.SAVED;
import static io.lumen.protocol.Outcome.STALE_GENERATION;
import static io.lumen.protocol.Outcome.SUPERSEDED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Generations;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.OutcomeCodes;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.NetworkConditions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every write, delete and reset stores the higher of two versions, which its caller has named. */
class GenerationTest extends RawRecordFixture {
  private static final byte[] KEY = createKey(0);
  private static final byte[] VALUE = {1};
  private static final long SWAP_MILLIS = 1_700_000_000_000L;

  private static byte[] createKey(int index) {
    return (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8);
  }

  private Outcome writeReading(long generation, long sequence) {
    return writeRecords(new RecordList().add(KEY, generation, sequence, VALUE)).getFirst();
  }

  private KeyVersion readVersion() {
    return readRecords(List.of(KEY)).getVersion(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "node"})
  void resentReadingOfTheOldMeterIsStale(String path) {
    startCluster(3);
    selectPath(path);
    assertThat(writeReading(0, 9000)).isEqualTo(SAVED);

    assertThat(writeReading(SWAP_MILLIS, 1)).isEqualTo(SAVED);

    assertThat(writeReading(0, 9000)).isEqualTo(STALE_GENERATION);
    assertThat(writeReading(SWAP_MILLIS - 1, 9001)).isEqualTo(STALE_GENERATION);
    assertThat(
            writeRecords(
                new RecordList()
                    .addDeletion(KEY, 0, Long.MAX_VALUE)
                    .addReset(KEY, SWAP_MILLIS - 1)
                    .addReset(KEY, SWAP_MILLIS)
                    .add(KEY, SWAP_MILLIS, 1, new byte[0])))
        .containsExactly(STALE_GENERATION, STALE_GENERATION, SUPERSEDED, CONFLICT);
    assertThat(readVersion()).isEqualTo(new KeyVersion(SWAP_MILLIS, 1, false));
  }

  /** Each key gets the same versions in another order, some twice, and some on one home only. */
  @Test
  void anyPermutationAndDuplicationGivesOneState() {
    startCluster(3);
    var random = new Random(1);
    for (int round = 0; round < 20; round++) {
      List<KeyVersion> versions = IntStream.range(0, 5).mapToObj(_ -> drawVersion(random)).toList();
      List<byte[]> keys = new ArrayList<>();
      for (int permutation = 0; permutation < 8; permutation++) {
        keys.add(createKey(100 * round + permutation));
        writePermutation(keys.getLast(), versions, random);
      }
      runForSeconds(1);

      for (byte[] key : keys) {
        assertThat(listHomes(key))
            .extracting(home -> inspectRecord(home, key).getVersion(0))
            .containsOnly(Collections.max(versions));
      }
    }
  }

  private static KeyVersion drawVersion(Random random) {
    long generation = List.of(0L, 30L, 31L, 32L, 33L, SWAP_MILLIS).get(random.nextInt(6));
    long sequence = random.nextLong(generation == 0 ? 0 : Records.ABSENT, 3);
    return new KeyVersion(generation, sequence, sequence >= 0 && random.nextBoolean());
  }

  private void writePermutation(byte[] key, List<KeyVersion> versions, Random random) {
    List<KeyVersion> shuffled = new ArrayList<>(versions);
    shuffled.addAll(versions.subList(0, random.nextInt(versions.size())));
    Collections.shuffle(shuffled, random);
    storeRecords(getNode(random.nextInt(3)), addVersion(new RecordList(), key, shuffled.getLast()));
    var records = new RecordList();
    shuffled.forEach(version -> addVersion(records, key, version));
    assertThat(writeRecords(records)).isSubsetOf(SAVED, SUPERSEDED, STALE_GENERATION);
  }

  private static RecordList addVersion(RecordList records, byte[] key, KeyVersion version) {
    return version.isDeleted() || version.sequence() == Records.ABSENT
        ? records.addTombstone(key, version.generation(), version.sequence())
        : records.add(key, version.generation(), version.sequence(), VALUE);
  }

  @Test
  void oneVoterWithAHigherGenerationMakesAWriteStale() {
    startCluster(3);
    storeRecords(getNode(0), new RecordList().addReset(KEY, SWAP_MILLIS));
    storeRecords(getNode(1), new RecordList().add(KEY, 9, VALUE));
    getNode(2).kill();

    assertThat(writeReading(0, 7)).isEqualTo(STALE_GENERATION);
  }

  /** One round trip for each write would take 400 s. */
  @Test
  void replayOfAnOldMeterSharesItsRoundTrips() {
    startCluster(3);
    writeReading(SWAP_MILLIS, 1);
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(20);
    cluster.getNetwork().setConditions(NetworkConditions.HEALTHY.withDelay(delayNanos, delayNanos));
    var records = new RecordList();
    IntStream.range(0, 10_000).forEach(sequence -> records.add(KEY, sequence, VALUE));

    assertThat(writeRecords(records)).containsOnly(STALE_GENERATION);
  }

  @Test
  void routerRefusesAGenerationThatIsOverADayAhead() {
    startCluster(3);
    long limit = Generations.computeLimit(cluster.getSimulation().getUnixMillis());

    assertThatThrownBy(() -> writeReading(limit + 60_000, 1))
        .hasMessageContaining("at most one day ahead");
    assertThat(readVersion()).isEqualTo(KeyVersion.NEVER_WRITTEN);
    assertThat(writeReading(limit, 1)).isEqualTo(SAVED);
  }

  @Test
  void homeWhoseClockIsBehindTakesTheGenerationsOfTheOthers() {
    startCluster(3);
    getNode(0).getProcess().setClockOffsetMillis(-TimeUnit.DAYS.toMillis(2));
    getNode(2).kill();

    assertThat(writeReading(cluster.getSimulation().getUnixMillis(), 1)).isEqualTo(SAVED);
  }

  @Test
  void oneClockThatIsAheadRaisesNoOtherHomesLimit() {
    startCluster(3);
    getNode(1).getProcess().setClockOffsetMillis(TimeUnit.DAYS.toMillis(400));
    getNode(1).getProcess().resetConnections();
    runForSeconds(3);
    long generation = cluster.getSimulation().getUnixMillis() + TimeUnit.DAYS.toMillis(300);

    assertThat(sendRecord(FrameType.REPLICATE, generation, 1))
        .isEqualTo(OutcomeCodes.encodeOutcome(Outcome.OVERLOADED));
  }

  /** The sender's clock is wrong. */
  @Test
  void homeRefusesOnlyAClientsRiseAboveItsClock() {
    startCluster(3);
    long generation = Generations.computeLimit(cluster.getSimulation().getUnixMillis()) + 60_000;

    assertThat(sendRecord(FrameType.REPLICATE, generation, 1))
        .isEqualTo(OutcomeCodes.encodeOutcome(Outcome.OVERLOADED));
    assertThat(inspectRecord(getNode(0), KEY).getVersion(0)).isEqualTo(KeyVersion.NEVER_WRITTEN);
    assertThat(sendRecord(FrameType.WRITE_BACK, generation, 1)).isZero();
    assertThat(sendRecord(FrameType.REPLICATE, generation, 2)).isZero();
    assertThat(sendRecord(FrameType.REPLICATE, 0, 3)).isEqualTo(7);
  }

  @Test
  void ringBelowLevelFourStoresResetsAndLargeGenerations() {
    cluster = SimulatedCluster.startAtFeatureLevel(1, 3, 3);
    client = cluster.addDirectClient();

    assertThat(writeRecords(new RecordList().addTombstone(KEY, 1, Records.ABSENT)))
        .containsExactly(SAVED);
    assertThat(writeReading(32, 1)).isEqualTo(SAVED);
    assertThat(writeReading(0, 2)).isEqualTo(STALE_GENERATION);
  }

  /** The third home is down, and each other one stands for a sealed home of release 0.4.0. */
  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "node"})
  void undecidedCodeIsNoVote(String path) {
    startCluster(3);
    selectPath(path);
    assertThat(writeReading(2, 5)).isEqualTo(SAVED);
    getNode(2).kill();
    List<FrameRule> rules = new ArrayList<>(reportUndecided(getNode(0), getNode(1)));
    rules.addAll(reportUndecided(getNode(1), getNode(0)));

    assertThat(writeReading(2, 4)).isEqualTo(Outcome.TIMEOUT);

    rules.forEach(cluster.getNetwork()::removeRule);
    assertThat(writeReading(2, 4)).isEqualTo(SUPERSEDED);
  }

  /** Rewrites the outcome of each vote of {@code home} that has one exception. */
  private List<FrameRule> reportUndecided(SimulatedNode home, SimulatedNode otherHome) {
    ByteBuffer body = new ByteSink().putShort(0).putByte(OutcomeCodes.UNDECIDED).toBuffer();
    List<FrameRule> rules =
        Stream.of(client.getAddress(), otherHome.getAddress())
            .map(
                destination ->
                    FrameRule.rewriteFrames(
                        home.getAddress(),
                        destination,
                        it -> it.type() == FrameType.ACKNOWLEDGE && it.body().hasRemaining(),
                        it ->
                            new Frame(
                                it.type(),
                                it.status(),
                                it.requestId(),
                                it.epoch(),
                                it.requiredEpoch(),
                                it.durableCommit(),
                                it.allowance(),
                                body)))
            .toList();
    rules.forEach(cluster.getNetwork()::addRule);
    return rules;
  }

  private void selectPath(String path) {
    client =
        switch (path) {
          case "forwarded" -> cluster.addForwardingClient();
          case "node" -> getNode(1).getGateway();
          default -> cluster.addDirectClient();
        };
  }

  /** Sends one reading to the first node, and returns the outcome code of its vote. */
  private int sendRecord(FrameType type, long generation, long sequence) {
    Frame reply =
        sendToHome(
            getNode(0), type, encodeBody(new RecordList().add(KEY, generation, sequence, VALUE)));
    assertThat(reply.status()).isEqualTo(Status.OK);
    return reply.body().hasRemaining()
        ? reply.body().get(reply.body().position() + Short.BYTES)
        : 0;
  }

  private static ByteBuffer encodeBody(RecordList records) {
    return new ByteSink().put(records.getBuffer(), 0, records.getByteCount()).toBuffer();
  }
}
