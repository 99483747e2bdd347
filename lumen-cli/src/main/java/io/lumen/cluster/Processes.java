package io.lumen.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Identifies and signals Linux processes that need not be children of this one. */
final class Processes {
  // Indexes of the fields of /proc/PID/stat that follow the command name.
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TICKS_INDEX = 19;
  private static final String BOOT_ID = readKernelValue("/proc/sys/kernel/random/boot_id");

  private Processes() {}

  /**
   * Returns the boot ID and start tick of a process, which no wall-clock change affects. It is
   * empty once the last thread has exited, and so has released the ports and file locks.
   */
  static Optional<String> findStart(long pid) {
    String stat;
    try {
      stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
    } catch (IOException noSuchProcess) {
      return Optional.empty();
    }
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    boolean hasExited =
        "ZX".contains(fields[STATE_INDEX]) && Integer.parseInt(fields[THREAD_COUNT_INDEX]) <= 1;
    return hasExited ? Optional.empty() : Optional.of(BOOT_ID + "/" + fields[START_TICKS_INDEX]);
  }

  /** Sends a signal, named as in kill(1), to those of the nodes that are running. */
  static void sendSignal(String signal, List<LocalNode> nodes) {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
    List<String> pids =
        nodes.stream().filter(LocalNode::isRunning).map(node -> Long.toString(node.pid())).toList();
    if (pids.isEmpty()) {
      return;
    }
    command.addAll(pids);
    try {
      new ProcessBuilder(command).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String readKernelValue(String path) {
    try {
      return String.join("\n", Files.readAllLines(Path.of(path)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
