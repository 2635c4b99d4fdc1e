package io.gridfold.http.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.env.Meters;
import io.gridfold.http.MemoryService;
import io.gridfold.http.TestNode;
import io.gridfold.http.client.Client;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.text.Parameters;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.WhereText;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Tags;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CurrentScopeTest {
  @Test
  void aFilterIsReadOnceForEachDeclarationEvenIfItsTagIsGone() {
    var service = new MemoryService();
    var shared =
        new ServerState(
            TestNode.settings(null, Tokens.NONE, 1 << 20), Meters.NONE, TestNode.LIMITS, service);
    var channel = new EmbeddedChannel();
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
    var exchange = new Exchange(null, channel, shared, request, Client.of(null, channel, request));
    service.declared.put("roads", Tags.parse("class:car,class:bus"));
    var scope =
        new CurrentScope(
            Scope.parse(exchange, service, new Parameters("roads", Map.of("where", "class:car"))));

    service.declared.put("roads", Tags.parse("heading"));
    assertSame(
        assertThrows(BadInputException.class, scope::get),
        assertThrows(BadInputException.class, scope::get));

    Tags again = Tags.parse("class:bus,class:car");
    service.declared.put("roads", again);
    assertEquals(Selection.ALL.tagged(WhereText.read("class:car", again)), scope.get().selection());
  }
}
