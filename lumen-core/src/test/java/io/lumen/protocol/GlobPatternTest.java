package io.lumen.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class GlobPatternTest {
  record Element(String glob, String regex) {}

  @Provide
  Arbitrary<List<Element>> providePatterns() {
    return Arbitraries.of(
            new Element("a", "a"),
            new Element("*", ".*"),
            new Element("?", "."),
            new Element("\\*", "\\*"),
            new Element("[b-a]", "[ab]"),
            new Element("[^a]", "[^a]"))
        .list()
        .ofMaxSize(5);
  }

  @Provide
  Arbitrary<String> provideKeys() {
    return Arbitraries.strings().withChars("ab*").ofMaxLength(5);
  }

  @Property(tries = 5000, seed = "1")
  void agreesWithTheEquivalentRegularExpression(
      @ForAll("providePatterns") List<Element> elements, @ForAll("provideKeys") String key) {
    String glob = String.join("", elements.stream().map(Element::glob).toList());
    String regex = String.join("", elements.stream().map(Element::regex).toList());

    assertThat(new GlobPattern(glob.getBytes(UTF_8)).matches(key.getBytes(UTF_8)))
        .isEqualTo(key.matches(regex));
  }
}
