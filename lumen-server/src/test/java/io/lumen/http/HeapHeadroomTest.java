package io.lumen.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lumen.protocol.Limits;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.junit.jupiter.api.Test;

class HeapHeadroomTest {
  @Test
  void refusesOnlyABodyThatTheHeapCannotHold() {
    assertThatCode(() -> HeapHeadroom.checkAllocation(Limits.MAX_REQUEST_BYTES))
        .doesNotThrowAnyException();

    Throwable refusal =
        catchThrowable(() -> HeapHeadroom.checkAllocation(Runtime.getRuntime().maxMemory()));

    assertThat(Response.forFailure(refusal).getMessage().status())
        .isEqualTo(HttpResponseStatus.TOO_MANY_REQUESTS);
  }
}
