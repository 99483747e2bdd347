package io.lumen.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One random execution of a real {@link WriteChain} against three modelled homes of one key.
 * Messages are reordered and lost; writes are resent, refused and time out; homes repair each
 * other, and lose their uncommitted records in restarts; another writer saves versions.
 */
final class WriteChainModel {
  private static final int HOME_COUNT = 3;
  private static final int WRITE_COUNT = 8;
  private static final int FAULT_STEP_COUNT = 150;
  private static final int MAX_STEP_COUNT = 20_000;

  /** In ascending order of the stored version that they stand for. */
  private static final List<Outcome> VERDICTS =
      List.of(Outcome.SAVED, Outcome.CONFLICT, Outcome.SUPERSEDED, Outcome.STALE_GENERATION);

  private record Write(KeyVersion version, int value) {
    static final Write ABSENT = new Write(KeyVersion.NEVER_WRITTEN, 0);
    static final Comparator<Write> ORDER = Comparator.comparing(Write::version);

    RecordList encodeRecord() {
      if (version.sequence() == Records.ABSENT) {
        return new RecordList().addKey(ChainDriver.KEY);
      }
      return version.isDeleted()
          ? new RecordList().addDeletion(ChainDriver.KEY, version.generation(), version.sequence())
          : ChainDriver.createRecord(version.generation(), version.sequence(), value);
    }

    Outcome computeVerdict(Write stored) {
      int order = ORDER.compare(this, stored);
      if (version.generation() < stored.version.generation()) {
        return Outcome.STALE_GENERATION;
      } else if (order < 0) {
        return Outcome.SUPERSEDED;
      }
      return order > 0 || value == stored.value ? Outcome.SAVED : Outcome.CONFLICT;
    }
  }

  private static final class Call {
    final Write write;

    /** The number of the other writer's saved writes at the call, and at its outcome. */
    final int startForeignCount;

    int endForeignCount;
    boolean isSent;

    /** Whether a later, higher write was sent before its verdict. */
    boolean mayBeOvertaken;

    /** The record that the first SUPERSEDED vote has named. */
    @Nullable Write supersedingWrite;

    @Nullable Outcome verdict;
    @Nullable Outcome outcome;

    Call(Write write, int startForeignCount) {
      this.write = write;
      this.startForeignCount = startForeignCount;
    }

    @Override
    public String toString() {
      return "%s: verdict=%s, outcome=%s".formatted(write, verdict, outcome);
    }
  }

  private final class Home {
    Write current = Write.ABSENT;
    Write durable = Write.ABSENT;
    final List<Runnable> uncommittedVotes = new ArrayList<>();

    void mergeWrite(Write write) {
      current = Write.ORDER.compare(write, current) > 0 ? write : current;
    }

    void commitLog() {
      durable = current;
      messages.addAll(uncommittedVotes);
      uncommittedVotes.clear();
    }

    void restartProcess() {
      current = durable;
      uncommittedVotes.clear();
    }
  }

  private final Random random;
  private final ChainDriver driver = new ChainDriver();
  private final List<Home> homes = Stream.generate(Home::new).limit(HOME_COUNT).toList();
  private final List<Runnable> messages = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private final List<Write> foreignWrites = new ArrayList<>();

  /** The released writes without a verdict. */
  private final List<Integer> openPositions = new ArrayList<>();

  WriteChainModel(long seed) {
    random = new Random(seed);
  }

  /** Throws {@link AssertionError} if a write gets no outcome, or none of sequential execution. */
  void checkExecution() {
    for (int step = 0; step < MAX_STEP_COUNT && !isComplete(); step++) {
      runStep(step < FAULT_STEP_COUNT);
      // A router advances a chain in a later task, which other events may precede.
      if (random.nextBoolean()) {
        advanceChain();
      }
    }
    assertThat(isComplete()).as("every write has an outcome").isTrue();
    Map<KeyVersion, Integer> savedValuesByVersion = new HashMap<>();
    for (int position = 0; position < WRITE_COUNT; position++) {
      Call call = calls.get(position);
      if (VERDICTS.contains(call.outcome)) {
        assertThat(call.outcome)
            .as("outcome %d of %s", position, calls)
            .isIn(listAllowedOutcomes(position));
      }
      if (call.outcome == Outcome.SAVED) {
        assertThat(savedValuesByVersion.computeIfAbsent(call.write.version, _ -> call.write.value))
            .as("outcome %d saves the only value of its version", position)
            .isEqualTo(call.write.value);
        assertThat(calls.subList(0, position + 1))
            .as("outcome %d is SAVED only by a quorum's vote, or for an overtaken write", position)
            .anyMatch(
                it ->
                    it.write.equals(call.write)
                        && (it.verdict == Outcome.SAVED || isOvertaken(it)));
      }
      if (call.outcome == Outcome.CONFLICT) {
        checkRejection(call.write, position);
      }
    }
  }

  private boolean isOvertaken(Call call) {
    return call.mayBeOvertaken
        && calls.subList(calls.indexOf(call), calls.size()).stream()
            .anyMatch(later -> later.isSent && later.write.equals(call.supersedingWrite));
  }

  /** A value that the homes have only taken as a late reading is in a cut-off. */
  private void checkRejection(Write write, int position) {
    assertThat(calls.subList(0, position + 1))
        .as("outcome %d is CONFLICT only if the homes have rejected that value", position)
        .anyMatch(call -> call.write.equals(write) && call.verdict == Outcome.CONFLICT);
  }

  private boolean isComplete() {
    return calls.size() == WRITE_COUNT && calls.stream().allMatch(call -> call.outcome != null);
  }

  /**
   * A sequential write meets the highest version with a quorum. It may also meet one that is as
   * high and has timed out, was rejected as a conflict, or is another writer's concurrent one.
   */
  private List<Outcome> listAllowedOutcomes(int position) {
    Call call = calls.get(position);
    List<Write> certainWrites = new ArrayList<>(foreignWrites.subList(0, call.startForeignCount));
    List<Write> possibleWrites = new ArrayList<>(foreignWrites.subList(0, call.endForeignCount));
    certainWrites.add(Write.ABSENT);
    possibleWrites.add(Write.ABSENT);
    for (Call earlier : calls.subList(0, position)) {
      if (VERDICTS.contains(earlier.outcome)) {
        certainWrites.add(earlier.write);
      }
      if (earlier.isSent) {
        possibleWrites.add(earlier.write);
      }
    }
    Write highest = Collections.max(certainWrites, Write.ORDER);
    return possibleWrites.stream()
        .filter(write -> Write.ORDER.compare(write, highest) >= 0)
        .map(call.write::computeVerdict)
        .toList();
  }

  private void runStep(boolean hasFaults) {
    int choice = random.nextInt(hasFaults ? 100 : 88);
    if (choice < 50 && !messages.isEmpty()) {
      messages.remove(random.nextInt(messages.size())).run();
    } else if (choice < 60) {
      selectHome().commitLog();
    } else if (choice < 70) {
      addCall();
    } else if (choice < 80) {
      selectOpenWrite(this::sendAttempt);
    } else if (choice < 86) {
      sendCover();
    } else if (choice < 88) {
      selectHome().mergeWrite(selectHome().durable);
    } else if (choice < 94 && !messages.isEmpty()) {
      messages.remove(random.nextInt(messages.size()));
    } else if (choice < 96) {
      selectHome().restartProcess();
    } else if (choice < 98) {
      selectOpenWrite(this::failWrite);
    } else {
      saveForeignWrite();
    }
  }

  private Home selectHome() {
    return homes.get(random.nextInt(HOME_COUNT));
  }

  private void selectOpenWrite(Consumer<Integer> action) {
    if (!openPositions.isEmpty()) {
      action.accept(openPositions.get(random.nextInt(openPositions.size())));
    }
  }

  private Write createWrite() {
    boolean isDeleted = random.nextInt(10) == 0;
    long generation = random.nextInt(15) == 0 ? 32 : 31;
    long sequence = calls.size() / 2 + random.nextLong(3);
    return new Write(
        new KeyVersion(generation, sequence, isDeleted), isDeleted ? 0 : random.nextInt(5) / 3);
  }

  private void addCall() {
    if (calls.size() < WRITE_COUNT) {
      var call = new Call(createWrite(), foreignWrites.size());
      calls.add(call);
      driver.addWrite(call.write.encodeRecord());
    }
  }

  /** Its versions are tombstones, so two writers never race for the value of one version. */
  private void saveForeignWrite() {
    KeyVersion version = createWrite().version;
    var write = new Write(new KeyVersion(version.generation(), version.sequence(), true), 0);
    saveOnQuorum(write);
    foreignWrites.add(write);
  }

  private void saveOnQuorum(Write write) {
    Home omittedHome = selectHome();
    for (Home home : homes) {
      if (!home.equals(omittedHome)) {
        home.mergeWrite(write);
        home.commitLog();
      }
    }
  }

  private void sendAttempt(int position) {
    Call call = calls.get(position);
    call.isSent = true;
    driver.markSent(position);
    for (Call earlier : calls.subList(0, position)) {
      earlier.mayBeOvertaken |=
          earlier.verdict == null && Write.ORDER.compare(call.write, earlier.write) > 0;
    }
    List<Outcome> votes = new ArrayList<>();
    for (Home home : homes) {
      messages.add(
          () -> {
            Write stored = home.current;
            home.mergeWrite(call.write);
            home.uncommittedVotes.add(() -> countVote(position, votes, stored));
          });
    }
  }

  private void countVote(int position, List<Outcome> votes, Write previous) {
    Call call = calls.get(position);
    votes.add(call.write.computeVerdict(previous));
    if (votes.getLast() == Outcome.SUPERSEDED && call.supersedingWrite == null) {
      call.supersedingWrite = previous;
      driver.recordSupersedingRecord(position, previous.encodeRecord());
    }
    if (votes.size() == 2) {
      Outcome verdict = Collections.max(votes, Comparator.comparingInt(VERDICTS::indexOf));
      // A read has written a minority's version back.
      Write stored = Collections.max(homes.stream().map(it -> it.durable).toList(), Write.ORDER);
      if (verdict != Outcome.CONFLICT && votes.get(0) != votes.get(1)) {
        saveOnQuorum(stored);
      }
      endWrite(position, verdict);
    }
  }

  private void failWrite(int position) {
    endWrite(position, calls.get(position).isSent ? Outcome.TIMEOUT : Outcome.OVERLOADED);
  }

  private void endWrite(int position, Outcome verdict) {
    if (openPositions.remove(Integer.valueOf(position))) {
      calls.get(position).verdict = verdict;
      driver.recordVerdict(position, verdict);
    }
  }

  /** A read must be safe at any time, so this ignores {@link WriteChain#needsCover}. */
  private void sendCover() {
    long endSerial = driver.chain.startCover();
    List<Write> votes = new ArrayList<>();
    for (Home home : homes) {
      messages.add(
          () -> {
            Write vote = home.current;
            messages.add(() -> countCoverVote(endSerial, votes, vote));
          });
    }
  }

  /** Two values of one version need a resolving read, which is not modelled. */
  private void countCoverVote(long endSerial, List<Write> votes, Write vote) {
    votes.add(vote);
    if (votes.size() == 2 && vote.computeVerdict(votes.getFirst()) == Outcome.CONFLICT) {
      driver.chain.failCover(endSerial, Outcome.TIMEOUT);
    } else if (votes.size() == 2) {
      Write highest = Collections.max(votes, Write.ORDER);
      if (driver.chain.needsDurableCover(highest.encodeRecord())) {
        saveOnQuorum(highest);
      }
      driver.chain.finishCover(endSerial, highest.encodeRecord());
    }
  }

  private void advanceChain() {
    openPositions.addAll(driver.takeReleasedPositions());
    for (int position = 0; position < calls.size(); position++) {
      Call call = calls.get(position);
      if (call.outcome == null) {
        call.outcome = driver.findOutcome(position);
        call.endForeignCount = foreignWrites.size();
        if (call.outcome != null) {
          KeyVersion minVersion = call.outcome.computeMinStoredVersion(call.write.version);
          assertThat(homes)
              .as("outcome %d of %s is durable on a quorum", position, calls)
              .filteredOn(home -> !minVersion.isAbove(home.durable.version))
              .hasSizeGreaterThanOrEqualTo(2);
        }
      }
    }
  }
}
