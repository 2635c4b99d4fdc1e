# A `ledger/trusted` from the future counted at every start

**Found by** an independent test of [the fix for images](image-with-trusted-file-answers-alone.md).

**How it showed.** The file was made while the clock was a day ahead. An image that held it answered alone, with 10 of 20 readings.

**Cause.** Its time had only lower bounds.

**Fix.** A start also deletes one that is over a minute ahead of the clock.

**Cost.** If a file server's clock is further ahead, the file must be made while the node waits, or with a time given.

**Test.** `VoucherFileTest.anOperatorsWordCountsOnlyAtTheStartThatItWasMadeFor`.
