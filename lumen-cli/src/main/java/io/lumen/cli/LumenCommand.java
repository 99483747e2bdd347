package io.lumen.cli;

import io.lumen.network.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The root of the command line. A subcommand fails by throwing: the message goes to standard error,
 * and the exit code is 1, 2 for wrong usage, or that of the {@link CommandException}.
 */
@Command(
    name = "lumen",
    description = "A masterless key-value store for the latest reading of each smart meter.",
    versionProvider = LumenCommand.VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "%nExample:",
      "  lumen cluster start --directory data",
      "  lumen put meter-1 1 42.5",
      "  lumen get meter-1"
    },
    subcommands = {
      DemoCommand.class,
      NodeCommand.class,
      InitCommand.class,
      ClusterCommand.class,
      StatusCommand.class,
      CheckStopCommand.class,
      LocateCommand.class,
      PutCommand.class,
      GetCommand.class,
      SilentCommand.class,
      WatchCommand.class,
      DeleteCommand.class,
      ResetCommand.class,
      CutoffCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      MirrorCommand.class,
      VerifyCommand.class,
      RemoveCommand.class,
      MaintenanceCommand.class,
      AbortChangeCommand.class,
      RecoverCommand.class,
      CredentialsCommand.class,
      BenchCommand.class,
      BenchMergeCommand.class,
      FaultTestCommand.class,
      CheckHistoryCommand.class,
    })
public final class LumenCommand {
  /** The root's options, and by itself a root with no subcommand. */
  @Command(name = "lumen")
  static final class RootOptions {
    @Option(
        names = {"-h", "--help"},
        usageHelp = true,
        scope = ScopeType.INHERIT,
        description = "Show this help.")
    boolean isHelpRequested;

    @Option(names = "--version", versionHelp = true, description = "Print the version.")
    boolean isVersionRequested;
  }

  /** Supplies the version in the jar's manifest. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = LumenCommand.class.getPackage().getImplementationVersion();
      return new String[] {"lumen " + Objects.requireNonNullElse(version, "(not packaged)")};
    }
  }

  @Mixin RootOptions rootOptions;

  private LumenCommand() {}

  public static void main(String[] arguments) throws IOException {
    CommandLine parser = createParser(arguments.length > 0 ? arguments[0] : "");
    if (!hasUtf8Arguments(arguments)) {
      System.err.println(
          "lumen: an argument is not valid UTF-8; convert it, or use RESP, HTTP or 'lumen import' for other bytes");
      System.exit(ExitCode.USAGE);
    }
    int exitCode = parser.execute(arguments);
    if (System.out.checkError()) {
      System.err.println("lumen: cannot write to standard output, so the output is incomplete");
      exitCode = exitCode == ExitCode.OK ? ExitCode.SOFTWARE : exitCode;
    }
    System.exit(exitCode);
  }

  /** Modelling the other commands would cost start-up time, and a node memory for its lifetime. */
  private static CommandLine createParser(String commandName) {
    for (Class<?> type : LumenCommand.class.getAnnotation(Command.class).subcommands()) {
      if (type.getAnnotation(Command.class).name().equals(commandName)) {
        return configureParser(new CommandLine(new RootOptions()).addSubcommand(type));
      }
    }
    return createCommandLine();
  }

  /** The JVM decodes each invalid byte as U+FFFD, which a valid argument may contain too. */
  private static boolean hasUtf8Arguments(String[] arguments) throws IOException {
    return Stream.of(arguments).noneMatch(argument -> argument.contains("\uFFFD"))
        || Output.isUtf8(Files.readAllBytes(Path.of("/proc/self/cmdline")));
  }

  private static Path parsePath(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException(
          "the path is empty, on the command line, in the environment or in the --config file");
    }
    return Path.of(text);
  }

  /** Returns the configured parser; tests redirect its output and call {@code execute}. */
  public static CommandLine createCommandLine() {
    return createCommandLine(new LumenCommand());
  }

  static CommandLine createCommandLine(Object command) {
    return configureParser(new CommandLine(command));
  }

  private static CommandLine configureParser(CommandLine parser) {
    return parser
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .registerConverter(Address.class, toConverter(Address::parse))
        .registerConverter(Path.class, toConverter(LumenCommand::parsePath))
        .registerConverter(Duration.class, toConverter(Quantities::parseDuration))
        .registerConverter(Instant.class, toConverter(Quantities::parseTime))
        .setParameterExceptionHandler(LumenCommand::reportUsageError)
        .setExecutionExceptionHandler(LumenCommand::reportFailure);
  }

  /** Returns a converter that reports the parser's {@link IllegalArgumentException} as it is. */
  static <T> ITypeConverter<T> toConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  private static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    command.getErr().printf("%s: %s (see '%s --help')%n", name, error.getMessage(), name);
    UnmatchedArgumentException.printSuggestions(error, command.getErr());
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception failure, CommandLine command, ParseResult unused) {
    String name = command.getCommandSpec().qualifiedName();
    command.getErr().printf("%s: %s%n", name, describeFailure(failure));
    if (System.getenv("LUMEN_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return failure instanceof CommandException e ? e.exitCode : ExitCode.SOFTWARE;
  }

  static String describeFailure(Throwable failure) {
    return switch (failure) {
      case UncheckedIOException _, CompletionException _ when failure.getCause() != null ->
          describeFailure(failure.getCause());
      case NoSuchFileException e -> e.getFile() + ": no such file or directory";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e -> e.getFile() + ": a file of that name exists";
      default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
    };
  }
}
