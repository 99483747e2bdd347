package io.lumen.cli;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.cluster.LocalCluster;
import io.lumen.node.NodeConfig;
import io.lumen.node.NodeProcess;
import io.lumen.routing.Router;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the request path compiled before a new node opens its ports, by running load on a {@link
 * ScratchCluster} in the same JVM. A node with data skips it, because its cluster may be waiting
 * for it. See journal/decisions/warm-start.md.
 */
final class WarmUp {
  /** One CPU needs about this long, and so do nodes that share a few. */
  static final Duration DEFAULT_MAX_DURATION = Duration.ofSeconds(25);

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final String DIRECTORY_NAME = "warm-up.tmp";

  private static final Duration COMPILER_POLL_INTERVAL = Duration.ofMillis(100);

  /** Bounds the wait if something other than the compiler keeps the process busy. */
  private static final int MAX_COMPILER_POLLS = 15;

  private static final Pattern REQUEST_CLASS_FILE =
      Pattern.compile(
          "(io/lumen/(?:client|network|peer|protocol|quorum|replication|routing|storage)/.*)\\.class");

  private WarmUp() {}

  /** Logs a warning if the JVM was given an AOT cache that it could not use. */
  static void checkAotCache() {
    if (!System.getProperty("java.vm.info").contains("sharing")) {
      LOG.warn(
          "The JVM did not use the AOT cache, so starts are slower. If the JDK or the jars'"
              + " modification times have changed, run bin/create-aot-cache. A Java agent, a module"
              + " option or ZGC also disables it: javaVersion={}",
          Runtime.version());
    }
  }

  /**
   * Initializes the classes of the request path. With {@code -XX:+AOTCompileEagerly}, the JVM then
   * compiles their methods that the AOT cache lists, in less memory than a {@link ScratchCluster}.
   */
  static void initializeRequestClasses() throws IOException {
    for (Class<?> member : List.of(Router.class, NodeProcess.class)) {
      URL classFile = Objects.requireNonNull(member.getResource(member.getSimpleName() + ".class"));
      if (classFile.openConnection() instanceof JarURLConnection connection) {
        connection.getJarFile().stream()
            .map(entry -> REQUEST_CLASS_FILE.matcher(entry.getName()))
            .filter(Matcher::matches)
            .forEach(match -> initializeClass(match.group(1).replace('/', '.')));
      }
    }
  }

  private static void initializeClass(String name) {
    try {
      Class.forName(name);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("A class of the jar is missing: name=" + name, e);
    }
  }

  /**
   * Warms up for at most about {@code duration}, unless {@code dataDirectory} has files or the node
   * replaces a member, whose partitions lack a copy meanwhile.
   */
  static void warmUpNewNode(
      NodeConfig config,
      Path dataDirectory,
      int port,
      CredentialOptions credentials,
      Duration duration)
      throws IOException {
    LocalCluster.deleteTree(dataDirectory.resolve(DIRECTORY_NAME)); // A stop may have left it.
    if (duration.isZero() || hasFiles(dataDirectory)) {
      return;
    } else if (ReplacementProbe.isReplacement(config, credentials)) {
      LOG.info("Skipping the warm-up, because this node replaces a member: name={}", config.name());
      return;
    }
    LOG.info(
        "Warming up for at most {} s, because the data directory is empty", duration.toSeconds());
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    PrintStream log = System.err;
    System.setErr(new ErrorFilter(log));
    try (var cluster =
        new ScratchCluster(dataDirectory.resolve(DIRECTORY_NAME), port, credentials)) {
      cluster.startNodes();
      runLoad(cluster, deadlineNanos);
    } catch (IOException | RuntimeException e) {
      System.setErr(log);
      LOG.warn("Starting without a warm-up: {}", LumenCommand.describeFailure(e));
    } finally {
      System.setErr(log);
    }
  }

  private static boolean hasFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.anyMatch(Files::isRegularFile);
    }
  }

  /**
   * Runs rounds of one second for as long as they fit before the deadline, or until the compilers
   * have been busy for less than half of a cycle of all kinds of rounds.
   */
  static void runLoad(ScratchCluster cluster, long deadlineNanos) throws IOException {
    long previousExcessMillis = computeExcessCompilationMillis();
    for (int round = 0; NANOSECONDS.toSeconds(deadlineNanos - System.nanoTime()) > 0; round++) {
      cluster.runLoadRound(round);
      waitForCompiler(deadlineNanos);
      if ((round + 1) % ScratchCluster.ROUNDS_PER_CYCLE == 0) {
        long excessMillis = computeExcessCompilationMillis();
        if (excessMillis < previousExcessMillis) {
          return;
        }
        previousExcessMillis = excessMillis;
      }
    }
  }

  /** Returns the compilers' total time minus half of the elapsed time, from an arbitrary origin. */
  private static long computeExcessCompilationMillis() {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    return (compiler == null ? 0 : compiler.getTotalCompilationTime())
        - NANOSECONDS.toMillis(System.nanoTime()) / 2;
  }

  /** On one CPU, the many threads of the load leave the compiler little time. */
  private static void waitForCompiler(long deadlineNanos) {
    for (int count = 0;
        count < MAX_COMPILER_POLLS && deadlineNanos - System.nanoTime() > 0;
        count++) {
      Duration startCpuTime = getCpuTime();
      LockSupport.parkNanos(COMPILER_POLL_INTERVAL.toNanos());
      if (getCpuTime().minus(startCpuTime).compareTo(COMPILER_POLL_INTERVAL.dividedBy(2)) < 0) {
        return;
      }
    }
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  /** Drops the scratch nodes' log lines, except errors; they would read as this node's own. */
  private static final class ErrorFilter extends PrintStream {
    ErrorFilter(PrintStream target) {
      super(target, true);
    }

    @Override
    public void println(String line) {
      if (!line.contains(" INFO ") && !line.contains(" WARN ")) {
        super.println(line);
      }
    }
  }
}
