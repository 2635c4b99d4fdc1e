# A struct, or a header beside `columns=`, lost tags

**Found by** independent tests of the tools and of Kafka.

**How it showed.** A Parquet struct with a tag's name was stored as null. A header that named tags beyond `columns=sensor,time,lat,lon,value,...` was called a title, and its rows lost them.

**Cause.** Neither name was compared with the declaration.

**Fix.** Both are refused, with the option that reads the tag.

**Test.** `KeptTagsIT.aTagThatIsAStructOfATableIsNotStoredAsNull` and `TagInputTest.aHeaderWithTagsThatTheListOfColumnsLacksIsNotCalledATitle`, seen to fail without the fix.
