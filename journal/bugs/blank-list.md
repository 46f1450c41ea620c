# A blank list in a POST hid every match

**Found by** the independent testers of searches and of the HTTP port (search-5, port-11).

**How it showed.** `{"q": "erosion", "keywords": ""}` was complete and empty, and so were `ids`, `collections` and `instruments`. A blank `bbox`, `sortby`, `after` or `limit` was a 400. The same blanks in a URL set no condition, as the manual says.

**Cause.** The rule stood only in the reader of URLs. The reader of bodies took `""` for a list of one.

**Fix.** An empty string or list is passed over before a value's form is looked at. Blank entries of a list are passed over in both places.

**Cost.** `/list` reads its `search` in the same way, so a blank there selects more than it did. It still refuses a selection with no condition, and `tidewater delete` an empty flag.

**Test.** `api.TestABlankValueSetsNoCondition`, for every parameter.
