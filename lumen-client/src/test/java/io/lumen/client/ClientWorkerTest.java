package io.lumen.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ClientWorkerTest {
  private final ServerSocket silentSeed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final ClientWorker worker =
      new ClientWorker(
          ClientPlatform.createSystemPlatform(),
          ClientOptions.forSeeds("127.0.0.1:" + silentSeed.getLocalPort()),
          null,
          new RoleTracker());
  private final CompletableFuture<Object> openCall =
      worker.submitCall(_ -> new CompletableFuture<>());

  ClientWorkerTest() throws IOException {}

  /** Describing it fails as any allocation does on a full heap, the first few times. */
  private static final class FullHeapError extends Error {
    private static final long serialVersionUID = 1;

    private int remainingFailureCount = 3;

    @Override
    public String getMessage() {
      if (remainingFailureCount-- > 0) {
        throw new OutOfMemoryError("simulated");
      }
      return "the heap was full";
    }
  }

  @AfterEach
  void closeResources() throws IOException {
    worker.eventLoop.close();
    silentSeed.close();
  }

  @Test
  void endsItsCallsOnceTheHeapHasRoomAgain() {
    worker
        .eventLoop
        .getScheduler()
        .execute(
            () -> {
              throw new FullHeapError();
            });

    assertHasFailed();
  }

  @Test
  void noticesAThreadThatEndedWithoutAnException() {
    worker.eventLoop.close();

    worker.checkThreads();

    assertHasFailed();
  }

  private void assertHasFailed() {
    assertThat(openCall)
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(ClientWorker.FailureException.class);
    assertThat(worker.hasFailed()).isTrue();
  }
}
