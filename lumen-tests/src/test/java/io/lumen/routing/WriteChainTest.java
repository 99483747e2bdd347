package io.lumen.routing;

import static io.lumen.protocol.Outcome.CONFLICT;
import static io.lumen.protocol.Outcome.OVERLOADED;
import static io.lumen.protocol.Outcome.SAVED;
import static io.lumen.protocol.Outcome.STALE_GENERATION;
import static io.lumen.protocol.Outcome.SUPERSEDED;
import static io.lumen.protocol.Outcome.TIMEOUT;
import static io.lumen.routing.ChainDriver.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Scripted interleavings that show when a chain sends; {@link WriteChainModelTest} is random. */
class WriteChainTest {
  private final ChainDriver driver = new ChainDriver();
  private final WriteChain chain = driver.chain;

  /** Returns the positions of the writes that are sent at once. */
  private List<Integer> addWrites(long... sequences) {
    for (long sequence : sequences) {
      driver.addWrite(createRecord(0, sequence, 0));
    }
    return driver.takeReleasedPositions();
  }

  /** Returns the positions of the writes that the verdict releases. */
  private List<Integer> finishWrite(int position, Outcome verdict) {
    driver.recordVerdict(position, verdict);
    return driver.takeReleasedPositions();
  }

  private List<Integer> coverWithAbsentKey() {
    chain.finishCover(chain.startCover(), new RecordList().addKey(ChainDriver.KEY));
    return driver.takeReleasedPositions();
  }

  private List<@Nullable Outcome> listOutcomes(int writeCount) {
    return IntStream.range(0, writeCount).mapToObj(driver::findOutcome).toList();
  }

  @Test
  void duplicatesAndLowerWritesAreSentAtOnceWithoutARead() {
    assertThat(addWrites(5, 5, 4, 4, 3)).containsExactly(0, 1, 2, 3, 4);
    assertThat(chain.needsCover()).isFalse();
  }

  @Test
  void risingWritesAreSentAfterOneRead() {
    assertThat(addWrites(1, 2, 3)).containsExactly(0);
    assertThat(chain.needsCover()).isTrue();
    assertThat(coverWithAbsentKey()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @EnumSource(names = {"SAVED", "SUPERSEDED", "CONFLICT", "TIMEOUT", "OVERLOADED"})
  void aLowerWriteThatPassedAHigherOneWaitsForItsOutcome(Outcome verdict) {
    addWrites(5, 4);

    finishWrite(1, SAVED);
    assertThat(driver.findOutcome(1)).isNull();
    finishWrite(0, verdict);

    boolean hasFailed = verdict == TIMEOUT || verdict == OVERLOADED;
    assertThat(listOutcomes(2)).containsExactly(verdict, hasFailed ? SAVED : SUPERSEDED);
  }

  @Test
  void aRefusalIsReportedAtOnce() {
    addWrites(5, 4);

    finishWrite(1, OVERLOADED);

    assertThat(listOutcomes(2)).containsExactly(null, OVERLOADED);
  }

  @Test
  void aSavedWriteCoversOnlyTheCallsBeforeItsFirstAttempt() {
    addWrites(1, 2, 3);
    driver.markSent(0);
    addWrites(4, 10);
    driver.markSent(0);

    assertThat(finishWrite(0, SAVED)).containsExactly(1, 2, 3);
    driver.markSent(2);
    assertThat(finishWrite(1, SUPERSEDED)).isEmpty();
    assertThat(finishWrite(3, SUPERSEDED)).containsExactly(4);
    assertThat(listOutcomes(5)).containsExactly(SAVED, SAVED, null, SUPERSEDED, null);
  }

  /** After the cover, another writer has saved another value of sequence 2, and then a record. */
  @ParameterizedTest
  @CsvSource({"3, 0, SAVED", "5, 1, CONFLICT", "6, 0, SUPERSEDED"})
  void aWriteThatAnotherWriterSupersededBesideALaterOneIsSuperseded(
      long sequence, int value, Outcome laterVerdict) {
    sendOverlappingWrites();

    driver.recordSupersedingRecord(0, createRecord(0, sequence, value));
    finishWrite(0, SUPERSEDED);
    finishWrite(1, laterVerdict);

    assertThat(listOutcomes(2)).containsExactly(SUPERSEDED, laterVerdict);
  }

  /**
   * Expected to fail in the sense of docs/known-issues.md: it passes while the bug exists. After
   * the cover, another writer has saved another value of sequence 2. Then sequence 5 has overtaken
   * the first write, whose votes so equal those of a sole writer.
   */
  @Test
  void infersSavedForAnOvertakenWriteWhoseVersionAnotherWriterHasSaved() {
    sendOverlappingWrites();

    finishWrite(1, SAVED);
    driver.recordSupersedingRecord(0, createRecord(0, 5, 0));
    finishWrite(0, SUPERSEDED);

    assertThat(listOutcomes(2)).containsExactly(SAVED, SAVED);
  }

  private void sendOverlappingWrites() {
    addWrites(2, 5);
    assertThat(coverWithAbsentKey()).containsExactly(1);
    driver.markSent(1);
  }

  /** Another writer has saved another value of sequence 2, and then sequence 3. */
  @Test
  void aCoveredWriteIsSupersededUnlessALaterHigherOneWasSent() {
    addWrites(1, 2);
    assertThat(coverWithAbsentKey()).containsExactly(1);
    driver.markSent(1);
    assertThat(addWrites(3)).containsExactly(2);

    finishWrite(0, SUPERSEDED);
    finishWrite(1, SUPERSEDED);

    assertThat(listOutcomes(2)).containsExactly(SAVED, SUPERSEDED);
  }

  @Test
  void anOvertakenWriteCoversNoOther() {
    addWrites(1, 2);
    driver.markSent(0);
    addWrites(3, 4);
    assertThat(finishWrite(0, SAVED)).containsExactly(1, 2);
    driver.markSent(1);

    assertThat(finishWrite(1, SUPERSEDED)).isEmpty();
  }

  @Test
  void otherValuesOfAVersionWaitForItsFirstWriteOnly() {
    IntStream.range(0, 4).forEach(value -> driver.addWrite(createRecord(0, 1, value)));
    assertThat(addWrites(2)).containsExactly(0);

    assertThat(coverWithAbsentKey()).isEmpty();
    assertThat(finishWrite(0, SAVED)).containsExactly(1, 2, 3);
    assertThat(finishWrite(1, CONFLICT)).isEmpty();
    assertThat(finishWrite(2, CONFLICT)).isEmpty();
    assertThat(finishWrite(3, CONFLICT)).containsExactly(4);
    assertThat(listOutcomes(2)).containsExactly(SAVED, CONFLICT);
  }

  @ParameterizedTest
  @EnumSource(names = {"CONFLICT", "SUPERSEDED"})
  void aCoverThatImpliesAConflictReleasesNoHigherWrite(Outcome verdict) {
    addWrites(1, 2);
    chain.finishCover(chain.startCover(), createRecord(0, 1, 1));

    assertThat(driver.takeReleasedPositions()).isEmpty();
    assertThat(chain.needsCover()).isFalse();
    assertThat(finishWrite(0, verdict)).containsExactly(1);
    assertThat(driver.findOutcome(0)).isEqualTo(verdict);
  }

  /** One home may have voted for the first value, and another may get the second one before it. */
  @Test
  void anotherValueWaitsForTheFirstEvenAfterAHigherVersionIsSaved() {
    addWrites(1, 2);
    assertThat(coverWithAbsentKey()).containsExactly(1);
    driver.addWrite(createRecord(0, 1, 1));

    assertThat(finishWrite(1, SAVED)).isEmpty();
    assertThat(finishWrite(0, SAVED)).containsExactly(2);
  }

  @Test
  void aWriteWaitsForEveryEarlierOneOfAnotherGeneration() {
    driver.addWrite(createRecord(0, 1, 0));
    driver.addWrite(createRecord(32, 1, 0));
    driver.addWrite(createRecord(32, 2, 0));
    driver.addWrite(createRecord(0, 9, 0));

    assertThat(coverWithAbsentKey()).containsExactly(0);
    assertThat(finishWrite(0, SAVED)).containsExactly(1, 2);
    driver.markSent(2);
    assertThat(finishWrite(2, SAVED)).isEmpty();
    assertThat(finishWrite(1, SUPERSEDED)).containsExactly(3);
    finishWrite(3, STALE_GENERATION);
    assertThat(listOutcomes(4)).containsExactly(SAVED, SAVED, SAVED, STALE_GENERATION);
  }

  /** Another writer's version arrives between the read and the first write. */
  @ParameterizedTest
  @EnumSource(names = {"SUPERSEDED", "CONFLICT"})
  void aWriteBelowARejectedOneIsSuperseded(Outcome verdict) {
    addWrites(3, 2, 4);
    long endSerial = chain.startCover();
    finishWrite(0, verdict);
    chain.finishCover(endSerial, createRecord(0, 1, 0));
    driver.takeReleasedPositions();

    finishWrite(1, SUPERSEDED);

    assertThat(listOutcomes(2)).containsExactly(verdict, SUPERSEDED);
  }
}
