package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Versions;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffRequest;
import io.lumen.ring.CutoffSchedule;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.ReadResult;
import io.lumen.routing.Router;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Three nodes, a client and one cut-off. A is the first to propose. The keys are untracked, and a
 * value is text.
 */
final class CutoffScript {
  static final String KEY = Meters.UNTRACKED_KEY_PREFIX + "meter";
  static final String CONFLICT = "(conflict)";

  final SimulatedCluster cluster;
  final FrameHolds holds;
  final SimulatedNode a;
  final SimulatedNode b;
  final SimulatedNode c;
  final Gateway client;

  /** That of the cut-off, in Unix seconds. */
  long time;

  CutoffScript() {
    this(Versions.CURRENT.supportedFeatureLevel());
  }

  CutoffScript(int featureLevel) {
    cluster = SimulatedCluster.startAtFeatureLevel(1, 3, featureLevel);
    holds = new FrameHolds(cluster);
    a = cluster.getNodes().get(0);
    b = cluster.getNodes().get(1);
    c = cluster.getNodes().get(2);
    client = cluster.addDirectClient();
    time = getNow() + 20;
  }

  long getNow() {
    return cluster.getSimulation().getUnixMillis() / 1000;
  }

  void runFor(long millis) {
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(millis));
  }

  /** Stops at the event after which {@code condition} first holds. */
  void runUntil(BooleanSupplier condition) {
    assertThat(cluster.getSimulation().runUntil(condition, MINUTES.toNanos(2))).isTrue();
  }

  /** Steps all wall clocks to {@code offsetSeconds} after the cut-off's time. */
  void advanceWallClock(long offsetSeconds) {
    cluster.getSimulation().advanceWallClock((time + offsetSeconds) * 1000);
    // The step stands for time that has passed, so no node may take it for a pause.
    for (SimulatedNode node : cluster.getRunningNodes()) {
      node.getNode().getPauseDetector().takePause(node.getContext().scheduler);
    }
  }

  void runPastTime() {
    runFor(Math.max(0, time + 1 - getNow()) * 1000);
  }

  /** Returns the refusal, or an empty string. */
  String request(CutoffRequest.Kind kind) {
    return cluster.join(startRequest(kind));
  }

  CompletableFuture<String> startRequest(CutoffRequest.Kind kind) {
    long closeAfterSeconds = kind == CutoffRequest.Kind.CREATE ? 3600 : 0;
    return cluster
        .getOperator()
        .changeCutoffs(new CutoffRequest(kind, time, closeAfterSeconds, null));
  }

  /** Schedules daily cut-offs at the time of day of {@link #time}, and returns the refusal. */
  String requestSchedule(long closeAfterSeconds, int keepCount) {
    LocalTime timeOfDay = LocalTime.ofInstant(Instant.ofEpochSecond(time), ZoneOffset.UTC);
    return requestSchedule(
        new CutoffSchedule(timeOfDay, ZoneOffset.UTC, closeAfterSeconds, keepCount));
  }

  String requestSchedule(CutoffSchedule schedule) {
    var request = new CutoffRequest(CutoffRequest.Kind.SCHEDULE, 0, 0, schedule);
    return cluster.join(cluster.getOperator().changeCutoffs(request));
  }

  boolean hasState(Cutoff.State state) {
    Cutoff cutoff = cluster.getRings().getLatest().getCutoffs().findCutoff(time);
    return cutoff != null && cutoff.storedState() == state;
  }

  /** Restarts each of {@code nodes} in turn with this memory limit. */
  void setMemoryLimit(List<SimulatedNode> nodes, long limitBytes) {
    for (SimulatedNode node : nodes) {
      node.restartWithMemoryLimit(limitBytes);
      cluster.waitUntilStable();
    }
    runFor(3000);
  }

  /** Returns the memory limit of which 7/8 hold {@code copyCount} times the table of A. */
  long computeMemoryLimit(double copyCount) {
    return (long) (a.getContext().store.getLiveMemoryBytes() * copyCount * 8 / 7);
  }

  void createCutoff() {
    assertThat(request(CutoffRequest.Kind.CREATE)).isEmpty();
  }

  void closeCutoff() {
    runPastTime();
    assertThat(request(CutoffRequest.Kind.CLOSE)).isEmpty();
  }

  /** Requests the closing, runs {@code action} a minute later, and waits for the closing. */
  void closeDuring(Runnable action) {
    runPastTime();
    CompletableFuture<String> refusal = startRequest(CutoffRequest.Kind.CLOSE);
    runFor(60_000);
    action.run();
    assertThat(cluster.join(refusal)).isEmpty();
  }

  Cutoff getCutoff() {
    return Objects.requireNonNull(cluster.getRings().getLatest().getCutoffs().findCutoff(time));
  }

  <T> CompletableFuture<T> submit(Gateway gateway, Function<Router, CompletableFuture<T>> request) {
    var started = new CompletableFuture<CompletableFuture<T>>();
    gateway.thread().execute(() -> started.complete(request.apply(gateway.router())));
    return started.thenCompose(Function.identity());
  }

  List<Outcome> write(Gateway gateway, RecordList records) {
    return List.of(cluster.join(submit(gateway, router -> router.write(records))));
  }

  /** Writes {@link #KEY} with a time that is {@code offsetSeconds} after the cut-off's. */
  Outcome write(long sequence, long offsetSeconds, String value) {
    return write(client, createRecord(KEY, sequence, offsetSeconds, value)).getFirst();
  }

  RecordList createRecord(String key, long sequence, long offsetSeconds, String value) {
    Instant readingTime = Instant.ofEpochSecond(time + offsetSeconds);
    return new RecordList().add(toBytes(key), 0, sequence, readingTime, toBytes(value));
  }

  /** Writes a record that reaches only {@code homes}, and returns once the others serve again. */
  Outcome writeOnlyTo(RecordList record, SimulatedNode... homes) {
    return writeOnlyTo(cluster.addDirectClient(), record, homes);
  }

  /**
   * The same, for homes that disagree on the value. No read resolves that, so the write times out.
   */
  void timeOutSplitWrite(RecordList record, SimulatedNode... homes) {
    Gateway writer = cluster.addDirectClient();
    for (FrameType type : List.of(FrameType.READ, FrameType.READ_RECORDS)) {
      holds.hold(List.of(writer.getAddress()), cluster.getAddresses(), type);
    }
    assertThat(writeOnlyTo(writer, record, homes)).isEqualTo(Outcome.TIMEOUT);
  }

  private Outcome writeOnlyTo(Gateway writer, RecordList record, SimulatedNode... homes) {
    for (SimulatedNode node : cluster.getRunningNodes()) {
      if (!List.of(homes).contains(node)) {
        holds.hold(List.of(writer.getAddress()), List.of(node.getAddress()), FrameType.REPLICATE);
      }
    }
    holds.hold(List.of(writer.getAddress()), cluster.getAddresses(), FrameType.WRITE);
    Outcome outcome = write(writer, record).getFirst();
    writer.thread().getProcess().powerOff();
    cluster.getClients().remove(writer);
    return outcome;
  }

  /** Gives {@code count} keys this sequence and value, with the homes' times. */
  Map<String, String> writeKeys(int count, long sequence, String value) {
    Map<String, String> values = new TreeMap<>();
    for (int first = 0; first < count; first += 100) {
      var records = new RecordList();
      for (int index = first; index < Math.min(count, first + 100); index++) {
        records.add(toBytes(KEY + "-" + index), sequence, toBytes(value));
        values.put(KEY + "-" + index, value);
      }
      assertThat(write(client, records)).containsOnly(Outcome.SAVED);
    }
    return values;
  }

  /** Returns the value of {@link #KEY} in the cut-off, {@link #CONFLICT}, or an empty string. */
  String read() {
    return read(KEY);
  }

  String read(String key) {
    RecordList keys = new RecordList().addKey(toBytes(key));
    ReadResult result =
        cluster.join(submit(client, router -> router.getCutoffs().readEach(time, keys)));
    return result.records().isConflict(0)
        ? CONFLICT
        : new String(result.getRecordsOrThrow().getValue(0), UTF_8);
  }

  Map<String, String> scan(String pattern) {
    Map<String, String> values = new TreeMap<>();
    long cursor = 0;
    do {
      long start = cursor;
      ScanPage page =
          cluster.join(
              submit(
                  client,
                  it ->
                      it.getCutoffs()
                          .scan(time, start, PartitionRange.ALL, 100, toBytes(pattern), false)));
      RecordList records = page.records();
      IntStream.range(0, records.size())
          .forEach(
              index ->
                  assertThat(
                          values.put(
                              new String(records.getKey(index), UTF_8),
                              new String(records.getValue(index), UTF_8)))
                      .isNull());
      cursor = page.cursor();
    } while (cursor != 0);
    return values;
  }

  /** Returns a key whose first attempt is that of C. */
  String findKeyOfLastThird() {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> KEY + index)
        .filter(key -> Partitions.compute(toBytes(key)) > Partitions.COUNT * 3 / 4)
        .findFirst()
        .orElseThrow();
  }

  double getResultFraction(SimulatedNode node) {
    return node.getNode().getCutoffs().measureUsage().getFirst().resultFraction();
  }

  /** Keeps repair from copying live records. */
  List<FrameRule> dropRepair() {
    return cluster.getNodes().stream()
        .flatMap(node -> holds.drop(node, FrameType.FETCH_RECORDS).stream())
        .toList();
  }

  /** Keeps every node from getting a page of these sources. */
  List<FrameRule> blockFetchesTo(SimulatedNode... sources) {
    return blockFetches(cluster.getNodes(), sources);
  }

  List<FrameRule> blockFetches(List<SimulatedNode> requesters, SimulatedNode... sources) {
    List<FrameRule> rules = new ArrayList<>();
    for (SimulatedNode requester : requesters) {
      for (SimulatedNode source : sources) {
        rules.add(
            FrameRule.rewriteFrames(
                requester.getAddress(),
                source.getAddress(),
                frame -> frame.type() == FrameType.FETCH_CUTOFF,
                CutoffScript::clearEpoch));
      }
    }
    rules.forEach(cluster.getNetwork()::addRule);
    return rules;
  }

  /** The source then refuses the request, and the connection stays usable. */
  static Frame clearEpoch(Frame request) {
    return new Frame(
        request.type(),
        request.status(),
        request.requestId(),
        0,
        0,
        request.durableCommit(),
        request.body());
  }

  /** Replaces the node's disk by an empty one, and returns once the ring is stable again. */
  void replaceDisk(SimulatedNode node) {
    node.powerOff();
    cluster.getDurability().loseDisk(node, SimulatedDisk::erase);
    node.start();
    runUntil(() -> cluster.getRings().getLatest().findMember(node.getDiskId()) != null);
    cluster.waitUntilStable();
  }

  /**
   * Saves the value "before" on A and B, rolls A's disk back, writes a later reading, and lets A
   * catch up. Only the writer has seen A's vote, so A keeps its disk ID.
   */
  void rollBackReadingOfFirstHome() {
    long diskId = a.getDiskId();
    rollBackReadingAndStopFirstHome();
    a.start();
    cluster.waitUntilStable();
    assertThat(a.getDiskId()).isEqualTo(diskId);
  }

  /** As {@link #rollBackReadingOfFirstHome}, but does not start A. */
  void rollBackReadingAndStopFirstHome() {
    Gateway writer = cluster.addDirectClient();
    runFor(3000);
    SimulatedDisk.Snapshot snapshot = a.getDisk().takeSnapshot();
    cluster
        .getNetwork()
        .partition(List.of(a.getAddress()), List.of(b.getAddress(), c.getAddress()));
    cluster.getNetwork().partition(List.of(writer.getAddress()), List.of(c.getAddress()));
    assertThat(write(writer, createRecord(KEY, 1, 0, "before"))).containsExactly(Outcome.SAVED);
    writer.thread().getProcess().powerOff();
    cluster.getDurability().loseDisk(a, disk -> disk.restore(snapshot));
    write(2, 1, "after");
    cluster.getNetwork().heal();
  }

  static byte[] toBytes(String text) {
    return text.getBytes(UTF_8);
  }
}
