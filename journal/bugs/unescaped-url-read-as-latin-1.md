# A name in a URL that was not escaped was read as Latin-1

**Found by** an independent test of loading.

**How it showed.** `?value=Höhe`, as curl sends it, was refused: no column is named "HÃ¶he".

**Cause.** Netty gives each byte of the request line as one character, and decodes only escapes as UTF-8.

**Fix.** `Router` decodes the target's bytes as UTF-8 first.

**Cost.** None.

**Test.** `WriteTest.aNameInTheUrlIsUtf8WhetherOrNotItIsEscaped`.
