package io.lumen.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.lumen.network.Address;
import io.lumen.node.ListenerConfig;
import io.lumen.node.NodeConfig;
import io.lumen.node.NodeProcess;
import io.lumen.node.Profile;
import io.lumen.node.StopReason;
import io.lumen.storage.WrongOwnerException;
import io.lumen.transport.CompilerPriority;
import io.lumen.transport.NativeTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "node",
    description = {
      "Run one node in the foreground.",
      "An omitted option, such as --data-directory, comes from LUMEN_DATA_DIRECTORY, or else from"
          + " the line 'data-directory = ...' of the --config file. SIGTERM stops it gracefully."
    },
    sortOptions = false,
    defaultValueProvider = NodeSettings.class,
    footer = {
      "%nExample:",
      "  lumen node --name node-1 --rack rack-1 --data-directory data/node-1 --port 7403 \\",
      "      --seeds 127.0.0.1:7400"
    })
final class NodeCommand implements Callable<Integer> {
  private static final Pattern LABEL = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  /** An IP address, or a name that is meant to be loopback. */
  private static final Pattern LOOPBACK_HOST = Pattern.compile("[\\d.]+|.*:.*|(?i).*localhost.*");

  private static final int MAX_PEER_PORT = 65_533;

  /** Tells a supervisor not to restart the node; packaging/lumen.service relies on it. */
  private static final int REFUSED_EXIT_CODE = 3;

  static final class ByteCountConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
      return LumenCommand.toConverter(Quantities::parseByteCount).convert(text);
    }
  }

  @Spec CommandSpec command;

  // Declared first: picocli applies defaults in order, and the others may come from this file.
  @Option(
      names = NodeSettings.CONFIG_OPTION,
      paramLabel = "FILE",
      description = "A file of 'option = value' lines.")
  @Nullable Path configFile;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "N",
      description = "Unique in the cluster.")
  String name;

  @Option(names = "--rack", required = true, paramLabel = "R", description = "One of three racks.")
  String rack;

  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "D",
      description = "The node's stored state; created if it is missing.")
  Path dataDirectory;

  @Option(
      names = "--host",
      paramLabel = "H",
      converter = HostConverter.class,
      description = "The address to listen on, advertise and send from. Default: 127.0.0.1.")
  String host = "127.0.0.1";

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      converter = HostConverter.class,
      description = "Listen here, such as on 0.0.0.0, and only advertise --host.")
  @Nullable String bindHost;

  @Mixin CredentialOptions credentials;

  @Option(
      names = "--audit-log",
      paramLabel = "FILE",
      description =
          "Where logins, deletes, resets, scans and administrative commands are logged, or none."
              + " Default: audit.log in the data directory; none without --credentials.")
  @Nullable String auditLog;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Peer TCP and UDP on P, RESP on P+1, HTTP on P+2. Default: 7400.")
  int port = 7400;

  @Option(
      names = "--bind-port",
      paramLabel = "B",
      description = "Listen on B to B+2, and only advertise --port; for forwarded ports.")
  @Nullable Integer bindPort;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "Peer ports of some nodes of the cluster; may include this one.")
  List<Address> seeds = List.of();

  @Option(
      names = "--profile",
      paramLabel = "PROFILE",
      description = "default, or small for hundreds of lightly loaded nodes on one machine.")
  Profile profile = Profile.DEFAULT;

  @Option(
      names = "--memory-limit",
      paramLabel = "SIZE",
      converter = ByteCountConverter.class,
      description =
          "The memory for records, such as 512m or 4g; new keys and larger values beyond it get OVERLOADED.")
  long memoryLimitBytes;

  @Option(
      names = "--eviction-delay",
      paramLabel = "DURATION",
      description = "How long a node is DOWN or SLOW before its partitions move. Default: 5m.")
  Duration evictionDelay = NodeConfig.DEFAULT_EVICTION_DELAY;

  @Option(
      names = "--moved",
      fallbackValue = "true", // Otherwise picocli sets a switch to the opposite of its default.
      description =
          "Declare that the data directory was moved after a clean stop, and is no old copy."
              + " Give it for one start only.")
  boolean isMovedDirectory;

  @Option(
      names = "--discard-suspect",
      fallbackValue = "true",
      description =
          "Drop the records of an earlier release that a recovery has made suspect, instead of"
              + " exiting with code 3. Export and import them first.")
  boolean discardsSuspectRecords;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      description =
          "The longest time that a node with an empty data directory compiles its request path before it"
              + " listens. Default: 25s; 0 with the small profile.")
  @Nullable Duration warmUpDuration;

  @Override
  public Integer call() throws IOException {
    var startedNode = new CompletableFuture<NodeProcess>();
    HangupSignal.installHandler(() -> startedNode.join().reloadCredentials());
    checkLabel("--name", name);
    checkLabel("--rack", rack);
    checkAddress();
    checkMemoryLimit();
    var config =
        new NodeConfig(
            name,
            rack,
            new Address(host, port),
            seeds,
            profile,
            isMovedDirectory,
            discardsSuspectRecords,
            evictionDelay,
            memoryLimitBytes);
    var listener =
        new ListenerConfig(
            bindHost == null ? host : bindHost,
            requireNonNullElse(bindPort, port),
            credentials.directory,
            credentials.isPlaintext,
            findAuditLogFile());
    try {
      listener.checkExposure();
    } catch (IllegalArgumentException e) {
      throw new CommandException(requireNonNull(e.getMessage()), ExitCode.USAGE);
    }
    NativeTransport.checkAvailability();
    WarmUp.checkAotCache();
    Duration defaultWarmUp = profile == Profile.SMALL ? Duration.ZERO : WarmUp.DEFAULT_MAX_DURATION;
    WarmUp.warmUpNewNode(
        config,
        dataDirectory,
        listener.bindPort(),
        credentials,
        requireNonNullElse(warmUpDuration, defaultWarmUp));
    if (profile == Profile.SMALL) {
      WarmUp.initializeRequestClasses();
    }
    CompilerPriority.startMonitoring();
    NodeProcess node;
    try {
      node = NodeProcess.start(config, listener, dataDirectory);
    } catch (WrongOwnerException e) {
      throw new CommandException(requireNonNull(e.getMessage()), ExitCode.USAGE);
    }
    startedNode.complete(node);
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "lumen-shutdown"));
    // Promote the objects of start-up now, or the first collections under load would copy them.
    System.gc();
    StopReason reason = node.awaitStop();
    if (reason != null) {
      throw new CommandException(
          reason.message(), reason.isRefusal() ? REFUSED_EXIT_CODE : ExitCode.SOFTWARE);
    }
    return 0;
  }

  private @Nullable Path findAuditLogFile() {
    if (auditLog == null) {
      return credentials.directory == null ? null : dataDirectory.resolve("audit.log");
    }
    return auditLog.equals("none") ? null : Path.of(auditLog);
  }

  private void checkLabel(String option, String value) {
    if (!LABEL.matcher(value).matches()) {
      throw createUsageError(
          "%s must be 1 to 63 letters, digits, '.', '_' or '-', beginning with a letter or digit, but is '%s'"
              .formatted(option, Output.escapeText(value)));
    }
  }

  private void checkMemoryLimit() {
    long maxBytes = profile.getMaxMemoryLimitBytes();
    if (memoryLimitBytes > maxBytes) {
      throw createUsageError(
          "--memory-limit must be at most %dm with this profile, but is %dm"
              .formatted(maxBytes >> 20, Math.ceilDiv(memoryLimitBytes, 1 << 20)));
    }
  }

  private void checkPort(String option, int value) {
    if (value < 1 || value > MAX_PEER_PORT) {
      throw createUsageError(
          "%s must be 1 to %d, but is %d".formatted(option, MAX_PEER_PORT, value));
    }
  }

  private void checkAddress() {
    checkPort("--port", port);
    checkPort("--bind-port", requireNonNullElse(bindPort, port));
    InetAddress address;
    try {
      address = InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      // Not a usage error: the name server may be down, so a supervisor must start the node again.
      throw new CommandException("--host cannot be resolved: " + e.getMessage(), ExitCode.SOFTWARE);
    }
    if (host.isEmpty() || address.isAnyLocalAddress()) {
      throw createUsageError(
          "--host must be the address at which peers reach this node, but is '%s'".formatted(host));
    }
    if (address.isLoopbackAddress() && bindHost == null && !LOOPBACK_HOST.matcher(host).matches()) {
      throw createUsageError(
          ("--host %s resolves to the loopback address %s, which other machines cannot reach; correct /etc/hosts,"
                  + " give an IP address, or add --bind")
              .formatted(host, address.getHostAddress()));
    }
  }

  private ParameterException createUsageError(String message) {
    return new ParameterException(command.commandLine(), message);
  }
}
