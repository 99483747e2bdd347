package io.lumen.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.history.Operation.Kind;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCheckerTest {
  /** Each operation is "start end kind version valueHash outcome". */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          concurrent read is old     |         | 0 1 write 1 a SAVED; 2 5 write 2 b SAVED; 4 6 read 1 a OK
          concurrent read is new     |         | 2 9 write 2 b SAVED; 1 3 read 2 b OK
          timeout appears late       |         | 0 1 write 1 a TIMEOUT; 2 3 read -1 0 OK; 8 9 read 1 a OK
          refusal is retried         |         | 0 1 write 1 a UNAVAILABLE; 2 3 write 1 a SAVED; 4 5 read 1 a OK
          failed read says nothing   |         | 0 1 write 1 a SAVED; 2 3 read -1 0 TIMEOUT
          duplicate and stale write  |         | 0 1 write 2 a SAVED; 2 3 write 2 a SAVED; 4 5 write 1 b SUPERSEDED
          real conflict              |         | 0 1 write 1 a SAVED; 2 3 write 1 b CONFLICT; 4 5 read 1 a OK
          rejected value is read     | OUTCOME | 0 1 write 1 a SAVED; 2 3 write 1 b CONFLICT; 4 5 read 1 b OK
          equal replicas             |         | 0 1 write 1 a SAVED; 2 3 inspect 1 0 OK; 2 3 inspect 1 0 OK
          lost on every replica      | P2      | 0 1 write 1 a SAVED; 2 3 inspect -1 0 OK; 2 3 inspect -1 0 OK
          stale read                 | P3      | 0 1 write 1 a SAVED; 2 3 write 2 b SAVED; 4 5 read 1 a OK
          missing key                | P3      | 0 1 write 1 a SAVED; 2 3 read -1 0 OK
          version is unread          | P4      | 0 1 write 1 a TIMEOUT; 2 3 read 1 a OK; 4 5 read -1 0 OK
          late write overwrites      | P3 P5   | 0 1 write 2 b SAVED; 2 3 write 1 a TIMEOUT; 4 5 read 1 a OK
          unavailable write appears  | P6      | 0 1 write 1 a UNAVAILABLE; 2 3 read 1 a OK
          overloaded write is stored | P6      | 0 1 write 1 a OVERLOADED; 2 3 inspect 1 0 OK
          replicas differ            | P8      | 0 1 write 1 a SAVED; 2 3 inspect 1 0 OK; 2 3 inspect -1 0 OK
          replica is unreachable     | P8      | 0 1 write 1 a SAVED; 2 3 inspect 1 0 OK; 2 3 inspect 1 0 TIMEOUT
          corrupt value              | VALUE   | 0 1 write 1 a SAVED; 2 3 read 1 b OK
          read precedes its write    | VALUE   | 0 1 read 1 a OK; 2 3 write 1 a SAVED
          stale write is saved       | OUTCOME | 0 1 write 2 b SAVED; 2 3 write 1 a SAVED
          newest write is superseded | OUTCOME | 0 1 write 1 a SUPERSEDED; 2 3 write 2 b SAVED
          refusal supersedes         | OUTCOME | 0 1 write 2 b UNAVAILABLE; 2 3 write 1 a SUPERSEDED
          two values are saved       | OUTCOME | 0 2 write 1 a SAVED; 1 3 write 1 b SAVED
          saved value is replaced    | OUTCOME | 0 1 write 1 a TIMEOUT; 2 3 write 1 b SAVED; 4 5 read 1 a OK
          losing value is read       | OUTCOME | 0 1 write 1 a TIMEOUT; 2 3 read 1 a OK; 4 5 write 1 b SAVED
          read of two values fails   |         | 0 1 write 1 a TIMEOUT; 2 3 write 1 b SAVED; 4 5 read -1 0 CONFLICT; 6 7 read 1 b OK
          read of one value fails    | OUTCOME | 0 1 write 1 a TIMEOUT; 2 3 write 2 b SAVED; 4 5 read -1 0 CONFLICT
          saved value is overtaken   |         | 0 4 write 1 a SAVED; 1 3 write 1 b SAVED; 4 5 write 2 a SAVED
          higher write is later      | OUTCOME | 0 4 write 1 a SAVED; 1 3 write 1 b SAVED; 5 6 write 2 a SAVED
          superseded write is read   | OUTCOME | 0 1 write 2 b TIMEOUT; 2 3 write 1 a SUPERSEDED; 4 5 read 1 a OK
          superseded delete is read  | OUTCOME | 0 1 write 2 b TIMEOUT; 2 3 delete 1 0 SUPERSEDED; 4 5 read -1 0 OK
          stale write is read        | OUTCOME | 0 1 reset 32:none 0 TIMEOUT; 2 3 write 1 a STALE_GENERATION; 4 5 read 1 a OK
          stale write is stored      | OUTCOME | 0 1 reset 32:none 0 TIMEOUT; 2 3 write 1 a STALE_GENERATION; 4 5 inspect 1 0 OK
          superseding write is read  |         | 0 1 write 2 b TIMEOUT; 2 3 write 1 a SUPERSEDED; 4 5 read 2 b OK
          duplicate conflicts        | OUTCOME | 0 1 write 1 a SAVED; 2 3 write 1 a CONFLICT
          deleted and written again  |         | 0 1 write 1 a SAVED; 2 3 delete -1 0 SAVED; 4 5 read -1 0 OK; 6 7 write 1 a SUPERSEDED; 6 7 write 2 b SAVED; 8 9 read 2 b OK
          deleted on every replica   |         | 0 1 write 1 a SAVED; 2 3 delete 1 0 SAVED; 4 5 inspect -1 0 OK
          lower sequence after reset |         | 0 1 write 9 a SAVED; 2 3 reset 32:none 0 SAVED; 4 5 write 32:1 b SAVED; 6 7 read 1 b OK
          write overlaps reset       |         | 0 3 write 9 a STALE_GENERATION; 2 4 reset 32:none 0 SAVED; 5 6 read 32:none 0 OK
          reset appears late         |         | 0 1 write 1 a SAVED; 2 3 reset 32:none 0 TIMEOUT; 4 5 write 1 a SAVED; 6 7 read -1 0 OK
          reset is repeated          |         | 0 1 write 32:1 a SAVED; 2 3 reset 32:none 0 SAVED; 4 5 read 32:1 a OK
          swap and late resend       |         | 0 1 write 31:9 a SAVED; 2 3 write 32:1 b SAVED; 4 5 write 31:9 a STALE_GENERATION; 6 7 read 1 b OK
          one sequence, two meters   |         | 0 1 write 9 a SAVED; 2 3 write 40:9 a SAVED; 4 5 read 9 a OK; 6 7 inspect 9 0 OK
          old meter is read          | P3      | 0 1 write 9 a SAVED; 2 3 write 40:1 b SAVED; 4 5 read 9 a OK
          old generation is read     | P3      | 0 1 write 9 a SAVED; 2 3 write 40:9 a SAVED; 4 5 read 0:9 a OK
          late resend overwrites     | P3 P5   | 0 1 write 40:1 b SAVED; 2 3 write 9 a STALE_GENERATION; 4 5 read 9 a OK
          reading is relabelled      | VALUE   | 0 1 reset 40:none 0 SAVED; 2 3 write 9 a TIMEOUT; 4 5 read 40:9 a OK
          tombstone was not sent     | VALUE   | 0 1 write 1 a SAVED; 2 3 read 0:1:deleted 0 OK
          generations differ         | P8      | 0 1 write 9 a SAVED; 2 3 write 40:9 a SAVED; 4 5 inspect 0:9 0 OK; 4 5 inspect 40:9 0 OK
          stale without a cause      | V3      | 0 1 write 2 a SAVED; 2 3 write 1 b STALE_GENERATION
          stale before its cause     | V3      | 0 1 write 9 a STALE_GENERATION; 2 3 write 40:1 b SAVED
          refused swap makes stale   | V3      | 0 1 write 40:1 b OVERLOADED; 2 3 write 9 a STALE_GENERATION
          old meter is saved         | V3      | 0 1 write 40:1 b SAVED; 2 3 write 9 a SAVED
          saved after a read swap    | V3      | 0 1 write 40:1 b TIMEOUT; 2 3 read 1 b OK; 4 5 write 9 a SAVED
          old reset is saved         | V3      | 0 1 write 40:1 b SAVED; 2 3 reset 39:none 0 SAVED
          swap supersedes            | OUTCOME | 0 3 write 9 a SUPERSEDED; 1 2 write 40:1 b SAVED
          reset hides later write    | P3      | 0 1 reset 32:none 0 TIMEOUT; 2 3 write 32:1 a SAVED; 4 5 read -1 0 OK
          silent key is listed       |         | 0 1 write 1 a SAVED; 9000000000 9000000001 silent 1 2 OK
          second value arrives late  | SILENT  | 0 1 write 1 a SAVED; 2 3 write 1 b CONFLICT; 9000000000 9000000001 silent -1 2 OK
          second value is concurrent | SILENT  | 0 1 write 1 a SAVED; 2 5 silent -1 0 OK; 3 4 write 1 b CONFLICT
          active key is not listed   |         | 0 1 write 1 a SAVED; 2 3 silent -1 2 OK
          deleted reading is read    | REVIVAL | 0 1 write 1 a SAVED; 2 3 delete 1 0 SAVED; 4 5 read 1 a OK
          current reading survives   | REVIVAL | 0 1 write 1 a SAVED; 2 3 delete -1 0 SAVED; 4 5 read 1 a OK
          delete is unread           | REVIVAL | 0 1 write 1 a SAVED; 2 3 delete 1 0 TIMEOUT; 4 5 read -1 0 OK; 6 7 read 1 a OK
          deleted key is listed      | REVIVAL | 0 1 write 1 a SAVED; 2 3 delete 1 0 SAVED; 4 5 silent 1 0 OK
          reset reading is read      | REVIVAL | 0 1 write 9 a TIMEOUT; 2 3 reset 32:none 0 SAVED; 4 5 read 9 a OK
          reset reading is stored    | P2      | 0 1 write 9 a SAVED; 2 3 reset 32:none 0 SAVED; 4 5 inspect 9 0 OK
          delete is lost             | P2      | 0 1 write 1 a SAVED; 2 3 delete 1 0 SAVED; 4 5 inspect 1 0 OK
          delete hides higher write  | P3      | 0 1 write 2 a SAVED; 2 3 delete 1 0 TIMEOUT; 4 5 read -1 0 OK
          delete hides later write   | P3      | 0 1 delete -1 0 TIMEOUT; 2 3 write 1 a SAVED; 4 5 read -1 0 OK
          delete outlives reset      | P3      | 0 1 delete 9 0 TIMEOUT; 2 3 reset 32:none 0 SAVED; 4 5 write 32:1 a SAVED; 6 7 read -1 0 OK
          repeated reset is late     | P3      | 0 1 reset 32:none 0 TIMEOUT; 2 3 reset 32:none 0 SAVED; 4 5 write 32:1 a SAVED; 6 7 read -1 0 OK
          deleted sequence is saved  | OUTCOME | 0 1 delete 1 0 SAVED; 2 3 write 1 a SAVED
          superseded after reset     | OUTCOME | 0 1 write 9 a SAVED; 2 3 reset 32:none 0 SAVED; 4 5 write 32:1 b SUPERSEDED
          silent key is omitted      | SILENT  | 0 1 write 1 a SAVED; 9000000000 9000000001 silent -1 2 OK
          second value was refused   | SILENT  | 0 1 write 1 a SAVED; 2 3 write 1 b UNAVAILABLE; 9000000000 9000000001 silent -1 2 OK
          active key is listed       | SILENT  | 0 1 write 1 a SAVED; 2 3 silent 1 2 OK
          """)
  void reportsExactlyTheViolatedRules(String name, String expectedRules, String history) {
    assertThat(findViolatedRules(parseHistory(history).checkRules(0, false)))
        .isEqualTo(expectedRules == null ? "" : expectedRules);
  }

  @Test
  void failsWhenTooFewRequestsSucceed() {
    HistoryChecker checker =
        parseHistory("0 1 write 1 a SAVED; 2 3 write 2 b TIMEOUT; 4 5 read 1 a OK");

    assertThat(findViolatedRules(checker.checkRules(50, false))).isEmpty();
    assertThat(findViolatedRules(checker.checkRules(51, false))).isEqualTo("AVAILABILITY");
    assertThat(findViolatedRules(new HistoryChecker().checkRules(1, false)))
        .isEqualTo("AVAILABILITY");
  }

  @Test
  void acceptsOlderVersionsOnlyWithExistingData() {
    HistoryChecker checker = parseHistory("0 1 read 4 c OK; 2 3 write 5 a SAVED");

    assertThat(findViolatedRules(checker.checkRules(0, true))).isEmpty();
    assertThat(findViolatedRules(checker.checkRules(0, false))).isEqualTo("VALUE");
  }

  @Test
  void namesTheLineOfASyntaxError(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("history.tsv"), "# comment\n1\t2\n");

    assertThatThrownBy(() -> new HistoryChecker().addFile(file))
        .hasMessageContaining("line 2: expected 8 tab-separated fields");
  }

  @Test
  void rejectsAResetThatNamesNoGeneration() {
    assertThatThrownBy(() -> parseHistory("0 1 reset -1 0 SAVED"))
        .hasMessageContaining("GENERATION:none");
  }

  @Property(tries = 200, seed = "1")
  void acceptsEveryLinearizableHistory(@ForAll long seed) {
    var random = new Random(seed);
    List<Operation> operations = new ArrayList<>();
    KeyVersion stored = KeyVersion.NEVER_WRITTEN;
    for (int instant = 0; instant < 200; instant++) {
      Kind kind = List.of(Kind.WRITE, Kind.DELETE, Kind.RESET, Kind.READ).get(random.nextInt(4));
      long generation = 28L + instant / 20 + random.nextInt(2);
      long sequence = kind == Kind.RESET ? -1 : instant % 20 + random.nextInt(5);
      KeyVersion version =
          kind == Kind.READ ? stored : new KeyVersion(generation, sequence, kind == Kind.DELETE);
      Outcome outcome = stored.isAbove(version) ? Outcome.SUPERSEDED : Outcome.SAVED;
      if (stored.generation() > version.generation()) {
        outcome = Outcome.STALE_GENERATION;
      }
      stored = stored.isAbove(version) ? stored : version;
      if (kind == Kind.READ && random.nextBoolean()) {
        version = Operation.createSequenceAnswer(stored.hasReading() ? stored.sequence() : -1);
      }
      operations.add(
          new Operation(
              instant - random.nextInt(20),
              instant + random.nextInt(20),
              "client",
              kind,
              "key",
              version,
              (int) -version.sequence(),
              outcome));
    }
    Collections.shuffle(operations, random);
    var checker = new HistoryChecker();
    operations.forEach(operation -> checker.add(Operation.parse(operation.format())));

    assertThat(checker.checkRules(0, false).examples()).isEmpty();
  }

  private static HistoryChecker parseHistory(String history) {
    var checker = new HistoryChecker();
    for (String operation : history.split("; ", -1)) {
      Object[] fields = operation.split(" ", -1);
      checker.add(Operation.parse("%s\t%s\tclient\t%s\tkey\t%s\t%s\t%s".formatted(fields)));
    }
    return checker;
  }

  private static String findViolatedRules(HistoryChecker.Verdict verdict) {
    return String.join(
        " ",
        verdict.violationCounts().entrySet().stream()
            .filter(entry -> entry.getValue() > 0)
            .map(Map.Entry::getKey)
            .map(Rule::name)
            .toList());
  }
}
