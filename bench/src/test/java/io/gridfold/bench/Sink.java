package io.gridfold.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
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
import java.net.InetAddress;

/**
 * Acknowledges every write and gives every query the same answer, on the loopback ports that its
 * arguments name. Against it, a benchmark finds the limits of the load generator.
 */
final class Sink extends SimpleChannelInboundHandler<HttpObject> {
  private static final String ANSWER =
      """
      {"cut":1,"windows":[{"from":"2025-03-04T08:00:00.000Z","to":"2025-03-04T08:10:00.000Z",\
      "count":2,"sum":60.25,"avg":30.125,"min":12.75,"max":47.5}],\
      "stats":{"cells_summarized":0,"rows_scanned":2,"rows_buffered":0,"nodes":1}}\
      """;

  private int lines;

  public static void main(String[] ports) throws InterruptedException {
    int loops = Runtime.getRuntime().availableProcessors();
    var server =
        new ServerBootstrap()
            .group(new MultiThreadIoEventLoopGroup(loops, NioIoHandler.newFactory()))
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(new HttpServerCodec(4_096, 8_192, 1 << 20), new Sink());
                  }
                });
    for (String port : ports) {
      var _ = server.bind(InetAddress.getLoopbackAddress(), Integer.parseInt(port)).sync();
    }
  }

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
