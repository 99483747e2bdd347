package io.lumen.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.handler.codec.dns.DatagramDnsQuery;
import io.netty.handler.codec.dns.DatagramDnsQueryDecoder;
import io.netty.handler.codec.dns.DatagramDnsResponse;
import io.netty.handler.codec.dns.DatagramDnsResponseEncoder;
import io.netty.handler.codec.dns.DefaultDnsRawRecord;
import io.netty.handler.codec.dns.DnsQuestion;
import io.netty.handler.codec.dns.DnsRecordType;
import io.netty.handler.codec.dns.DnsSection;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.resolver.dns.SingletonDnsServerAddressStreamProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncachedNameServiceTest {
  private static final int TTL_SECONDS = 3600;

  private final EventLoop eventLoop = NettyNetwork.startEventLoop("test-dns");
  private volatile byte lastOctet;

  @AfterEach
  void stopEventLoop() {
    NettyNetwork.stopEventLoop(eventLoop);
  }

  @Test
  void followsChangedDnsRecordAndKeepsTheSpellingOfTheName() {
    var servers = new SingletonDnsServerAddressStreamProvider(startNameServer());
    for (byte octet = 2; octet <= 3; octet++) {
      lastOctet = octet;
      var builder = new DnsNameResolverBuilder(eventLoop).nameServerProvider(servers);

      assertThat(UncachedNameService.queryDns(builder, "seed.test"))
          .singleElement()
          .hasToString("seed.test/127.0.0." + octet);
    }
  }

  @Test
  void usesOnlyTheListedNameServersOrTheLocalOne(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("resolv.conf");
    var local = new InetSocketAddress(InetAddress.getLoopbackAddress(), 53);
    assertThat(UncachedNameService.readNameServers(file)).containsExactly(local);

    Files.writeString(file, "# nameserver 127.0.0.9\nsearch test\nnameserver invalid\n");
    assertThat(UncachedNameService.readNameServers(file)).containsExactly(local);

    Files.writeString(file, "nameserver 127.0.0.2 # first\r\nnameserver\t::1\n");
    assertThat(UncachedNameService.readNameServers(file))
        .map(InetSocketAddress::toString)
        .containsExactly("/127.0.0.2:53", "/[0:0:0:0:0:0:0:1]:53");
  }

  private InetSocketAddress startNameServer() {
    Channel channel =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollDatagramChannel.class)
            .handler(new DatagramDnsQueryDecoder())
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    channel.pipeline().addLast(new DatagramDnsResponseEncoder(), new QueryHandler());
    return (InetSocketAddress) channel.localAddress();
  }

  private final class QueryHandler extends SimpleChannelInboundHandler<DatagramDnsQuery> {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A lost response fails the test.
    protected void channelRead0(ChannelHandlerContext context, DatagramDnsQuery query) {
      DnsQuestion question = query.recordAt(DnsSection.QUESTION);
      var response = new DatagramDnsResponse(query.recipient(), query.sender(), query.id());
      response.addRecord(DnsSection.QUESTION, question);
      if (question.type().equals(DnsRecordType.A)) {
        var address = Unpooled.wrappedBuffer(new byte[] {127, 0, 0, lastOctet});
        response.addRecord(
            DnsSection.ANSWER,
            new DefaultDnsRawRecord(question.name(), DnsRecordType.A, TTL_SECONDS, address));
      }
      context.writeAndFlush(response);
    }
  }
}
