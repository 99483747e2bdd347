package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Role;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.RecordLifeCycle;
import io.lumen.routing.Router;
import io.lumen.routing.RouterConfig;
import io.lumen.simulation.FrameRule;
import io.lumen.storage.WriteResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Scripted executions of delete, reset and silent on the homes A, B and C. Background repair is
 * blocked, so that only the requests change a home.
 */
class LifeCycleTest {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + "meter").getBytes(UTF_8);
  private static final byte[] VALUE = {1};

  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
  private final SimulatedNode a = cluster.getNodes().get(0);
  private final SimulatedNode b = cluster.getNodes().get(1);
  private final SimulatedNode c = cluster.getNodes().get(2);
  private final FrameHolds holds = new FrameHolds(cluster);
  private Gateway gateway = cluster.addDirectClient();

  /** That of the latest reset, which {@link #writeReading} names. */
  private long generation;

  LifeCycleTest() {
    cluster.getNodes().forEach(node -> holds.drop(node, FrameType.GET_DIGESTS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "node"})
  void resetAcceptsAnySequenceAndDeleteOnlyAHigherOne(String path) {
    gateway = selectGateway(path);
    assertThat(deleteCurrent()).isEqualTo(Outcome.SAVED);
    assertThat(a.getNode().getStore().getRecordCount()).isZero();
    assertThat(writeReading(Long.MAX_VALUE)).isEqualTo(Outcome.SAVED);
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    assertThat(readSequence()).isEqualTo(Records.ABSENT);
    assertThat(listSilent(0)).isEmpty();

    assertThat(writeReading(5)).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(5)).isEqualTo(Outcome.SAVED);
    assertThat(writeRecord(new RecordList().add(KEY, generation, 5, new byte[0])))
        .isEqualTo(Outcome.CONFLICT);
    assertThat(writeRecord(new RecordList().addDeletion(KEY, generation, 4)))
        .isEqualTo(Outcome.SUPERSEDED);
    assertThat(listSilent(0)).containsExactly(5L);

    assertThat(deleteCurrent()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(5)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(listSilent(0)).isEmpty();
    assertThat(callRouter(router -> router.scan(0, PartitionRange.ALL, 10)).records().size())
        .isZero();
    assertThat(writeReading(6)).isEqualTo(Outcome.SAVED);
    assertThat(readSequence()).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void delayedDeleteOfTheCurrentReadingDoesNotEnterTheNextGeneration(int oldSequence) {
    writeReading(oldSequence);
    List<FrameRule> rules =
        holds.hold(List.of(gateway.getAddress()), cluster.getAddresses(), FrameType.REPLICATE);
    CompletableFuture<RecordLifeCycle.Deletion> delete =
        startCall(router -> router.getLifeCycle().deleteCurrent(KEY));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(20));
    gateway = a.getGateway();
    resetKey();
    writeReading(1);
    holds.release(rules);

    assertThat(cluster.join(delete))
        .isEqualTo(
            new RecordLifeCycle.Deletion(
                new KeyVersion(0, oldSequence, false), Outcome.STALE_GENERATION));
    assertThat(readSequence()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "node"})
  void writeThatIsRetriedAcrossAResetDoesNotUndoIt(String path) {
    gateway = selectGateway(path);
    writeReading(9000);
    List<FrameRule> rules = new ArrayList<>();
    for (FrameType type : FrameType.values()) {
      if (type.getRequiredRole() == Role.WRITE) {
        rules.addAll(holds.hold(List.of(gateway.getAddress()), cluster.getAddresses(), type));
      }
    }
    CompletableFuture<Outcome[]> oldWrite =
        startCall(router -> router.write(new RecordList().add(KEY, 9001, VALUE)));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(600));
    gateway = b.getGateway();
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(1)).isEqualTo(Outcome.SAVED);
    holds.release(rules);

    assertThat(cluster.join(oldWrite)).containsExactly(Outcome.STALE_GENERATION);
    assertThat(readSequence()).isEqualTo(1);
  }

  /** Each short value is a prefix of the stored one. */
  @Test
  void overlappingWritesTellADuplicateFromAPrefix() {
    storeOn(new RecordList().add(KEY, 2, new byte[60_000]), a, b, c);
    var records = new RecordList();
    IntStream.of(1, 2, 60_000, 3).forEach(length -> records.add(KEY, 2, new byte[length]));
    records.add(KEY, 3, VALUE);

    Outcome[] outcomes = callRouter(router -> router.write(records));

    assertThat(outcomes)
        .containsExactly(
            Outcome.CONFLICT, Outcome.CONFLICT, Outcome.SAVED, Outcome.CONFLICT, Outcome.SAVED);
  }

  /** The reset has timed out on A alone. */
  @Test
  void deleteOfTheCurrentReadingIgnoresAResetMarkerOfOneHome() {
    writeReading(6);
    storeOn(new RecordList().addReset(KEY, 32), a);
    holds.drop(a, FrameType.READ_RECORDS);

    deleteCurrent();
    a.kill();

    assertThat(readSequence()).isEqualTo(Records.ABSENT);
  }

  /** Sequence 7 has timed out on one home, which the read of the delete may skip. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void deleteOfTheCurrentReadingCoversEveryReachableHome(int homeIndex) {
    writeReading(6);
    storeOn(createReading(0, 7, 1000), cluster.getNodes().get(homeIndex));

    assertThat(deleteCurrent()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(7)).isEqualTo(Outcome.SUPERSEDED);
  }

  @Test
  void deleteOfTheCurrentReadingIgnoresEarlierGenerationsAndPausedHomes() {
    storeOn(createReading(0, 9000, 1000), c);
    generation = 1;
    storeOn(createReading(1, 1, 1000), a, b);
    assertThat(deleteCurrent()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(2)).isEqualTo(Outcome.SAVED);

    c.getProcess().pause();
    assertThat(deleteCurrent()).isEqualTo(Outcome.SAVED);
    assertThat(readSequence()).isEqualTo(Records.ABSENT);
  }

  @Test
  void writeThatWaitedForAPausedNodeDoesNotUndoAReset() {
    writeReading(9000);
    a.getProcess().pause();
    gateway = a.getGateway();
    CompletableFuture<Outcome[]> oldWrite =
        startCall(router -> router.write(new RecordList().add(KEY, 9001, VALUE)));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(3000));
    gateway = b.getGateway();
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(5)).isEqualTo(Outcome.SAVED);
    a.getProcess().resume();

    assertThat(cluster.join(oldWrite)).containsExactly(Outcome.STALE_GENERATION);
    assertThat(readSequence()).isEqualTo(5);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(3000));
    gateway = a.getGateway();
    assertThat(writeReading(6)).isEqualTo(Outcome.SAVED);
  }

  @Test
  void locateEndsAtAShortDeadline() {
    long timeoutNanos = MILLISECONDS.toNanos(400);
    gateway =
        cluster.addClient(
            new RouterConfig(
                timeoutNanos, 0, 64 << 20, 8 << 20, 8 << 20, 3, 100, 0, Integer.MAX_VALUE));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(1_000));
    a.getProcess().pause();

    var locations = startCall(router -> router.locate(KEY));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(450));

    assertThat(locations).isCompletedWithValueMatching(homes -> homes.size() == 3);
  }

  @Test
  void restoredVersionKeepsItsGenerationAndReceiveTime() {
    for (int receiveTime : new int[] {0, 1000}) {
      assertThat(writeRecord(createReading(3, receiveTime, receiveTime))).isEqualTo(Outcome.SAVED);
      assertThat(readKey().getGeneration(0)).isEqualTo(3);
      assertThat(readKey().getReceiveTime(0)).isEqualTo(receiveTime);
    }
    writeRecord(createReading(3, 2000, getUnixSeconds() + 1000));
    assertThat(readKey().getReceiveTime(0)).isLessThanOrEqualTo(getUnixSeconds());
  }

  @Test
  void keyWhoseOldReadingIsOnOneHomeOnlyIsNotSilent() {
    storeOn(createReading(0, 1, 1000), a);
    storeOn(createReading(0, 2, getUnixSeconds()), b, c);
    c.kill();

    assertThat(listSilent(60)).isEmpty();
  }

  /** The listing has the answer of A, and the read those of B and C. */
  @Test
  void scanOfVersionsOmitsAKeyThatItsReadDoesNotFind() {
    storeOn(createReading(0, 1, 1000), a);
    holds.drop(c, FrameType.LIST_VERSIONS);
    holds.drop(a, FrameType.READ_RECORDS);

    assertThat(
            callRouter(router -> router.scanVersions(0, PartitionRange.ALL, 10, null))
                .records()
                .size())
        .isZero();
  }

  @Test
  void earliestReceiveTimeCounts() {
    for (List<SimulatedNode> homes : List.of(List.of(a, b), List.of(b, a))) {
      long sequence = cluster.getNodes().indexOf(homes.getFirst());
      c.kill();
      storeOn(createReading(0, sequence, 1000), homes.getFirst());
      storeOn(createReading(0, sequence, 2000), homes.getLast());

      assertThat(readKey().getReceiveTime(0)).isEqualTo(1000);
      assertThat(listSilent((int) getUnixSeconds() - 1500)).containsExactly(sequence);
    }
  }

  /** A write has timed out on A alone, and its retry has reached B and C much later. */
  @Test
  void keyThatWasListedAsSilentStaysSilentAtEveryQuorum() {
    storeOn(createReading(0, 1, 1000), a);
    storeOn(createReading(0, 1, getUnixSeconds()), b, c);
    c.getProcess().pause();
    assertThat(listSilent(60)).containsExactly(1L);

    c.getProcess().resume();
    a.kill();

    assertThat(listSilent(60)).containsExactly(1L);
  }

  /** Expected to fail: passes while this known issue exists. A has the first attempt's time. */
  @Test
  void readsOfARetriedWriteReturnEitherReceiveTime() {
    long retryTime = getUnixSeconds();
    storeOn(createReading(0, 1, retryTime - 45), a);
    storeOn(createReading(0, 1, retryTime), b, c);
    c.getProcess().pause();
    assertThat(readReceiveTime()).isEqualTo(retryTime - 45);

    c.getProcess().resume();
    a.kill();

    assertThat(readReceiveTime()).isEqualTo(retryTime);
  }

  private long readReceiveTime() {
    RecordList records = callRouter(router -> router.read(new RecordList().addKey(KEY)));
    return Records.getReceiveTime(records.getBuffer(), records.getOffset(0));
  }

  /** Stores what a clock that was a year ahead left under release 0.4.0. */
  private long storeFutureGeneration() {
    long futureGeneration = cluster.getSimulation().getUnixMillis() + DAYS.toMillis(365);
    RecordList record = new RecordList().add(KEY, futureGeneration, 1, VALUE);
    Records.setRestoredReceiveTime(record.getBuffer(), 0, getUnixSeconds());
    storeOn(record, a, b);
    return futureGeneration;
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "node"})
  void deletesAKeyWithAFutureGeneration(String path) {
    gateway = selectGateway(path);
    long futureGeneration = storeFutureGeneration();

    assertThat(deleteCurrent()).isEqualTo(Outcome.SAVED);

    assertThat(callRouter(router -> router.read(new RecordList().addKey(KEY))).getVersion(0))
        .isEqualTo(new KeyVersion(futureGeneration, 1, true));
  }

  /** Expected to fail: passes while this known issue exists. */
  @Test
  void keyWithAFutureGenerationRefusesReadings() {
    long futureGeneration = storeFutureGeneration();

    assertThat(writeReading(2)).isEqualTo(Outcome.STALE_GENERATION);
    generation = futureGeneration;
    assertThatThrownBy(() -> writeReading(2)).hasMessageContaining("one day ahead");
  }

  /** C has missed the first value, and has stored the second as new. */
  @ParameterizedTest
  @ValueSource(bytes = {2, 3, 4, 5})
  void keyWhoseSequenceGotASecondValueStaysSilent(byte secondValue) {
    storeOn(createReading(0, 1, 1000), a, b);
    RecordList conflicting = new RecordList().add(KEY, 1, new byte[] {secondValue});
    Records.setRestoredReceiveTime(conflicting.getBuffer(), 0, getUnixSeconds());
    storeOn(conflicting, c);
    b.kill();

    assertThat(listSilent(60)).containsExactly(1L);
  }

  /** The reading is on A and B, and a delete has timed out on A alone. */
  @Test
  void keyThatAListingOmitsAsDeletedStaysDeleted() {
    storeOn(createReading(0, 1, 1000), a, b);
    RecordList tombstone = new RecordList().addDeletion(KEY, 1);
    Records.setRestoredReceiveTime(tombstone.getBuffer(), 0, getUnixSeconds());
    storeOn(tombstone, a);
    b.getProcess().pause();
    assertThat(listSilent(60)).isEmpty();
    a.kill();
    b.getProcess().resume();

    assertThat(listSilent(60)).isEmpty();
  }

  @Test
  void listingWaitsUntilItsVersionsAreDurable() {
    cluster.getNodes().forEach(node -> node.getDisk().setHung(true));
    storeOn(createReading(0, 1, 1000), a, b, c);
    CompletableFuture<Map<String, Long>> listing =
        startCall(router -> new RouterTarget(router).listSilent(0, "*"));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));
    assertThat(listing).isNotDone();

    cluster.getNodes().forEach(node -> node.getDisk().setHung(false));
    assertThat(cluster.join(listing).values()).containsExactly(1L);
  }

  @Test
  void listingOmitsNoKeyForAVersionThatIsNotDurable() {
    storeOn(createReading(0, 1, 1000), a, b, c);
    cluster.getNodes().forEach(node -> node.getDisk().setHung(true));
    storeOn(createReading(0, 2, getUnixSeconds()), a, b, c);
    CompletableFuture<Map<String, Long>> listing =
        startCall(router -> new RouterTarget(router).listSilent(60, "*"));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));
    assertThat(listing).isNotDone();

    cluster.getNodes().forEach(node -> node.getDisk().setHung(false));
    assertThat(cluster.join(listing)).isEmpty();
  }

  /** One hash tag makes a partition larger than a step of the homes' listing. */
  @ParameterizedTest
  @ValueSource(ints = {70, 10_000})
  void pagesListEachSilentKeyOnce(int pageCount) {
    List<String> expectedKeys = new ArrayList<>();
    for (int start = 0; start < 20_000; start += 1000) {
      var records = new RecordList();
      for (int index = start; index < start + 1000; index++) {
        String key = Meters.UNTRACKED_KEY_PREFIX + (index % 4 == 0 ? "" : "{tag}") + index;
        records.add(key.getBytes(UTF_8), index, VALUE);
        Records.setRestoredReceiveTime(
            records.getBuffer(),
            records.getOffset(index - start),
            index % 3 == 0 ? 1000 : getUnixSeconds());
        if (index % 3 == 0 && index % 10 != 7) {
          expectedKeys.add(key);
        }
      }
      storeOn(records, a, b, c);
    }

    var filter = new SilenceFilter(60, "*[^7]".getBytes(UTF_8));
    List<String> keys = new ArrayList<>();
    long cursor = 0;
    do {
      long from = cursor;
      ScanPage page =
          callRouter(
              router ->
                  router.getLifeCycle().scanSilent(from, PartitionRange.ALL, pageCount, filter));
      assertThat(page.records().size()).isLessThanOrEqualTo(pageCount);
      IntStream.range(0, page.records().size())
          .forEach(index -> keys.add(new String(page.records().getKey(index), UTF_8)));
      cursor = page.cursor();
    } while (cursor != 0);

    assertThat(keys.stream().sorted().toList()).isEqualTo(expectedKeys.stream().sorted().toList());
  }

  private static RecordList createReading(int generation, long sequence, long receiveTime) {
    RecordList record = new RecordList().add(KEY, generation, sequence, VALUE);
    Records.setRestoredReceiveTime(record.getBuffer(), 0, receiveTime);
    return record;
  }

  /** Stores the records as repair would. */
  private void storeOn(RecordList records, SimulatedNode... nodes) {
    var batch = new RecordBatch();
    batch.wrapPrefix(records.getBuffer(), 0, records.getByteCount(), 0);
    for (SimulatedNode node : nodes) {
      node.getNode().getStore().write(batch, false, new WriteResult[records.size()]);
      node.getGateway().thread().execute(node.getContext().committer::requestCommit);
    }
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(50));
  }

  private long getUnixSeconds() {
    return cluster.getSimulation().getUnixMillis() / 1000;
  }

  private Outcome writeReading(long sequence) {
    return writeRecord(new RecordList().add(KEY, generation, sequence, VALUE));
  }

  private Outcome writeRecord(RecordList record) {
    return callRouter(router -> router.write(record))[0];
  }

  private Outcome deleteCurrent() {
    return callRouter(router -> router.getLifeCycle().deleteCurrent(KEY)).outcome();
  }

  private Gateway selectGateway(String path) {
    return switch (path) {
      case "forwarded" -> cluster.addForwardingClient();
      case "node" -> a.getGateway();
      default -> gateway;
    };
  }

  private Outcome resetKey() {
    generation = cluster.getSimulation().getUnixMillis();
    return writeRecord(new RecordList().addReset(KEY, generation));
  }

  private RecordList readKey() {
    return callRouter(router -> router.read(new RecordList().addKey(KEY)));
  }

  private long readSequence() {
    return readKey().getSequence(0);
  }

  private Collection<Long> listSilent(int seconds) {
    return callRouter(router -> new RouterTarget(router).listSilent(seconds, "*")).values();
  }

  private <T> T callRouter(Function<Router, CompletableFuture<T>> request) {
    return cluster.join(startCall(request));
  }

  private <T> CompletableFuture<T> startCall(Function<Router, CompletableFuture<T>> request) {
    return CompletableFuture.completedFuture(gateway.router())
        .thenComposeAsync(request, gateway.thread()::execute);
  }
}
