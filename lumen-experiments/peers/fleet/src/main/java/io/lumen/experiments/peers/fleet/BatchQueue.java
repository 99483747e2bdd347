package io.lumen.experiments.peers.fleet;

import io.lumen.bench.LoadRun;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** Groups the requests for one destination into batches, which daemon threads execute. */
final class BatchQueue {
  static final class Options {
    @Option(names = "--in-flight", description = "Concurrent write or read batches per destination")
    int inFlightCount = 64;

    @Option(names = "--linger-millis", description = "How long a batch's first request waits")
    double lingerMillis = 1;
  }

  private static final int MAX_BATCH_SIZE = 2000;
  private static final TimeoutException EXPIRED = new TimeoutException("Expired in the queue");
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final Semaphore inFlightPermits;
  private final long lingerNanos;
  private final Consumer<List<Request>> sender;

  /** {@code sender} blocks until it has completed each request, or throws. */
  BatchQueue(Options options, Consumer<List<Request>> sender) {
    this.sender = sender;
    inFlightPermits = new Semaphore(options.inFlightCount);
    lingerNanos = (long) (options.lingerMillis * 1e6);
    THREADS.submit(this::dispatchBatches);
  }

  void addRequest(Request request) {
    requests.add(request);
  }

  private Void dispatchBatches() throws InterruptedException {
    while (true) {
      inFlightPermits.acquire();
      List<Request> batch = takeBatch();
      THREADS.execute(() -> sendBatch(batch));
    }
  }

  private void sendBatch(List<Request> batch) {
    try {
      sender.accept(batch);
    } catch (RuntimeException e) {
      batch.forEach(request -> request.result().completeExceptionally(e));
    } finally {
      inFlightPermits.release();
    }
  }

  private List<Request> takeBatch() throws InterruptedException {
    Request first = requests.take();
    while (System.nanoTime() - first.startNanos() > PeerTransport.TIMEOUT.toNanos()) {
      first.result().completeExceptionally(EXPIRED);
      first = requests.take();
    }
    LoadRun.sleepUntil(first.startNanos() + lingerNanos);
    List<Request> batch = new ArrayList<>(List.of(first));
    requests.drainTo(batch, MAX_BATCH_SIZE - 1);
    return batch;
  }
}
