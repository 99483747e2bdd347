package io.lumen.simulation.load;

import io.lumen.protocol.Partitions;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** Runs a {@link LoadScenario} from the command line. */
@Command(
    name = "load",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs open-loop load on nodes with limited resources, and prints each second.",
    footer = {
      "%nActions:",
      "  writes=N, reads=N      Records and keys a second, of all clients together",
      "  reader=N               Keys a second of a separate client that only reads",
      "  disk=N, cpu=N, link=N  Limits that resource to N replica writes a second",
      "  heal                   Removes the limits",
      "  pause, resume, kill, start",
      "%nExample: load --seconds 40 0:writes=27000 5:disk=16000@2 25:kill@0"
    })
public final class LoadCommand implements Runnable {
  private static final int ALL_NODES = -1;

  private enum GatewayKind {
    CLIENT,
    FORWARDING_CLIENT,
    NODE
  }

  private record Step(int second, String action, double rate, int nodeIndex) {}

  @Option(names = "--seed", description = "The seed.")
  private long seed = 1;

  @Option(names = "--nodes", description = "The number of nodes.")
  private int nodeCount = 3;

  @Option(names = "--clients", description = "The number of clients.")
  private int clientCount = 8;

  @Option(
      names = "--gateway",
      description = "Whose routers get the calls: ${COMPLETION-CANDIDATES}.")
  private GatewayKind gatewayKind = GatewayKind.CLIENT;

  @Option(names = "--keys", description = "The number of keys of each stream.")
  private int keyCount = 100_000;

  @Option(names = "--batch", description = "The records or keys of each call.")
  private int batchSize = 50;

  @Option(names = "--seconds", description = "The duration of the load.")
  private int durationSeconds = 30;

  @Option(names = "--interval", description = "The seconds of each row.")
  private int intervalSeconds = 1;

  @Option(
      names = "--separate-calls",
      description = "Sends and reports the keys of the first replica set apart.")
  private boolean hasSeparateCalls;

  @Parameters(
      arity = "1..*",
      paramLabel = "SECOND:ACTION[@NODE]",
      converter = StepConverter.class,
      description =
          "What happens at that second, to that node or else to all. Indexes 0 to 2 are the first replica set.")
  private List<Step> steps = new ArrayList<>();

  /** The streams of the writing clients, with the fraction of the rates that each gets. */
  private final Map<LoadStream, Double> fractionsByStream = new LinkedHashMap<>();

  @Override
  public void run() {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "warn");
    var scenario = new LoadScenario(seed, nodeCount, batchSize);
    List<SimulatedNode> nodes = scenario.getNodes();
    List<Gateway> gateways = createGateways(scenario.getCluster());
    boolean hasReader = steps.stream().anyMatch(step -> step.action().equals("reader"));
    List<Gateway> readers = scenario.addClients(hasReader ? 1 : 0);
    LoadKeys keys = addWriterStreams(scenario, gateways);
    List<LoadStream> readerStreams =
        readers.stream().map(it -> scenario.addStream("Reader", List.of(it), keys)).toList();

    steps.sort(Comparator.comparingInt(Step::second));
    for (Step step : steps) {
      scenario.runUntilSecond(step.second());
      switch (step.action()) {
        case "writes" ->
            fractionsByStream.forEach((it, fraction) -> it.setWriteRate(fraction * step.rate()));
        case "reads" ->
            fractionsByStream.forEach((it, fraction) -> it.setReadRate(fraction * step.rate()));
        case "reader" -> readerStreams.forEach(it -> it.setReadRate(step.rate()));
        default ->
            (step.nodeIndex() == ALL_NODES ? nodes : List.of(nodes.get(step.nodeIndex())))
                .forEach(node -> applyStep(step, scenario, node));
      }
    }
    scenario.runUntilSecond(durationSeconds);
    scenario.drainStreams();
    System.out.print(scenario.formatTables(intervalSeconds));
  }

  private List<Gateway> createGateways(SimulatedCluster cluster) {
    return switch (gatewayKind) {
      case CLIENT -> Stream.generate(cluster::addDirectClient).limit(clientCount).toList();
      case FORWARDING_CLIENT ->
          Stream.generate(cluster::addForwardingClient).limit(clientCount).toList();
      case NODE -> cluster.getNodes().stream().map(SimulatedNode::getGateway).toList();
    };
  }

  /** Returns the keys of the first stream. */
  private LoadKeys addWriterStreams(LoadScenario scenario, List<Gateway> gateways) {
    SimulatedNode firstNode = scenario.getNodes().getFirst();
    IntPredicate filter = hasSeparateCalls ? scenario.selectPartitions(firstNode) : _ -> true;
    double fraction =
        (double) IntStream.range(0, Partitions.COUNT).filter(filter).count() / Partitions.COUNT;
    var keys = new LoadKeys(keyCount, filter);
    String name = fraction < 1 ? "Keys of the first replica set" : "All keys";
    fractionsByStream.put(scenario.addStream(name, gateways, keys), fraction);
    if (fraction < 1) {
      var otherKeys = new LoadKeys(keyCount, filter.negate());
      fractionsByStream.put(scenario.addStream("Other keys", gateways, otherKeys), 1 - fraction);
    }
    return keys;
  }

  private static void applyStep(Step step, LoadScenario scenario, SimulatedNode node) {
    switch (step.action()) {
      case "heal" -> node.removeResourceLimits();
      case "pause" -> node.getProcess().pause();
      case "resume" -> node.getProcess().resume();
      case "kill" -> node.kill();
      case "start" -> node.start();
      default ->
          scenario.limitCapacity(
              node, Resource.valueOf(step.action().toUpperCase(Locale.ROOT)), step.rate());
    }
  }

  private static final class StepConverter implements ITypeConverter<Step> {
    private static final Pattern STEP_PATTERN =
        Pattern.compile(
            "(?<second>\\d+):(?:(?<action>heal|pause|resume|kill|start)"
                + "|(?<setting>writes|reads|reader|disk|cpu|link)=(?<rate>\\d+))(?:@(?<node>\\d+))?");

    @Override
    public Step convert(String text) {
      Matcher matcher = STEP_PATTERN.matcher(text);
      if (!matcher.matches()) {
        throw new TypeConversionException("'%s' is not a step; see --help".formatted(text));
      }
      boolean isSetting = matcher.group("setting") != null;
      return new Step(
          Integer.parseInt(matcher.group("second")),
          matcher.group(isSetting ? "setting" : "action"),
          isSetting ? Double.parseDouble(matcher.group("rate")) : 0,
          matcher.group("node") == null ? ALL_NODES : Integer.parseInt(matcher.group("node")));
    }
  }
}
