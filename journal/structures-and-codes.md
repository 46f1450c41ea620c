# Structures, codes and later dates

**Status: current.**

Reports about other importers gave six inputs on which an import exited with 0 and stored something else: objects and Python's lists as tags, a title in two languages,
a column of codes that was half numbers, and an end under a name that no list had. [The manual](../docs/importing.md#columns) has the readings.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| A list in a cell | One small parser turns the spellings of Python, R, NumPy and PostgreSQL into JSON, which then takes the path of JSON files | A YAML parser reads most of them, but not Python's escapes or NumPy's missing commas |
| Which member of an object is its text? | A title, a label, a name or a value; all, if they are languages; the only one. Otherwise prose takes all, and tags ask | All members always: a tag `active`, a title that ends in `en` |
| Is a column of codes? | By its values: a leading zero among whole numbers, or a tenth like `17A` | By its name: another list of words. By quotes: many writers quote every cell |
| Which later date may be the end? | Any that is later than its row's own time in some rows, and earlier in under a fifth as many. It is asked about after all else is chosen, with each row's real time | The list of words for an end in other languages, which is gone |
| Does `--time` silence that? | No. A table of `deployed` and `recovered` is told to give `--time`, and would then lose its end | |

The question stops sources that worked, and `--end none` restores the old reading. On the 9 public files and the 26 sample tables that were compared, no record changed and nothing new was asked.

## What went wrong on the way

- **`--end` changes a derived id,** and the row then finds its record by what it says. A record of 0.5.0 with cut-up tags said something else, so a real upgrade doubled it. The comparison now leaves out how structures were read.
- **The code `01304562` passed for a date** in the year 4562, and so for an end. Digits now count only up to the year 2100.
- **A followed source's `changed_column`** is a later date under any name, and is exempt. So is a column of nothing but `infinity`.
- **Cutting all rows once more to look for codes** made a dry run of 600,000 short rows take 9.1 to 9.7 s for 5.9 to 6.5 s. A scan of the bytes for digits with a leading zero now comes first: 6.1 to 6.3 s, for 6.0 to 7.0 s under 0.5.0.
  A file that has such digits anywhere, and another column of whole numbers, still pays for that pass. These are three alternate runs each, on three cores of a shared and overloaded machine.

## Left

A part cannot know of a leading zero in a later part. The later one reads the source's records, so only the earlier parts keep numbers, until they are appended again.

## The split

`files/datafile` reads, and `files/importer` compares, writes and deletes. The second sees a file through its `Outline`, a `Collector` with hooks, and `Meaning`.
The giving of ids went with the reading, since `--print` needs it with no node.
