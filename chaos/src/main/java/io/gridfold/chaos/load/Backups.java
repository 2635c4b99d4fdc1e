package io.gridfold.chaos.load;

import io.gridfold.chaos.history.History;
import java.io.OutputStream;

/** Keeps backups running during the faults. Their contents are not checked. */
record Backups(Api api, History history) {
  void take(Target node) {
    api.send(
        node,
        api.request(node, "/v1/backup"),
        (_, body) -> body.transferTo(OutputStream.nullOutputStream()));
  }
}
