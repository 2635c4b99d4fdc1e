package io.gridfold.runtime.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameDecoderTest {
  private static final int ROOM_BYTES = 300_000;

  private static byte[] bytes(PeerFrame frame) {
    return ByteBufUtil.getBytes(
        Unpooled.wrappedBuffer(frame.head(), ByteBuffer.wrap(frame.body())));
  }

  @Test
  void framesSurviveAnyCutsInTheStream() {
    var random = new Random(1);
    var frames = new PeerFrame[500];
    var stream = Unpooled.buffer();
    for (int i = 0; i < frames.length; i++) {
      frames[i] = new PeerFrame("Tag" + i, new byte[1 + random.nextInt(100)]);
      random.nextBytes(frames[i].body());
      stream.writeBytes(bytes(frames[i]));
    }
    var channel = new EmbeddedChannel(new FrameDecoder(new BodyArrays(0, ROOM_BYTES)));
    while (stream.isReadable()) {
      int count = Math.min(stream.readableBytes(), 1 + random.nextInt(1 << random.nextInt(9)));
      channel.writeInbound(Unpooled.copiedBuffer(stream.readSlice(count)));
    }
    for (PeerFrame sent : frames) {
      PeerFrame got = channel.readInbound();
      assertEquals(sent.tag(), got.tag());
      assertArrayEquals(sent.body(), got.body());
    }
  }

  @Test
  void aShortFrameUsesTheArrayOfALongOneThatWasGivenBack() {
    var arrays = new BodyArrays(100, ROOM_BYTES);
    var channel = new EmbeddedChannel(new FrameDecoder(arrays));
    byte[] used = {9, 9, 9, 9, 9};
    arrays.giveBack(used);
    for (byte i = 1; i <= 2; i++) {
      channel.writeInbound(Unpooled.wrappedBuffer(bytes(new PeerFrame("Tag", new byte[] {i}))));
    }

    PeerFrame first = channel.readInbound();
    PeerFrame second = channel.readInbound();
    assertSame(used, first.body());
    assertEquals(ByteBuffer.wrap(new byte[] {1}), first.view());
    assertEquals(ByteBuffer.wrap(new byte[] {2}), second.view());
  }

  private static EmbeddedChannel peer(BodyArrays arrays) {
    var decoder = new FrameDecoder(arrays);
    decoder.trust();
    var channel = new EmbeddedChannel(decoder);
    channel.freezeTime();
    return channel;
  }

  private static void pass(long millis, EmbeddedChannel... channels) {
    for (EmbeddedChannel channel : channels) {
      channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ends", "closes", "stalls"})
  void anOutsizeFrameWaitsUntilThatOfAnotherPeer(String how) {
    var arrays = new BodyArrays(0, ROOM_BYTES);
    EmbeddedChannel first = peer(arrays);
    EmbeddedChannel second = peer(arrays);
    byte[] large = bytes(new PeerFrame("Large", new byte[2 * ROOM_BYTES]));
    var rest = Unpooled.wrappedBuffer(large, 100, large.length - 100);
    first.writeInbound(Unpooled.copiedBuffer(large, 0, 100));
    pass(5_000, first);
    second.writeInbound(Unpooled.wrappedBuffer(large));
    pass(100, first, second);
    assertNull(second.readInbound());
    assertFalse(second.config().isAutoRead());

    switch (how) {
      case "ends" -> assertTrue(first.writeInbound(rest));
      case "closes" -> assertFalse(first.finish());
      default -> {
        pass(500, first);
        first.writeInbound(rest, Unpooled.wrappedBuffer(bytes(new PeerFrame("Next", new byte[1]))));
        assertEquals("Next", first.<PeerFrame>readInbound().tag());
      }
    }
    pass(100, second);
    assertEquals("Large", second.<PeerFrame>readInbound().tag());
    assertTrue(second.config().isAutoRead());
  }

  @Test
  void noFlippedBitGivesAFrame() {
    byte[] sound = bytes(new PeerFrame("Tag", new byte[] {1, 2, 3, 4, 5, 6, 7}));
    for (int bit = 0; bit < 8 * sound.length; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      var channel = new EmbeddedChannel(new FrameDecoder(new BodyArrays(0, ROOM_BYTES)));
      assertThrows(
          CorruptedFrameException.class,
          () -> channel.writeInbound(Unpooled.wrappedBuffer(damaged, new byte[5000])));
      assertNull(channel.readInbound());
    }
  }

  @Test
  void aStrangerCannotAskForMuchMemory() {
    var channel = new EmbeddedChannel(new FrameDecoder(new BodyArrays(0, ROOM_BYTES)));
    var head = Unpooled.wrappedBuffer(new PeerFrame("Hello", new byte[5000]).head());
    assertThrows(CorruptedFrameException.class, () -> channel.writeInbound(head));
  }
}
