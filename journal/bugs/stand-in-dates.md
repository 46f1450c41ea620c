# Stand-in dates were guessed, and NaN was a word

**How it showed.** `1970-01-01T09:30:00.000Z` beside a date lost its time of day. `1900-01-01 09:30:00` beside `survey_year` was stored in 1900. A true `2015-04-20 10:30` became all of April, since most of its column was of 1970.
`NaN` among readings was stored as text and searched.

**Cause.** Five rounds of rules chose between a column and its neighbours, each by a pattern of spellings ([time-of-day-lost.md](time-of-day-lost.md)).

**Fix.** That choosing is deleted (`standins.go`). A time of day with another date than its row's is a question, whatever that date, so this half needs no list. A start on one of nine known days is a question too.
Both name the column, the value and the flags, and `--time-of-day` alone now lets the date be found in other columns. A missing number is dropped after the row's hash is taken, so ids stay as they were.

**Cost.** Tables from Access and pandas that used to load need `--time-of-day`. A true series through 1 January 1970 needs `--time`.

**What failed.** Asking about every value of those days refused STAC Collections whose span starts in 1970. A Feature's own times now stand, unless most of its file's instants are of such a day.

**What remains.** An unlisted stand-in in the only column of dates is a date, unless it is a 1 January up to 2001. A datum in a bare column name is known only from a list, now of about fifty.

**Test.** `importer.TestAStandInDateIsAQuestionThatAFlagAnswers`, `TestNaNAmongNumbersIsMissing`.
