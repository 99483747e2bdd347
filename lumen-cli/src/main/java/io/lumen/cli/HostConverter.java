package io.lumen.cli;

import io.lumen.network.Address;
import picocli.CommandLine.ITypeConverter;

/** Converts every option that takes a host without a port; see {@link Address#parseHost}. */
final class HostConverter implements ITypeConverter<String> {
  @Override
  public String convert(String text) throws Exception {
    return LumenCommand.toConverter(Address::parseHost).convert(text);
  }
}
