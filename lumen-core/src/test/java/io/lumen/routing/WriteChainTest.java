package io.lumen.routing;

import static io.lumen.protocol.Outcome.OVERLOADED;
import static io.lumen.protocol.Outcome.SAVED;
import static io.lumen.protocol.Outcome.SUPERSEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Scripted interleavings of one chain. Each write is a request, known by its position. */
class WriteChainTest {
  private static final byte[] KEY = {1};
  private static final int VALUE_BYTES = 10;

  private final WriteChain chain = new WriteChain(KEY, new Backlog(Long.MAX_VALUE, 0, 0));
  private final List<Request> requests = new ArrayList<>();
  private final List<WriteChain.Entry> entries = new ArrayList<>();
  private final Map<Integer, Outcome> outcomesByPosition = new HashMap<>();

  private final class EntryOrder implements Request.Order {
    private final int position = entries.size();

    @Override
    public boolean isHeld(int index) {
      return entries.get(position).isHeld();
    }

    @Override
    public boolean isChained(int index) {
      return true;
    }

    @Override
    public void markSent(int index) {
      entries.get(position).markSent();
    }

    @Override
    public Outcome finishRecord(int index, Outcome verdict) {
      Outcome outcome = entries.get(position).finishWrite(verdict);
      outcomesByPosition.put(position, outcome);
      return outcome;
    }
  }

  private void addWrite(long sequence, int valueBytes) {
    addWrite(0, sequence, valueBytes);
  }

  private void addWrite(long generation, long sequence, int valueBytes) {
    RecordList records = new RecordList().add(KEY, generation, sequence, new byte[valueBytes]);
    var request = new Request.Write(records, new Outcome[1], Request.Origin.CALLER, 0, 1);
    request.order = new EntryOrder();
    requests.add(request);
    entries.add(chain.addWrite(request, 0));
  }

  private void addWrites(long... sequences) {
    for (long sequence : sequences) {
      addWrite(sequence, VALUE_BYTES);
    }
  }

  private List<Integer> releaseWrites() {
    List<Integer> positions = new ArrayList<>();
    chain.releaseWrites((request, index) -> positions.add(requests.indexOf(request)), 0);
    return positions;
  }

  /** Returns the positions of the writes that the verdict releases. */
  private List<Integer> finishWrite(int position, Outcome verdict) {
    requests.get(position).finishRecord(0, verdict);
    return releaseWrites();
  }

  @Test
  void aSavedWriteCoversOnlyTheCallsBeforeItsFirstAttempt() {
    addWrites(1, 2, 3);
    requests.get(0).markSent(0);
    addWrites(4, 10);
    requests.get(0).markSent(0);

    assertThat(finishWrite(0, SAVED)).containsExactly(1, 2, 3);
    assertThat(finishWrite(1, SUPERSEDED)).isEmpty();
    assertThat(finishWrite(3, SUPERSEDED)).containsExactly(4);
    assertThat(outcomesByPosition).isEqualTo(Map.of(0, SAVED, 1, SAVED, 3, SUPERSEDED));
  }

  @Test
  void anOvertakenWriteCoversNoOther() {
    addWrites(1, 2);
    requests.get(0).markSent(0);
    addWrites(3, 4);
    assertThat(finishWrite(0, SAVED)).containsExactly(1, 2);
    requests.get(1).markSent(0);

    assertThat(finishWrite(1, SUPERSEDED)).isEmpty();
  }

  @Test
  void aWriteWaitsForEveryEarlierOneOfAnotherGeneration() {
    addWrite(0, 1, VALUE_BYTES);
    addWrite(32, 1, VALUE_BYTES);
    addWrite(32, 2, VALUE_BYTES);
    addWrite(0, 9, VALUE_BYTES);
    chain.finishRead(chain.startRead(), new RecordList().addKey(KEY));

    assertThat(releaseWrites()).isEmpty();
    assertThat(finishWrite(0, SAVED)).containsExactly(1, 2);
    assertThat(finishWrite(2, SAVED)).isEmpty();
    assertThat(finishWrite(1, SUPERSEDED)).containsExactly(3);
    finishWrite(3, Outcome.STALE_GENERATION);
    assertThat(outcomesByPosition)
        .isEqualTo(Map.of(0, SAVED, 1, SAVED, 2, SAVED, 3, Outcome.STALE_GENERATION));
  }

  /** Another writer's version arrives between the read and the first write. */
  @ParameterizedTest
  @EnumSource(names = {"SUPERSEDED", "CONFLICT"})
  void aWriteBelowARejectedOneIsSuperseded(Outcome verdict) {
    addWrites(3, 2, 4);
    long endSerial = chain.startRead();
    finishWrite(0, verdict);
    chain.finishRead(endSerial, new RecordList().add(KEY, 1, new byte[0]));
    releaseWrites();

    finishWrite(1, SUPERSEDED);

    assertThat(outcomesByPosition).isEqualTo(Map.of(0, verdict, 1, SUPERSEDED));
  }

  @Test
  void aRefusalEndsThePendingDuplicatesAndLowerWrites() {
    addWrites(5, 5, 5, 4);
    addWrite(3, VALUE_BYTES - 1);
    addWrites(6);
    requests.get(0).markSent(0);
    addWrites(5);

    assertThat(finishWrite(0, OVERLOADED)).containsExactly(4);
    assertThat(outcomesByPosition).containsOnlyKeys(0, 1, 2, 3);
    assertThat(outcomesByPosition.values()).containsOnly(OVERLOADED);
  }
}
