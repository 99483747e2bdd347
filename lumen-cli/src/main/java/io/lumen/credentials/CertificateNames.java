package io.lumen.credentials;

import io.lumen.security.CredentialFiles;
import io.netty.util.NetUtil;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.GeneralName;

/** The names in a node certificate, for stock clients that verify the host they connect to. */
final class CertificateNames {
  private static final List<String> DEFAULT_HOSTS =
      List.of(CredentialFiles.NODE_CERTIFICATE_NAME, "localhost", "127.0.0.1", "::1");

  /** Keeps the certificate under the 32 KiB that the JDK accepts in a handshake message. */
  private static final int MAX_ENCODED_BYTES = 24 << 10;

  private static final int MIN_PREFIX_LENGTH = 21;
  private static final Pattern SUBNET = Pattern.compile("([0-9.]+)/([0-9]{1,2})");
  private static final Pattern DNS_NAME = Pattern.compile("(\\*\\.)?[\\w-]+(\\.[\\w-]+)*");

  private CertificateNames() {}

  /** Each host is a DNS name, a wildcard such as {@code *.a.b}, an address or an IPv4 subnet. */
  static List<GeneralName> parseHosts(List<String> hosts) {
    List<GeneralName> names =
        Stream.concat(DEFAULT_HOSTS.stream(), hosts.stream())
            .flatMap(CertificateNames::expandSubnet)
            .distinct()
            .map(CertificateNames::parseHost)
            .toList();
    int encodedBytes =
        names.stream()
            .mapToInt(name -> name.getTagNo() == GeneralName.dNSName ? name.toString().length() : 6)
            .sum();
    if (encodedBytes > MAX_ENCODED_BYTES) {
      throw new IllegalArgumentException(
          "host names must total at most %d bytes, but total %d; use a wildcard"
              .formatted(MAX_ENCODED_BYTES, encodedBytes));
    }
    return names;
  }

  /** X.509 has no address ranges, so a subnet becomes one name for each address. */
  private static Stream<String> expandSubnet(String host) {
    Matcher subnet = SUBNET.matcher(host);
    if (!subnet.matches() || !NetUtil.isValidIpV4Address(subnet.group(1))) {
      return Stream.of(host);
    }
    int prefixLength = Integer.parseInt(subnet.group(2));
    if (prefixLength < MIN_PREFIX_LENGTH || prefixLength > Integer.SIZE) {
      throw new IllegalArgumentException(
          "a subnet's prefix length must be %d to 32, but host is '%s'"
              .formatted(MIN_PREFIX_LENGTH, host));
    }
    int addressCount = 1 << (Integer.SIZE - prefixLength);
    byte[] address = NetUtil.createByteArrayFromIpAddressString(subnet.group(1));
    int first = ByteBuffer.wrap(address).getInt() & -addressCount;
    return IntStream.range(0, addressCount)
        .mapToObj(index -> NetUtil.intToIpAddress(first + index));
  }

  private static GeneralName parseHost(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!DNS_NAME.matcher(host).matches()) {
      throw new IllegalArgumentException(
          "host must be a DNS name, a wildcard, an address or an IPv4 subnet, but is '%s'"
              .formatted(host));
    }
    return new GeneralName(GeneralName.dNSName, host);
  }
}
