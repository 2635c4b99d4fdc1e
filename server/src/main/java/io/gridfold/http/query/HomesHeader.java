package io.gridfold.http.query;

import io.gridfold.api.Service;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.text.Area;
import io.gridfold.reading.Box;
import java.util.StringJoiner;

/**
 * Tells a client that asks which nodes hold the places of its query. A node gives its own name even
 * if it has no advice, since a client follows another's only to the names that it knows. Any thread
 * may call.
 */
final class HomesHeader {
  private static final String NAME = "Gridfold-Homes";
  private static final int MOST_CHARS = 2_000;

  private HomesHeader() {}

  static void reply(Exchange exchange, Service service, String dataset, Scope scope) {
    if (!exchange.request.headers().contains(NAME)
        || scope.features() != null
        || exchange.permit.isNarrowed()) {
      return;
    }
    Box box = scope.divide(1, 1, new long[] {0, Box.FOREVER}).getFirst().bounds();
    if (service.homes(dataset, box) instanceof Service.Homes known) {
      var text = new StringJoiner("; ").add(known.self());
      for (Service.Home home : known.homes()) {
        String entry = print(home);
        if (text.length() + entry.length() < MOST_CHARS) {
          text.add(entry);
        }
      }
      exchange.replyHeaders.set(NAME, text.toString());
    }
  }

  private static String print(Service.Home home) {

    var text = new StringJoiner(" ").add(String.join(",", Area.of(home.place().extent()).edges()));
    home.nodes().forEach(text::add);
    return text.toString();
  }
}
