# A union's branch borrowed the fields of the others

**Found by** an independent test of the ingest's fixes. 0.6.0 has it too.

**How it showed.** Under the schema `[Car, Bus]`, where only `Car` has `speed`, 100 buses were stored as 0, or under `skip` committed with no trace.

**Cause.** A record was judged by its whole schema, in which a union has all that its branches have.

**Fix.** The decoder notes the branches on the way to what is read, and the record is judged by those. A null stands for any branch. If the rows of one record differ, and one kind lacks a value, it is spelt once for each kind.

| for rows of several kinds | verdict |
| --- | --- |
| Make such a row bad | No. A list's other datasets would lose its readings |
| Give the whole record no zeros | No. Under `--may-lack` the stopped cars would vanish |
| **Spell and judge each kind apart** | Yes. Only such records pay for it |

**Cost.** A feed whose branches lack a value on purpose needs `--may-lack`, as one of several schemas does. In a record that is spelt by kinds, an outer key stands in for each kind that lacks it.

**Test.** `TypedFieldsTest.aBranchOfAUnionHasOnlyItsOwnFields`.
