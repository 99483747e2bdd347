package io.lumen.cluster;

import io.lumen.network.Address;
import java.nio.file.Path;

/**
 * One entry of {@code cluster.json}: a node and the process that was last started for it.
 *
 * @param pid 0 if the node was never started
 * @param processStart distinguishes that process from a later one with the same pid
 */
public record LocalNode(
    String name,
    String rack,
    long pid,
    String dataDirectory,
    String host,
    int peerPort,
    int respPort,
    int httpPort,
    String processStart) {
  LocalNode(
      String name,
      String rack,
      String dataDirectory,
      Address address,
      long pid,
      String processStart) {
    this(
        name,
        rack,
        pid,
        dataDirectory,
        address.host(),
        address.port(),
        address.getRespPort(),
        address.getHttpPort(),
        processStart);
  }

  public Address getAddress() {
    return new Address(host, peerPort);
  }

  public Path getDataPath() {
    return Path.of(dataDirectory);
  }

  public Path getLogPath() {
    return Path.of(dataDirectory + ".log");
  }

  /** Returns whether the process exists; a paused process counts as running. */
  public boolean isRunning() {
    return Processes.findStart(pid).filter(processStart::equals).isPresent();
  }

  LocalNode withProcess(long newPid) {
    String start = Processes.findStart(newPid).orElse("");
    return new LocalNode(name, rack, dataDirectory, getAddress(), newPid, start);
  }
}
