# GDAL lost columns, digits and times

**Found by** the independent testers of meaning and of tables (meaning-5, 8 and 9, tables-15).

**How it showed.** `ogr2ogr` exited with 0, but rounded numbers of 16 digits, wrote no time for a small `t`, and lacked `tidewater:source`, long names and all properties past the 128th.

**Cause.** `/schema` served the census of a manifest as if it were whole, and gave some columns a type in which GDAL cannot hold their values.

**Fix.** A census says so if it leaves out a long name too. For a census that is cut, the node asks the archive for its names, by the grouping `Names`. The schema of `all` has no limit of 1,000. Whole numbers from 10¹⁵, and other properties with such a time, are text. The three times are served in capitals.

**Cost.** That schema reads every record of the archive. If it takes over 10 s, or the member runs 0.4.0, columns are still missing, since GDAL ignores a failed request for the schema. An archive with a long name is no longer ruled out by a property that it lacks.

**Test.** `meaningtest.TestASchemaHasAColumnThatHoldsEachPublicProperty`.

**What was rejected.** Refusing a small `t`, as other flaws are refused: RFC 3339 allows it, and 0.4.0 took it.
