# Over TLS, a client that shut its sending side got no reply

**Found by** a reading of the manual's promise, and a known issue's script.

**How it showed.** A request followed by TLS's close_notify got no reply, 10 times of 10, though a write was stored.

**Cause.** Netty's engine closes both directions when it reads a close_notify, also in TLS 1.3.

**Fix.** While a reply is owed, `HalfClosingTls` keeps a last record that is as short as an alert from the engine. The end of the TCP stream is still seen at once, so closing cancels a query as before.

**Cost.** None measured. An alert that a client pads past 40 bytes is not recognised.

**Tests.** `TlsHalfCloseTest`.
