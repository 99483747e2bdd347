package io.lumen;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import io.lumen.client.ChangePage;
import io.lumen.client.Location;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.RecoveredException;
import io.lumen.client.ScanPage;
import io.lumen.ring.Ring;
import java.time.Clock;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which package may depend on which. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.lumen");

  /** From the bottom up. A package depends neither on a higher layer nor on others of its own. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("protocol"),
          List.of("security"),
          List.of("ring", "network"),
          List.of("allocation", "quorum"),
          List.of("routing", "metrics", "storage", "membership"),
          List.of("outage", "feed"),
          List.of("audit"),
          List.of("access"),
          List.of("peer", "status", "transport", "gateway"),
          List.of("cutoff"),
          List.of("replication", "repair", "topology", "health", "resp", "http"),
          List.of("node"),
          List.of("cli"));

  /** The state machines that the simulator runs on its own clock, network and disk. */
  private static final String[] DETERMINISTIC_PACKAGES =
      toPatterns(
          Stream.of(
              "protocol",
              "ring",
              "allocation",
              "quorum",
              "routing",
              "outage",
              "feed",
              "membership",
              "peer",
              "cutoff",
              "replication",
              "repair",
              "topology",
              "health"));

  private static String[] toPatterns(Stream<String> names) {
    return names.map(name -> "io.lumen." + name + "..").toArray(String[]::new);
  }

  /** The router uses the record types of the public API, whose package name is fixed. */
  @Test
  void packagesHaveNoCycles() {
    slices()
        .matching("io.lumen.(*)..")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(
            resideInAnyPackage("io.lumen.routing", "io.lumen.outage", "io.lumen.feed"),
            JavaClass.Predicates.belongToAnyOf(
                RecordList.class,
                ScanPage.class,
                ChangePage.class,
                RecoveredException.class,
                Location.class,
                LumenException.class))
        .check(CLASSES);
  }

  @Test
  void routingClassesHaveNoCycles() {
    var topLevelClasses =
        new SliceAssignment() {
          @Override
          public SliceIdentifier getIdentifierOf(JavaClass type) {
            return type.getPackageName().equals("io.lumen.routing")
                ? SliceIdentifier.of(type.getName().replaceFirst("[$].*", ""))
                : SliceIdentifier.ignore();
          }

          @Override
          public String getDescription() {
            return "top-level routing classes";
          }
        };
    slices().assignedFrom(topLevelClasses).should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void packagesDependOnlyOnLowerLayers() {
    for (int layerIndex = 0; layerIndex < LAYERS.size() - 1; layerIndex++) {
      for (String name : LAYERS.get(layerIndex)) {
        Stream<String> forbidden =
            LAYERS.stream().skip(layerIndex).flatMap(List::stream).filter(it -> !it.equals(name));
        noClasses()
            .that(resideInAnyPackage(toPatterns(Stream.of(name))))
            .should()
            .dependOnClassesThat(resideInAnyPackage(toPatterns(forbidden)))
            .check(CLASSES);
      }
    }
  }

  @Test
  void onlyTheCodecAndTheServerCreateRings() {
    noClasses()
        .that()
        .resideOutsideOfPackages("io.lumen.ring", "io.lumen.allocation")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Ring.Arc.class)
        .check(CLASSES);
    noClasses()
        .that(resideInAnyPackage(toPatterns(Stream.of("client", "routing", "quorum"))))
        .should()
        .dependOnClassesThat(resideInAnyPackage("io.lumen.allocation"))
        .check(CLASSES);
  }

  @Test
  void toolsReachNodesOnlyThroughTheClient() {
    noClasses()
        .that(
            resideInAnyPackage(
                toPatterns(Stream.of("backup", "cluster", "verify", "bench", "history"))))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                toPatterns(Stream.of("node", "peer", "storage", "replication", "repair"))))
        .check(CLASSES);
  }

  @Test
  void stateMachinesUseNoRealClockThreadOrIo() {
    noClasses()
        .that(resideInAnyPackage(DETERMINISTIC_PACKAGES))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                "io.netty..", "java.net..", "java.nio.file..", "java.nio.channels.."))
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, ThreadLocalRandom.class, Clock.class, Instant.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(CLASSES);
  }
}
