# A lone node refused its newest folder

**Found by** a record of real nodes.

**How it showed.** It had stopped over old tiles, and then called its last whole folder older.

**Cause.** The failed start had joined, which moved the voucher.

**Fix.** A lone start moves it once it is ready, or its view has an entry with rows or a command. That comes before any acknowledgement.

**Cost.** A cut that an unready start named in an answer, and that changed no data, may be used again.

**Test.** `MendedFolderTest`, which fails without the fix.
