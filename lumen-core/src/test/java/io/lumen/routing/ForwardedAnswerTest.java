package io.lumen.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ForwardedAnswerTest {
  @Property(seed = "1", tries = 100)
  void repliesHaveEachOutcomeOnceAndShrinkingKeepsTheOtherRecords(@ForAll long seed) {
    var random = new Random(seed);
    int count = 1 + random.nextInt(100);
    var records = new RecordList();
    IntStream.range(0, count)
        .forEach(it -> records.add(new byte[] {1}, it, new byte[random.nextInt(300)]));
    var request = new Request.Write(records, new Outcome[count], Request.Origin.RELAYED, 0, 1);
    var answer = new ForwardedAnswer(request);
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(indexes, random);
    Map<Integer, Outcome> expected = new HashMap<>();
    Map<Integer, Outcome> replied = new HashMap<>();

    takeReply(answer, count, replied);
    for (int index : indexes) {
      request.tryShrink();
      assertThat(request.getRecords().getReading(index)).isEqualTo(records.getReading(index));
      expected.put(index, Outcome.values()[random.nextInt(Outcome.values().length)]);
      request.finishRecord(index, expected.get(index));
      if (answer.isComplete() || random.nextInt(10) == 0) {
        takeReply(answer, count, replied);
        assertThat(replied).isEqualTo(expected);
      }
    }
  }

  private static void takeReply(ForwardedAnswer answer, int count, Map<Integer, Outcome> outcomes) {
    var source = new ByteSource(answer.takeResults().toBuffer());
    for (int index = 0; index < count; index++) {
      int code = source.getUnsignedByte();
      if (code != ForwardedReply.OMITTED) {
        assertThat(outcomes.put(index, Outcome.values()[code])).isNull();
      }
    }
    assertThat(answer.hasNewResults()).isFalse();
  }
}
