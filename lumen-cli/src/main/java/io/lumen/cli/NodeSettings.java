package io.lumen.cli;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Supplies the options that the command line omits: {@code --data-directory} comes from {@code
 * LUMEN_DATA_DIRECTORY}, or else from the key {@code data-directory} of the {@code --config} file.
 */
final class NodeSettings implements IDefaultValueProvider {
  static final String CONFIG_OPTION = "--config";

  private @Nullable Properties fileSettings;

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || option.usageHelp()) {
      return null;
    }
    String key = option.longestName().substring("--".length());
    String value = readVariable(key);
    if (value == null && !option.longestName().equals(CONFIG_OPTION)) {
      value = findFileSetting(option.command(), key);
    }
    // picocli would replace the reference, an unknown one by "null".
    if (value != null && value.contains("${")) {
      throw new ParameterException(
          option.command().commandLine(),
          "the setting '%s' contains '${', but variables are not expanded; write the value itself"
              .formatted(key));
    }
    return value;
  }

  private static @Nullable String readVariable(String key) {
    String value = System.getenv("LUMEN_" + key.toUpperCase(Locale.ROOT).replace('-', '_'));
    // Kubernetes sets LUMEN_PORT=tcp://ADDRESS:PORT in every pod once a service is named "lumen".
    return value != null && key.equals("port") && value.contains("://") ? null : value;
  }

  private @Nullable String findFileSetting(CommandSpec command, String key) {
    // picocli also asks before it has parsed --config, and asks again afterwards.
    Path givenPath = command.findOption(CONFIG_OPTION).getValue();
    if (fileSettings == null && givenPath != null) {
      fileSettings = readFile(command, givenPath);
    }
    String value = fileSettings == null ? null : fileSettings.getProperty(key);
    return value == null ? null : value.strip();
  }

  private static Properties readFile(CommandSpec command, Path path) {
    var settings = new Properties();
    try {
      settings.load(new StringReader(Files.readString(path).replace("\uFEFF", "")));
    } catch (IOException | IllegalArgumentException e) {
      throw new ParameterException(
          command.commandLine(), "cannot read --config: " + LumenCommand.describeFailure(e));
    }
    for (String key : settings.stringPropertyNames()) {
      if (!command.optionsMap().containsKey("--" + key)) {
        throw new ParameterException(
            command.commandLine(), "%s has the unknown setting '%s'".formatted(path, key));
      }
    }
    return settings;
  }
}
