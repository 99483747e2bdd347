package io.lumen.simulation.cluster;

import static io.lumen.simulation.cluster.CutoffScript.KEY;
import static io.lumen.simulation.cluster.CutoffScript.toBytes;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffRequest;
import io.lumen.ring.CutoffRequest.Kind;
import io.lumen.ring.CutoffSchedule;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The life cycle of cut-offs, as an operator and a billing job see it. */
class CutoffTest {
  /** CutoffIT repeats a command that was late, so only this test bounds the cluster's part. */
  @Test
  void everyNodeListsACutoffWithinTwoSeconds() {
    var script = new CutoffScript();
    script.time = script.getNow() + 16;
    long startNanos = script.cluster.getSimulation().getNanos();

    script.createCutoff();
    script.runUntil(
        () ->
            script.cluster.getNodes().stream()
                .allMatch(it -> it.getRing().getCutoffs().findCutoff(script.time) != null));

    assertThat(script.cluster.getSimulation().getNanos() - startNanos)
        .isLessThan(SECONDS.toNanos(2));
  }

  @Test
  void keepsTheReadingsOfItsTimeUntilItIsDropped() {
    var script = new CutoffScript();
    Map<String, String> expected = script.writeKeys(1000, 1, "silent");
    script.createCutoff();
    expected.putAll(script.writeKeys(700, 2, "before"));
    script.write(script.client, new RecordList().addDeletion(toBytes(KEY + "-999"), 1));
    expected.remove(KEY + "-999");
    assertThatThrownBy(script::read).hasMessageContaining("is scheduled");
    assertThat(script.request(Kind.CLOSE)).contains("cannot close before its time");
    script.runPastTime();
    script.writeKeys(500, 3, "after");
    script.write(script.client, new RecordList().addDeletion(toBytes(KEY + "-998"), 1));
    assertThatThrownBy(() -> script.scan("*")).hasMessageContaining("is open");

    script.closeCutoff();
    assertThat(script.write(1, -5, "too late")).isEqualTo(Outcome.SAVED);

    assertThat(script.getCutoff().recordCount()).isEqualTo(999);
    assertThat(script.scan("*")).isEqualTo(expected);
    assertThat(script.scan("*-7?")).hasSize(10).containsEntry(KEY + "-70", "before");
    assertThat(script.read()).isEmpty();

    assertThat(script.request(Kind.DROP)).isEmpty();
    assertThatThrownBy(script::read).hasMessageContaining("there is no cut-off");
    script.runFor(420_000);
    for (SimulatedNode node : script.cluster.getNodes()) {
      assertThat(node.getContext().store.getSpaces().getSpaceIds()).isEmpty();
      assertThat(node.getDisk().containsBytes(toBytes(KEY + "-0before"))).isFalse();
    }
  }

  @Test
  void survivesCrashesAndTheReplacementOfEveryDisk() {
    var script = new CutoffScript();
    script.createCutoff();
    Map<String, String> expected = script.writeKeys(1000, 1, "before");
    script.runPastTime();
    script.writeKeys(800, 2, "after");
    for (Runnable step : List.<Runnable>of(() -> {}, script::closeCutoff)) {
      step.run();
      script.cluster.getNodes().forEach(SimulatedNode::powerOff);
      script.cluster.getNodes().forEach(SimulatedNode::start);
      script.cluster.waitUntilStable();
      script.cluster.getNodes().forEach(script::replaceDisk);
    }
    script.a.powerOff();
    script.b.powerOff();

    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @Test
  void keepsTheLatestCutoffsOfADailySchedule() {
    var script = new CutoffScript();
    setSchedule(script, 5, 2);
    long firstTime = script.time;
    for (int day = 0; day < 3; day++) {
      long offsetMillis = day * (86_400_000L - 35_000);
      script.time = firstTime + day * 86_400L;
      script.cluster.getNodes().forEach(it -> it.getProcess().setClockOffsetMillis(offsetMillis));
      script.runFor(5000);
      script.writeKeys(10, 2L * day, "day " + day);
      script.runFor(17_000);
      script.writeKeys(10, 2L * day + 1, "after day " + day);
      script.runFor(13_000);
      assertThat(script.scan("*").values()).hasSize(10).containsOnly("day " + day);
    }

    assertThat(script.cluster.getRings().getLatest().getCutoffs().cutoffs())
        .extracting(Cutoff::time)
        .containsExactly(firstTime + 86_400, firstTime + 2 * 86_400, firstTime + 3 * 86_400);
  }

  @ParameterizedTest
  @CsvSource({"1, CLOSED", "2, FAILED"})
  void takesADailyCutoffUnlessTwoHomesLackMemory(int shortHomeCount, Cutoff.State expectedState) {
    var script = new CutoffScript();
    script.time = script.getNow() + 7200;
    Map<String, String> expected = script.writeKeys(2000, 1, "x".repeat(500));
    setSchedule(script, 3600, 1);
    for (SimulatedNode node : List.of(script.a, script.b).subList(0, shortHomeCount)) {
      node.restartWithMemoryLimit(2 * node.getContext().store.getMemoryBytes());
      script.cluster.waitUntilStable();
    }
    script.runFor(3000);
    long offsetMillis = (script.time - script.getNow() - 30) * 1000;
    script.cluster.getNodes().forEach(it -> it.getProcess().setClockOffsetMillis(offsetMillis));
    script.runFor(10_000);

    script.runPastTime();
    script.writeKeys(2000, 2, "y".repeat(500));
    String refusal = script.request(Kind.CLOSE);

    assertThat(script.getCutoff().storedState()).isEqualTo(expectedState);
    if (expectedState == Cutoff.State.CLOSED) {
      assertThat(script.scan("*")).isEqualTo(expected);
    } else {
      assertThat(refusal).contains("node-0 lacks the memory", "node-1 lacks the memory");
    }
  }

  private static void setSchedule(CutoffScript script, long closeAfterSeconds, int keepCount) {
    assertThat(script.requestSchedule(closeAfterSeconds, keepCount)).isEmpty();
  }

  @Test
  void keepsTheLargeValuesThatOneBatchOfDeletesDisplaces() {
    var script = new CutoffScript();
    script.createCutoff();
    Map<String, String> expected = script.writeKeys(1000, 1, "x".repeat(4000));
    script.runPastTime();
    var deletions = new RecordList();
    expected.keySet().forEach(key -> deletions.addDeletion(toBytes(key), 1));

    assertThat(script.write(script.client, deletions)).containsOnly(Outcome.SAVED);
    script.cluster.getNodes().forEach(SimulatedNode::powerOff);
    script.cluster.getNodes().forEach(SimulatedNode::start);
    script.cluster.waitUntilStable();
    script.closeCutoff();

    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @Test
  void keepsTheListedCutoffWhenOnlyOtherSettingsOfTheScheduleChange() {
    var script = new CutoffScript();
    script.time += 20;
    for (int keepCount = 2; keepCount <= 3; keepCount++) {
      setSchedule(script, 10L * keepCount, keepCount);
      script.runFor(2000);
      script.write(1, 0, "before");
      script.write(2, 5, "ahead");
    }
    assertThat(script.getCutoff().closeTime()).isEqualTo(script.time + 30);

    script.closeCutoff();

    assertThat(script.read()).isEqualTo("before");
  }

  @ParameterizedTest
  @CsvSource({
    "00:00, 2027-03-28T00:00+01:00, 2027-03-29T00:00+02:00",
    "02:30, 2027-03-27T02:30+01:00, 2027-03-28T03:30+02:00",
    "02:30, 2027-10-30T02:30+02:00, 2027-10-31T02:30+02:00",
    "02:30, 2027-10-31T02:30+02:00, 2027-11-01T02:30+01:00"
  })
  void hasOneCutoffOnTheDayOfAClockChange(
      LocalTime timeOfDay, OffsetDateTime previous, OffsetDateTime expected) {
    var schedule = new CutoffSchedule(timeOfDay, ZoneId.of("Europe/Berlin"), 0, 1);

    assertThat(schedule.findTimeAfter(previous.toEpochSecond()))
        .isEqualTo(expected.toEpochSecond());
  }

  @Test
  void refusesACutoffThatCannotBeKept() {
    var script = new CutoffScript();
    script.write(1, 10, "ahead");
    assertThat(script.request(Kind.CREATE)).contains("has stored a later reading");

    script.time = script.getNow() + 10;
    assertThat(script.request(Kind.CREATE)).contains("at least 15 s ahead");

    var schedule = new CutoffSchedule(LocalTime.MIDNIGHT, "Europe/Nowhere", 0, 1);
    var request = new CutoffRequest(Kind.SCHEDULE, 0, 0, schedule);
    assertThat(script.cluster.join(script.cluster.getOperator().changeCutoffs(request)))
        .contains("does not know the time zone");

    script.time = script.getNow() + 600;
    script.writeKeys(2000, 1, "x".repeat(500));
    script.c.getDisk().setCapacityBytes(script.c.getDisk().getUsedBytes());
    assertThat(script.request(Kind.CREATE)).contains("node-2 lacks the disk space");

    script.time++;
    script.b.restartWithMemoryLimit(2 * script.b.getContext().store.getMemoryBytes());
    script.cluster.waitUntilStable();
    script.runFor(3000);
    assertThat(script.request(Kind.CREATE)).contains("node-1 lacks the memory");
  }
}
