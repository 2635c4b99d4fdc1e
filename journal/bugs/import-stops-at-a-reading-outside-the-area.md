# One reading outside a token's area ended an import, unnamed

**Found by** following the manual.

**How it showed.** A receiver with no fix sent `0,0`. `import --on-error skip` exited with 1, and named no row.

**Cause.** The node refuses the whole request with 403, and the command passed that on.

**Fix.** The refusal names the area, so the command finds the readings outside it. It names each by its sensor and time, and under `skip` sends the others again. Halving the batch, as the Kafka ingest does, would take up to 27 requests for one row, from a token that may have a rate.

**Cost.** Such a batch is sent twice. The file and line are no longer known then, and `--dry-run` does not check the area.

**Test.** `ImportAreaIT`.
