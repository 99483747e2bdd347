package io.lumen.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.protocol.Outcome;
import io.lumen.routing.RecordLifeCycle;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class BackendTest {
  @Test
  void onlyARefusedGenerationMakesTheWritesOfAListUnavailable() {
    for (Throwable refusal :
        List.of(
            new IllegalArgumentException("clock"),
            new CompletionException(new IllegalArgumentException("generation")))) {
      assertThat(RecordLifeCycle.refuseWrites(refusal, new Outcome[2]))
          .containsExactly(Outcome.UNAVAILABLE, Outcome.UNAVAILABLE);
    }
    var violation = new IllegalStateException("injected");
    assertThatThrownBy(() -> RecordLifeCycle.refuseWrites(violation, new Outcome[2]))
        .hasCause(violation);
  }
}
