package io.lumen.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SharedThreadsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final ServerSocket silentSeed = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final SharedThreads.Pool pool = new SharedThreads.Pool(1);
  private final ClientPlatform platform =
      new ClientPlatform(options -> new ClientEventLoop(options, pool), () -> 0, 1);
  private final List<ClientWorker> workers = new ArrayList<>();

  SharedThreadsTest() throws IOException {}

  private ClientWorker startWorker(ClientPlatform workerPlatform) {
    var options = ClientOptions.forSeeds("127.0.0.1:" + silentSeed.getLocalPort());
    workers.add(new ClientWorker(workerPlatform, options, null, new RoleTracker()));
    return workers.get(workers.size() - 1);
  }

  private static Thread findThread(ClientWorker worker) {
    return worker.submitCall(_ -> CompletableFuture.completedFuture(Thread.currentThread())).join();
  }

  @AfterEach
  void closeResources() throws IOException {
    workers.forEach(worker -> worker.eventLoop.close());
    silentSeed.close();
  }

  @Test
  void jvmHasAtMostOneIoThreadForEachProcessor() {
    int maxThreadCount = Math.max(4, Runtime.getRuntime().availableProcessors());

    List<Thread> threads =
        Stream.generate(() -> findThread(startWorker(ClientPlatform.createSystemPlatform())))
            .limit(maxThreadCount + 1L)
            .distinct()
            .toList();

    assertThat(threads).hasSizeLessThanOrEqualTo(maxThreadCount);
  }

  @Test
  void closedWorkerEndsItsConnectionAndTimersButNotTheThread() throws Exception {
    ClientWorker first = startWorker(platform);
    silentSeed.setSoTimeout((int) TIMEOUT.toMillis());
    try (Socket connection = silentSeed.accept()) {
      ClientWorker second = startWorker(platform);
      Thread thread = findThread(first);
      var tickCount = new AtomicInteger();
      first.eventLoop.getScheduler().repeat(1_000_000, tickCount::incrementAndGet);

      first.eventLoop.close();

      assertThat(findThread(second)).isSameAs(thread);
      tickCount.set(0);
      var laterTimer = new CompletableFuture<Integer>();
      second
          .eventLoop
          .getScheduler()
          .schedule(5_000_000, () -> laterTimer.complete(tickCount.get()));
      assertThat(laterTimer).succeedsWithin(TIMEOUT).isEqualTo(0);
      assertThat(first.submitCall(_ -> new CompletableFuture<>())).isCompletedExceptionally();
      connection.setSoTimeout((int) TIMEOUT.toMillis());
      connection.getInputStream().readAllBytes();

      second.eventLoop.close();
      thread.join(TIMEOUT.toMillis());
      assertThat(thread.isAlive()).isFalse();
    }
  }

  @Test
  void exceptionFailsEveryWorkerOfItsThreadAndNoLaterOne() {
    ClientWorker first = startWorker(platform);
    ClientWorker second = startWorker(platform);
    Thread failedThread = findThread(second);
    CompletableFuture<Object> openCall = second.submitCall(_ -> new CompletableFuture<>());

    first
        .eventLoop
        .getScheduler()
        .execute(
            () -> {
              throw new IllegalStateException("injected");
            });

    assertThat(openCall).failsWithin(TIMEOUT);
    assertThat(List.of(first, second)).allMatch(ClientWorker::hasFailed);
    assertThat(findThread(startWorker(platform))).isNotSameAs(failedThread);
  }
}
