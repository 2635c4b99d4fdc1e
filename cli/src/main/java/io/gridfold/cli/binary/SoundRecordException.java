package io.gridfold.cli.binary;

/**
 * A record cannot be read as things stand, though nothing is wrong with its own bytes. So it is no
 * bad record, and an ingest must not get past it unasked.
 */
public final class SoundRecordException extends RuntimeException {
  private final String reason;

  SoundRecordException(String reason) {
    super(reason, null, false, false);
    this.reason = reason;
  }

  public String reason() {
    return reason;
  }
}
