package io.lumen.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.quorum.JointConflictModel.Design;
import io.lumen.quorum.JointConflictModel.Violation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks what a ring change does with two values of one version. */
class JointConflictModelTest {
  @ParameterizedTest(name = "valueCount={0}, replacedCount={1}")
  @CsvSource({"3, 1", "2, 2"})
  void savedValueStaysReadableUnlessAHomeIsAbsent(int valueCount, int replacedCount) {
    assertThat(
            new JointConflictModel(Design.CURRENT, false, valueCount, replacedCount)
                .findViolations())
        .isEmpty();
  }

  @ParameterizedTest(name = "valueCount={0}, replacedCount={1}")
  @CsvSource({"3, 1", "2, 2"})
  void absentHomeLeavesTheKeyUndecidedButNeverWrong(int valueCount, int replacedCount) {
    assertThat(
            new JointConflictModel(Design.CURRENT, true, valueCount, replacedCount)
                .findViolations())
        .containsExactly(Violation.UNDECIDED_FOR_GOOD);
  }

  @ParameterizedTest
  @CsvSource({"FIRST_COPIED_VALUE, 1", "EARLIER_VALUE, 1", "REPLACED_VALUE_IN_EVERY_CHANGE, 2"})
  void simplerDesignReplacesTheSavedValue(Design design, int replacedCount) {
    assertThat(new JointConflictModel(design, true, 2, replacedCount).findViolations())
        .contains(Violation.SAVED_VALUE_REPLACED);
  }
}
