package io.lumen.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds consecutive free ports below the ephemeral range. A byte-range lock on a shared file keeps
 * other JVMs from choosing them while a node is down, until this JVM exits.
 */
public final class FreePorts {
  private static final int FIRST_PORT = 20_000;
  private static final int END_PORT = 32_768;
  private static final int MAX_ATTEMPTS = 1000;

  private FreePorts() {}

  /** Opens the lock file on first use. Closing any channel to it would release every lock. */
  private static final class Reservations {
    static final List<FileLock> LOCKS = new ArrayList<>();
    static final FileChannel FILE = openFile();

    private static FileChannel openFile() {
      String name = "lumen-ports-" + System.getProperty("user.name") + ".lock";
      try {
        return FileChannel.open(Path.of(System.getProperty("java.io.tmpdir"), name), CREATE, WRITE);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Reserves {@code portCount} consecutive ports and returns the first. */
  public static synchronized int reserve(int portCount) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS && portCount < END_PORT - FIRST_PORT; attempt++) {
      int firstPort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - portCount);
      if (Reservations.LOCKS.stream().noneMatch(lock -> lock.overlaps(firstPort, portCount))
          && tryReserve(firstPort, portCount)) {
        return firstPort;
      }
    }
    throw new ClusterException(
        "no %d consecutive ports are free from %d to %d"
            .formatted(portCount, FIRST_PORT, END_PORT));
  }

  private static boolean tryReserve(int firstPort, int portCount) {
    try {
      FileLock lock = Reservations.FILE.tryLock(firstPort, portCount, false);
      if (lock == null) {
        return false;
      }
      if (IntStream.range(firstPort, firstPort + portCount)
          .anyMatch(port -> findBindFailure(ClusterOptions.DEFAULT_HOST, port).isPresent())) {
        lock.release();
        return false;
      }
      Reservations.LOCKS.add(lock);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns why the port cannot be bound for both TCP and UDP. */
  static Optional<String> findBindFailure(String host, int port) {
    var address = new InetSocketAddress(host, port);
    try (var tcpSocket = new ServerSocket();
        var _ = new DatagramSocket(address)) {
      tcpSocket.bind(address);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }
}
