package io.gridfold.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.TimeUnit;

/**
 * Acknowledges every write and gives every query the same answer, on loopback. The load generator
 * warms up against it, and a benchmark against it finds the generator's limits.
 */
public final class Sink implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final String ANSWER =
      """
      {"cut":1,"windows":[{"from":"2025-03-04T08:00:00.000Z","to":"2025-03-04T08:10:00.000Z",\
      "count":2,"sum":60.25,"avg":30.125,"min":12.75,"max":47.5}],\
      "stats":{"cells_summarized":0,"rows_scanned":2,"rows_buffered":0,"nodes":1}}\
      """;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Runtime.getRuntime().availableProcessors(), NioIoHandler.newFactory());

  /** Serves on these ports until it is killed. */
  public static void main(String[] ports) throws InterruptedException {
    var sink = new Sink();
    for (String port : ports) {
      System.out.println(sink.listen(Integer.parseInt(port)));
    }
  }

  /** Port 0 takes any that is free. */
  public URI listen(int port) throws InterruptedException {
    var server =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(new HttpServerCodec(4_096, 8_192, 1 << 20), new Replier());
                  }
                });
    var bound = (InetSocketAddress) server.bind(HOST, port).sync().channel().localAddress();
    return URI.create("http://" + HOST + ":" + bound.getPort());
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private static final class Replier extends SimpleChannelInboundHandler<HttpObject> {
    private int lines;

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      if (part instanceof HttpContent content) {
        ByteBuf bytes = content.content();
        int end = bytes.writerIndex();
        for (int at = bytes.readerIndex(); (at = bytes.indexOf(at, end, (byte) '\n') + 1) > 0; ) {
          lines++;
        }
      }
      if (part instanceof LastHttpContent) {
        String json = lines == 0 ? ANSWER : "{\"accepted\":" + (lines - 1) + ",\"cut\":1}";
        lines = 0;
        ByteBuf body = Unpooled.wrappedBuffer(json.getBytes(US_ASCII));
        var reply = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, body);
        HttpUtil.setContentLength(reply, json.length());
        var _ = context.writeAndFlush(reply);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
