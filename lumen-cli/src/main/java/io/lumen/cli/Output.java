package io.lumen.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The mixin of commands that report: one result on standard output, progress on standard error. */
public final class Output {
  private static final Pattern UNSAFE_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}\\\\]");

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(names = "--json", description = "Print one JSON object instead of text.")
  boolean isJson;

  public static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  public boolean isJson() {
    return isJson;
  }

  /** Prints the result, in the form that {@code --json} selects. */
  public void printResult(JsonNode json, Supplier<String> text) {
    command.commandLine().getOut().println(isJson ? json.toString() : text.get());
  }

  public void printProgress(String message) {
    command.commandLine().getErr().println(message);
  }

  /** Adds UTF-8 bytes as the text field {@code name}, and others as {@code name_base64}. */
  public static ObjectNode putBytes(ObjectNode object, String name, byte[] bytes) {
    return isUtf8(bytes)
        ? object.put(name, new String(bytes, UTF_8))
        : object.put(name + "_base64", bytes);
  }

  /**
   * Returns the bytes as text for a terminal; a byte that is not printable becomes {@code \xNN}.
   */
  public static String escapeBytes(byte[] bytes) {
    return isUtf8(bytes) ? escapeText(new String(bytes, UTF_8)) : escapeNonAscii(bytes);
  }

  /** Returns text that cannot move the cursor or forge a line. */
  public static String escapeText(String text) {
    return UNSAFE_CHARACTER
        .matcher(text)
        .replaceAll(
            match -> Matcher.quoteReplacement(escapeNonAscii(match.group().getBytes(UTF_8))));
  }

  private static String escapeNonAscii(byte[] bytes) {
    var text = new StringBuilder();
    for (byte value : bytes) {
      boolean isPrintable = value >= ' ' && value <= '~' && value != '\\';
      text.append(isPrintable ? Character.toString(value) : "\\x%02x".formatted(value));
    }
    return text.toString();
  }

  static boolean isUtf8(byte[] bytes) {
    return Arrays.equals(new String(bytes, UTF_8).getBytes(UTF_8), bytes);
  }

  /** Aligns rows of equal length in columns. */
  public static String formatTable(List<List<String>> rows) {
    String format =
        IntStream.range(0, rows.getFirst().size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0))
            .mapToObj(width -> "%-" + Math.max(1, width) + "s")
            .collect(Collectors.joining("  "));
    return rows.stream()
        .map(row -> format.formatted(row.toArray()).stripTrailing())
        .collect(Collectors.joining("\n"));
  }
}
