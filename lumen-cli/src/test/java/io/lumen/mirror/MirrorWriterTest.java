package io.lumen.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MirrorWriterTest {
  @Test
  void namesEveryConflictDirectlyAfterARetry() throws InterruptedException {
    List<String> messages = new ArrayList<>();
    var warnings = new Warnings(messages::add);
    var records = new RecordList();
    for (int index = 0; index < 10; index++) {
      records.add(("meter-" + index).getBytes(UTF_8), 1, new byte[1]);
    }
    warnings.printRetry("Retrying");

    new MirrorWriter(
            page -> Collections.nCopies(page.size(), Outcome.CONFLICT),
            UnaryOperator.identity(),
            true,
            warnings,
            new LongAdder(),
            new LongAdder())
        .processRecords(records);

    assertThat(messages).filteredOn(it -> it.startsWith("CONFLICT")).hasSize(records.size());
  }

  @ParameterizedTest
  @CsvSource({"false, OVERLOADED", "true, OVERLOADED", "false, TIMEOUT"})
  @Timeout(30)
  void returnsAfterStoringAllButARefusedRecord(boolean rejectsWholeCall, Outcome refusal)
      throws InterruptedException {
    var records = new RecordList();
    for (int index = 0; index < 10; index++) {
      records.add(("meter-" + index).getBytes(UTF_8), index, new byte[1]);
    }
    var recordCount = new LongAdder();

    boolean isComplete =
        new MirrorWriter(
                page -> {
                  List<Outcome> outcomes =
                      IntStream.range(0, page.size())
                          .mapToObj(it -> page.getSequence(it) == 3 ? refusal : Outcome.SAVED)
                          .toList();
                  if (rejectsWholeCall && outcomes.contains(refusal)) {
                    throw new IllegalArgumentException("time is ahead");
                  }
                  return outcomes;
                },
                UnaryOperator.identity(),
                true,
                new Warnings(_ -> {}),
                recordCount,
                new LongAdder())
            .processRecords(records);

    assertThat(isComplete).isFalse();
    assertThat(recordCount.sum()).isEqualTo(9);
  }

  @Test
  void reportsAndSkipsAConflictOfTheSource() throws InterruptedException {
    var marker = new ByteSink();
    ConflictMarkers.append(
        marker, new RecordList().add("tied".getBytes(UTF_8), 7, new byte[1]).getBuffer(), 0);
    var records = new RecordList();
    records.addRecord(marker.getBuffer(), 0);
    records.add("other".getBytes(UTF_8), 1, new byte[1]);
    List<String> messages = new ArrayList<>();
    List<RecordList> writes = new ArrayList<>();
    var conflictCount = new LongAdder();

    new MirrorWriter(
            page -> {
              writes.add(page);
              return Collections.nCopies(page.size(), Outcome.SAVED);
            },
            UnaryOperator.identity(),
            true,
            new Warnings(messages::add),
            new LongAdder(),
            conflictCount)
        .processRecords(records);

    assertThat(writes).hasSize(1);
    assertThat(writes.getFirst().size()).isEqualTo(1);
    assertThat(writes.getFirst().getKey(0)).asString(UTF_8).isEqualTo("other");
    assertThat(messages).singleElement().asString().contains("CONFLICT", "key=tied, version=0:7");
    assertThat(conflictCount.sum()).isEqualTo(1);
  }
}
