# `export -o` replaced a short export that had been edited

**Found by** an independent test of the fix for [edited exports](export-replaces-edited-export.md).

**How it showed.** A corrected value in an export of one reading was lost at the next export, with status 0.

**Cause.** The order of the rows counted as proof that nothing had changed, also where there were too few rows to order.

**Fix.** Under 45 readings the order is no proof. Such a file is kept under another name, unless a checksum in an extended attribute shows it unchanged, or the new export has the same bytes.
The attribute was once rejected as the only check, since copies lose it. Here its loss costs just one small file.

The file was also judged only before the download, so an edit that was saved during it was lost. A file whose time has changed since is now kept too.

A checksum in the fraction of the file's time would work on more file systems, but would mislead `make` and `find -newer`.

**Cost.** On a file system with no extended attributes, each export of under 45 readings that differs from the last leaves an `.old` file.

**Test.** `SafeCommandsIT.anExportOfOneReadingLosesNoEditEither`, which replaces the script `short-export-loses-an-edit`.
