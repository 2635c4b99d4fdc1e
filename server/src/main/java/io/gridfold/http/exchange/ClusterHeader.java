package io.gridfold.http.exchange;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.api.Service;
import io.gridfold.http.text.HttpError;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;

/** The header by which a node says which cluster it is in, and a client which one it means. */
record ClusterHeader(Service service) {
  static final AsciiString NAME = AsciiString.cached("gridfold-cluster");

  /** Commands refuse a member that does not give it. */
  private static final AsciiString PROTOCOL = AsciiString.cached("gridfold-protocol");

  private static final AsciiString PROTOCOL_VERSION = AsciiString.cached("2");

  void addTo(HttpHeaders reply) {
    if (service.clusterId() instanceof String id) {
      reply.set(NAME, id).set(PROTOCOL, PROTOCOL_VERSION);
      AdminCutHeader.addTo(reply, service);
    }
  }

  /** A node in no cluster refuses too, since it may join another while the request waits. */
  void check(HttpHeaders request) {
    for (var values = request.valueStringIterator(NAME); values.hasNext(); ) {
      String meant = values.next();
      String id = service.clusterId();
      if (id == null) {
        throw new HttpError(
            HttpError.Code.UNAVAILABLE,
            "the request is for cluster " + quote(meant) + ", and this node has joined none yet");
      }
      if (!id.equalsIgnoreCase(meant)) {
        throw HttpError.badRequest(
            "the request is for cluster " + quote(meant) + ", but this node is in cluster " + id);
      }
    }
  }
}
