package io.lumen.network;

import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.resolver.DefaultHostsFileEntriesResolver;
import io.netty.resolver.dns.DnsNameResolver;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.resolver.dns.DnsNameResolverChannelStrategy;
import io.netty.resolver.dns.SequentialDnsServerAddressStreamProvider;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Looks up the present addresses of a host. The JDK caches them for 30 s, and a library must not
 * change that for its application. So Netty's resolver reads the hosts file and asks the system's
 * name servers, and the JDK's gets only the names that those do not know.
 */
record UncachedNameService(EventLoop eventLoop) implements HostResolver.NameService {
  /** True in Lumen's own processes, which need only the JDK's resolver. */
  private static final boolean IS_JDK_CACHE_SHORT =
      "1".equals(System.getProperty("sun.net.inetaddr.ttl"));

  private static final int DNS_TIMEOUT_SECONDS = 2;
  private static final int DNS_PORT = 53;
  private static final Path RESOLV_CONF = Path.of("/etc/resolv.conf");
  private static final Pattern NAME_SERVER_LINE =
      Pattern.compile("(?m)^nameserver[ \\t]+([^\\s#;]+)");

  /** Each host has at most one lookup in flight, which bounds the threads. The first one stays. */
  private static final Executor LOOKUP_THREADS =
      new ThreadPoolExecutor(
          1,
          Integer.MAX_VALUE,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("lumen-resolver", true));

  @Override
  public void lookUpHost(String name, Consumer<List<InetAddress>> callback) {
    try {
      LOOKUP_THREADS.execute(() -> callback.accept(queryAddresses(name)));
    } catch (OutOfMemoryError threadLimitReached) {
      callback.accept(List.of());
    }
  }

  private List<InetAddress> queryAddresses(String name) {
    List<InetAddress> addresses =
        IS_JDK_CACHE_SHORT
            ? List.of()
            : queryDns(
                new DnsNameResolverBuilder(eventLoop)
                    .nameServerProvider(
                        new SequentialDnsServerAddressStreamProvider(readNameServers(RESOLV_CONF))),
                name);
    return addresses.isEmpty() ? queryJdk(name) : addresses;
  }

  /**
   * Returns the name servers that {@code file} lists, or else the local one, as the C library does.
   * Netty's own list would fall back to public servers, and disclose the nodes' names to them.
   */
  static List<InetSocketAddress> readNameServers(Path file) {
    String content;
    try {
      content = Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      content = "";
    }
    List<InetSocketAddress> servers =
        NAME_SERVER_LINE
            .matcher(content)
            .results()
            .map(line -> NetUtil.createInetAddressFromIpAddressString(line.group(1)))
            .filter(Objects::nonNull)
            .map(address -> new InetSocketAddress(address, DNS_PORT))
            .toList();
    return servers.isEmpty()
        ? List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), DNS_PORT))
        : servers;
  }

  /** Uses a new resolver, which has nothing cached. Returns no addresses after a failure. */
  static List<InetAddress> queryDns(DnsNameResolverBuilder builder, String name) {
    builder
        .datagramChannelType(
            Epoll.isAvailable() ? EpollDatagramChannel.class : NioDatagramChannel.class)
        .datagramChannelStrategy(DnsNameResolverChannelStrategy.ChannelPerResolution)
        .hostsFileEntriesResolver(new DefaultHostsFileEntriesResolver());
    try (DnsNameResolver resolver = builder.build()) {
      Future<List<InetAddress>> result = resolver.resolveAll(name);
      result.awaitUninterruptibly(DNS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      return result.isSuccess() ? result.getNow() : List.of();
    }
  }

  private static List<InetAddress> queryJdk(String name) {
    try {
      return List.of(InetAddress.getAllByName(name));
    } catch (UnknownHostException e) {
      return List.of();
    }
  }
}
