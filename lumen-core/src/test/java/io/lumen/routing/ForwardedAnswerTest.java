package io.lumen.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.OutcomeCodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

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

  @Test
  void partialReplyFreesItsRecordsWhichStillCountTowardTheLimit() {
    var keys = new RecordList();
    IntStream.range(0, 3).forEach(it -> keys.addKey(new byte[] {1}));
    RecordList stored = new RecordList().add(new byte[] {1}, 7, new byte[60_000]);
    var request = new Request.Read(keys, Request.Origin.RELAYED, 0, 1, 100_000);
    var answer = new ForwardedAnswer(request);

    request.setResult(2, stored.getBuffer(), 0);
    answer.takeResults().release();
    assertThat(request.getResult().records().getBuffer().capacity()).isZero();

    request.setResult(0, stored.getBuffer(), 0);
    request.setResult(1, stored.getBuffer(), 0);
    var source = new ByteSource(answer.takeResults().toBuffer());
    assertThat(ForwardedReply.decodeOutcomes(source, 3)).containsExactly(Outcome.SAVED, null, null);
    assertThat(source.getRemainder()).isEqualTo(stored.getBuffer().slice(0, stored.getByteCount()));
  }

  @Test
  void relayedReadsShareAQuotaUntilTheirResultsAreTaken() {
    var quota = new ResultQuota(100_000);
    Request.Read first = readLargeRecord(quota);

    assertThat(first.findForwardedOutcome(0)).isEqualTo(Outcome.SAVED);
    assertThat(readLargeRecord(quota).findForwardedOutcome(0)).isEqualTo(Outcome.OVERLOADED);

    new ForwardedAnswer(first).takeResults().release();
    assertThat(quota.hasRoom(100_000)).isTrue();
    assertThat(readLargeRecord(quota).findForwardedOutcome(0)).isEqualTo(Outcome.SAVED);
  }

  private static Request.Read readLargeRecord(ResultQuota quota) {
    byte[] key = {1};
    var request =
        new Request.Read(new RecordList().addKey(key), Request.Origin.RELAYED, 0, 1, 1 << 20);
    request.setQuota(quota);
    request.setResult(0, new RecordList().add(key, 7, new byte[60_000]).getBuffer(), 0);
    return request;
  }

  private static void takeReply(ForwardedAnswer answer, int count, Map<Integer, Outcome> outcomes) {
    var source = new ByteSource(answer.takeResults().toBuffer());
    for (int index = 0; index < count; index++) {
      int code = source.getUnsignedByte();
      if (code != ForwardedReply.OMITTED) {
        assertThat(outcomes.put(index, OutcomeCodes.decodeOutcome(code))).isNull();
      }
    }
    assertThat(answer.hasNewResults()).isFalse();
  }
}
