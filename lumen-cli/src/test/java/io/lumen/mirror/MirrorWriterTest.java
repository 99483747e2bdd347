package io.lumen.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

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
}
