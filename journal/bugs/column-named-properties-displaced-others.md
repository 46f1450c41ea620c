# A column named `properties` kept the others out of searches

**Found by** the check of the first fixes.

**How it showed.** A query with no geometry had a JSON column `properties`. Its title, notes and depth were stored outside the record's properties, where no search looks, and a column `type` was dropped.

**Cause.** Any object with properties was read as a Feature.

**Fix.** The other members of an object that does not call itself a Feature are columns too. Its id stays the same.

**Cost.** The next import rewrites such records. To keep their ids, a column such as `uuid`, and one whose name is also inside `properties`, are still stored beside the properties.

**Test.** `importer.TestAColumnNamedPropertiesDisplacesNoOther`.
