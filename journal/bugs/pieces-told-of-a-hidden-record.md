# Segments that never had a hidden record told of its properties

**Found by** the independent tester of the seams of the core (seams-7).

**How it showed.** After a shelved record was hidden, `queryables` kept its properties' names, and `coverage` confirmed guesses at their values.

**Cause.** Each piece of a cut took on the whole census of its inputs. A hiding rewrites only the segment that has the record.

**Fix.** A census is handed on only with all of its records. Segments of earlier releases get a new one anyway, since their columns are rebuilt.

**Cost.** A cut parses the records that have further properties. That was not timed.

**Test.** `index.TestAPieceOfACutTellsOnlyOfItsOwnRecords`.
