package io.lumen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code docs/known-issues.md} agrees with the README and the test sources. */
class KnownIssuesTest {
  private static final Path CHECKOUT = Path.of("..");
  private static final Path PAGE = CHECKOUT.resolve("docs/known-issues.md");
  private static final Pattern README_COUNT = Pattern.compile("(?m)^\\|.*\\| ([1-9]\\d*) \\|$");
  private static final Pattern TEST_METHOD = Pattern.compile("(\\w+(?:Test|IT))\\.(\\w+)");

  @Test
  void readmeCountsTheEntriesOfEachSection() throws IOException {
    // A table's header is its only other line that begins with "| ".
    List<Long> entryCounts =
        Pattern.compile("\n## ")
            .splitAsStream(Files.readString(PAGE))
            .skip(1)
            .map(section -> section.lines().filter(line -> line.startsWith("| ")).count() - 1)
            .toList();

    assertThat(README_COUNT.matcher(Files.readString(CHECKOUT.resolve("README.md"))).results())
        .map(match -> Long.parseLong(match.group(1)))
        .isNotEmpty()
        .isEqualTo(entryCounts);
  }

  @Test
  void namesExactlyTheScriptsOfOpenBugs() throws IOException {
    Pattern scriptName = Pattern.compile("open-bugs/([\\w-]+\\.py)");

    assertThat(scriptName.matcher(Files.readString(PAGE)).results())
        .map(match -> match.group(1))
        .containsOnly(Path.of("open-bugs").toFile().list((_, name) -> name.endsWith(".py")));
  }

  @Test
  void namedTestMethodsExist() throws IOException {
    List<Path> sources = new ArrayList<>();
    try (var modules = Files.newDirectoryStream(CHECKOUT, "lumen-*")) {
      for (Path module : modules) {
        if (Files.exists(module.resolve("src/test"))) {
          try (Stream<Path> files = Files.walk(module.resolve("src/test"))) {
            files.forEach(sources::add);
          }
        }
      }
    }
    List<MatchResult> methods = TEST_METHOD.matcher(Files.readString(PAGE)).results().toList();

    assertThat(methods).isNotEmpty();
    for (MatchResult method : methods) {
      assertThat(sources)
          .filteredOn(source -> source.endsWith(method.group(1) + ".java"))
          .as("source of %s", method.group())
          .anySatisfy(source -> assertThat(source).content().contains(method.group(2) + "("));
    }
  }
}
