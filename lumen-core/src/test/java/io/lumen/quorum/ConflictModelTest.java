package io.lumen.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.quorum.ConflictModel.Design;
import io.lumen.quorum.ConflictModel.Violation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the rule for two values of one version; see journal/decisions/majority-value.md. */
class ConflictModelTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void savedValueStaysWhicheverHomesAreSilent(int valueCount) {
    assertThat(new ConflictModel(Design.CURRENT, valueCount).findViolations()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "EARLIER_COPY_WINS, SAVED_VALUE_REPLACED",
    "NO_WRITE_BACK_BEFORE_DECISION, SAVED_VALUE_REPLACED",
    "CONFLICT_IS_AN_ACKNOWLEDGEMENT, OTHER_VALUE_READ",
    "SUPERSEDED_IS_AN_ACKNOWLEDGEMENT, OTHER_VALUE_READ"
  })
  void simplerDesignFailsOnHealthyHomes(Design design, Violation expectedViolation) {
    assertThat(new ConflictModel(design, 2).findViolations()).contains(expectedViolation);
  }
}
