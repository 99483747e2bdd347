package io.lumen.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.lumen.cluster.LocalNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collection;

/**
 * Partitions a local cluster whose nodes have their own addresses, in an nftables table of its own.
 * Rules match the cluster's addresses and ports together, so no other traffic is affected. The
 * table is deleted by {@link #close}, or when the JVM exits.
 */
public final class PacketFilter implements AutoCloseable {
  private final String table;
  private final String ports;
  private final Thread exitHook = new Thread(this::close);
  private boolean isClosed;

  /** Filters only packets from or to {@code [firstPort, lastPort]}; needs CAP_NET_ADMIN. */
  public PacketFilter(int firstPort, int lastPort) {
    table = "table ip lumen_faults_%d_%d".formatted(ProcessHandle.current().pid(), firstPort);
    ports = firstPort + "-" + lastPort;
    healNetwork();
    Runtime.getRuntime().addShutdownHook(exitHook);
  }

  /** Drops the packets from any of {@code sources} to any of {@code destinations}. */
  public synchronized void dropPackets(
      Collection<LocalNode> sources, Collection<LocalNode> destinations) {
    String match = "ip saddr %s ip daddr %s".formatted(toSet(sources), toSet(destinations));
    if (!isClosed) {
      runNft(
          """
          %s {
            chain input {
              type filter hook input priority 0
              %s meta l4proto { tcp, udp } th sport %s drop
              %s meta l4proto { tcp, udp } th dport %s drop
            }
          }
          """
              .formatted(table, match, ports, match, ports));
    }
  }

  /** Removes every rule. */
  public synchronized void healNetwork() {
    runNft("add %s\ndelete %s\n".formatted(table, table));
  }

  private static String toSet(Collection<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::host).collect(joining(", ", "{ ", " }"));
  }

  private static void runNft(String script) {
    try {
      Process process = new ProcessBuilder("nft", "-f", "-").redirectErrorStream(true).start();
      try (OutputStream input = process.getOutputStream()) {
        input.write(script.getBytes(UTF_8));
      }
      String message = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
      if (process.onExit().join().exitValue() != 0) {
        throw new IllegalStateException(
            "partitions need nft as root, or in a network namespace; nft said: " + message);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    healNetwork();
  }
}
