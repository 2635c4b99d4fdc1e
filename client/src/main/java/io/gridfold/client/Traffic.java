package io.gridfold.client;

import java.io.ByteArrayInputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/** When one attempt last sent or received a part of a body. Thread-safe. */
final class Traffic {
  private volatile long lastNanos = System.nanoTime();
  private volatile long movedNanos = lastNanos;

  /** When it last moved, or was excused. */
  long lastNanos() {
    return lastNanos;
  }

  long stillNanos() {
    return System.nanoTime() - movedNanos;
  }

  /** Takes it that the body moves where nobody sees it. */
  void excuse() {
    lastNanos = System.nanoTime();
  }

  private void touch() {
    movedNanos = System.nanoTime();
    excuse();
  }

  /** The HTTP client reads on only when the socket has taken what it read before. */
  BodyPublisher watch(byte[] body) {
    if (body.length == 0) {
      return BodyPublishers.noBody();
    }
    return BodyPublishers.fromPublisher(
        BodyPublishers.ofInputStream(() ->
            new ByteArrayInputStream(body) {
              @Override
              public synchronized int read(byte[] into, int offset, int length) {
                touch();
                return super.read(into, offset, length);
              }
            }),
        body.length);
  }

  <T> BodySubscriber<T> watch(BodySubscriber<T> reply) {
    return new BodySubscriber<>() {
      @Override
      public CompletionStage<T> getBody() {
        return reply.getBody();
      }

      @Override
      public void onSubscribe(Flow.Subscription subscription) {
        touch();
        reply.onSubscribe(subscription);
      }

      @Override
      public void onNext(List<ByteBuffer> part) {
        touch();
        reply.onNext(part);
      }

      @Override
      public void onError(Throwable cause) {
        reply.onError(cause);
      }

      @Override
      public void onComplete() {
        reply.onComplete();
      }
    };
  }
}
