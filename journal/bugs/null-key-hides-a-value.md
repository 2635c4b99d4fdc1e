# A null key hid the value in the next

**Found by** an independent test of clients.

**How it showed.** Under `missing=skip`, `"value": null, "speed": 12` counted as missing. In the other order it was refused.

**Cause.** A tie became a fault only at the row's end, which a row with no value never reached.

**Fix.** A tie is a fault of its field at once, in `RowDraft.offer`, which JSON, lines and all datasets of a list now share. A later, better key clears it.

**Cost.** Nothing.

**Test.** `FieldSourcesTest.aTiedValueIsNotMissing`, which fails on 0.6.0.
