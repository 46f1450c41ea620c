# A `crs` beside `properties` was passed over

**Found by** the independent tester of the fixes to headers and the map (sheets-1).

**How it showed.** An object in NAD27 with `properties` and no `type` was stored as WGS 84. 0.4.0 refused it.

**Cause.** [An earlier fix](column-named-properties-displaced-others.md) made `crs` a column, and the check looked among the members.

**Fix.** A `crs` that is an object stays a member.

**Test.** `importer.TestAColumnNamedPropertiesDisplacesNoOther`.
