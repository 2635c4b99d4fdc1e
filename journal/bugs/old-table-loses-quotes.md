# A table of 0.4.0 imported with other sensors

**Found by** an independent test of the imports.

**How it showed.** The sensor `"Alpha"`, quotes included, came back as `Alpha`, so an import into the same dataset counted its readings twice.

**Cause.** A cell that began with a quote was read as a string of JSON, but 0.4.0 printed sensors as they were.

**Fix.** A cell is decoded only if encoding the result gives that cell back.

**Test.** `TableExportTest`.
