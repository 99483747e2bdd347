package io.lumen.client;

import io.lumen.network.Address;
import io.lumen.network.Connection;
import io.lumen.network.ConnectionHandler;
import io.lumen.network.Network;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Frame;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The tasks and connections of one worker, which can end while its thread serves others.
 *
 * <p>Invariant: after {@link #close}, no task or connection event of the worker runs.
 */
final class WorkerScope implements Scheduler, Network {
  private final Scheduler scheduler;
  private final Network network;
  private final Set<Connection> connections = new HashSet<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private boolean isClosed;

  WorkerScope(Scheduler scheduler, Network network) {
    this.scheduler = scheduler;
    this.network = network;
  }

  @Override
  public long getNanos() {
    return scheduler.getNanos();
  }

  @Override
  public long getUnixMillis() {
    return scheduler.getUnixMillis();
  }

  @Override
  public void execute(Runnable task) {
    scheduler.execute(() -> runUnlessClosed(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    scheduler.schedule(delayNanos, () -> runUnlessClosed(task));
  }

  private void runUnlessClosed(Runnable task) {
    if (!isClosed) {
      task.run();
    }
  }

  @Override
  public void pollInputFor(long durationNanos, long intervalNanos) {
    scheduler.pollInputFor(durationNanos, intervalNanos);
  }

  @Override
  public void connect(Address address, ConnectionHandler handler) {
    network.connect(address, new ScopedHandler(handler));
  }

  /** Returns a future that completes once the open connections are closing. Any thread. */
  CompletableFuture<Boolean> close() {
    scheduler.execute(
        () -> {
          isClosed = true;
          List.copyOf(connections).forEach(Connection::close);
          closed.complete(true);
        });
    return closed;
  }

  private final class ScopedHandler implements ConnectionHandler {
    private final ConnectionHandler handler;
    private @Nullable Connection connection;

    ScopedHandler(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onOpened(Connection opened) {
      if (isClosed) {
        opened.close();
      } else {
        connection = opened;
        connections.add(opened);
        handler.onOpened(opened);
      }
    }

    @Override
    public void onFrame(Frame frame) {
      handler.onFrame(frame);
    }

    @Override
    public void onClosed(String reason) {
      connections.remove(connection);
      runUnlessClosed(() -> handler.onClosed(reason));
    }
  }
}
