package io.lumen.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.NettyNetwork;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * An I/O thread and its handshake thread, which end when their last user has left. Thread-safe.
 *
 * <p>A JVM's clients share them once there is one for each processor. With more runnable threads,
 * the JIT compiler would get so little CPU time that the clients would stay in the interpreter. See
 * journal/decisions/client-threads.md.
 */
final class SharedThreads {
  /** The threads that new users may join. Its monitor guards every change of their users. */
  static final class Pool {
    private final List<SharedThreads> members = new ArrayList<>();
    private final int maxSize;

    Pool(int maxSize) {
      this.maxSize = maxSize;
    }

    /** Adds {@code user} to new threads, or else to the least used. {@link #removeUser} follows. */
    synchronized SharedThreads addUser(User user) {
      members.removeIf(it -> it.hasFailed || it.isShuttingDown());
      if (members.size() < maxSize) {
        members.add(new SharedThreads(this));
      }
      SharedThreads threads =
          Collections.min(
              members,
              Comparator.comparingInt(SharedThreads::countActiveUsers)
                  .thenComparingInt(it -> it.users.length));
      threads.users =
          Stream.concat(Arrays.stream(threads.users), Stream.of(user)).toArray(User[]::new);
      return threads;
    }
  }

  /** One worker of a client. */
  interface User {
    /** Returns whether it has recently had a call. */
    boolean isActive();

    /** Runs on the I/O thread after an uncaught exception, which any user may have caused. */
    void onThreadFailure(Throwable cause);
  }

  final EventLoop eventLoop = NettyNetwork.startEventLoop("lumen-client");
  final EventLoop handshakeLoop = NettyNetwork.startEventLoop("lumen-client-handshake");

  private final Pool pool;

  /** An array that is replaced, so that reporting a full heap allocates nothing. */
  @SuppressWarnings("VolatileArrayField")
  private volatile User[] users = {};

  private volatile boolean hasFailed;

  private SharedThreads(Pool pool) {
    this.pool = pool;
  }

  /** Passes the I/O thread's uncaught exceptions to all users. Call it on that thread. */
  void installFailureHandler() {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (thread, cause) -> {
              hasFailed = true;
              for (User user : users) {
                user.onThreadFailure(cause);
              }
            });
  }

  int countActiveUsers() {
    return (int) Arrays.stream(users).filter(User::isActive).count();
  }

  boolean isShuttingDown() {
    return eventLoop.isShuttingDown() || handshakeLoop.isShuttingDown();
  }

  /** Begins to end the threads if no other user remains. A second call has no effect. */
  @SuppressWarnings("FutureReturnValueIgnored") // awaitEndIfUnused waits for the threads.
  void removeUser(User user) {
    synchronized (pool) {
      users = Arrays.stream(users).filter(it -> !it.equals(user)).toArray(User[]::new);
      if (users.length == 0) {
        pool.members.remove(this);
        // A handshake that ends later would have no event loop to move its channel to.
        handshakeLoop
            .parent()
            .shutdownGracefully(0, 1, SECONDS)
            .addListener(unused -> eventLoop.parent().shutdownGracefully(0, 1, SECONDS));
      }
    }
  }

  void awaitEndIfUnused() {
    if (users.length == 0) {
      NettyNetwork.stopEventLoop(handshakeLoop);
      NettyNetwork.stopEventLoop(eventLoop);
    }
  }
}
