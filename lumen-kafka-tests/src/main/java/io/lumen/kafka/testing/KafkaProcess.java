package io.lumen.kafka.testing;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** One JVM that runs a main class of Kafka. It is killed when this JVM exits. */
final class KafkaProcess {
  private final Process process;
  private final Path logPath;

  KafkaProcess(Path logPath, String... mainClassAndArguments) throws IOException {
    this.logPath = logPath;
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // The heap limit and collector of Kafka's own start scripts.
    command.addAll(List.of("-Xmx2g", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20"));
    command.add("-Djava.rmi.server.hostname=127.0.0.1");
    command.addAll(List.of("-Dorg.slf4j.simpleLogger.showDateTime=true", "-cp", findClassPath()));
    command.addAll(List.of(mainClassAndArguments));
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logPath.toFile()))
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
  }

  /** Omits Lumen and Netty, so that a worker finds them only in the plugin archive. */
  private static String findClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .filter(entry -> new File(entry).getName().matches("(?!lumen-|netty-).*\\.jar"))
        .collect(Collectors.joining(File.pathSeparator));
  }

  void checkAlive() {
    if (!process.isAlive()) {
      throw createExitException();
    }
  }

  void awaitSuccess() {
    if (process.onExit().join().exitValue() != 0) {
      throw createExitException();
    }
  }

  /** Sends SIGKILL and waits for the exit. */
  void killProcess() {
    process.destroyForcibly().onExit().join();
  }

  ProcessHandle getHandle() {
    return process.toHandle();
  }

  private IllegalStateException createExitException() {
    return new IllegalStateException(
        "A Kafka process exited: exitCode=%d, logPath=%s".formatted(process.exitValue(), logPath));
  }
}
