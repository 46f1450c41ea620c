# `fields` could not name a property with a dot

**Found by** the independent tester of queries.

**How it showed.** A filter could test `water.temp`, but `fields=properties.water.temp` did not return it, and `-properties.water.temp` did not leave it out. There was no error. Assets such as `B01.tif` were alike.

**Cause.** Every dot in a path was taken to lead into an object.

**Fix.** A member's whole name is compared with the path. If a record has both `"a.b"` and `"a": {"b": 1}`, the path `a.b` means both.

**Cost.** None.

**Test.** `api.TestFieldsChooseNamesThatHaveDots`.
