# Holding back new rows

**Status: current.**

A record keeps its own visibility under its id, and a row's id can change. Release 0.5.0 guessed which new row was a hidden record: by shared values in the command, by other
rules on a shore, and by notes in the state folder. That was about 1,100 lines, and five known leaks. [Rows with two readings](bugs/rows-with-two-readings.md) showed why no better guess exists:
a corrected row and an unrelated one can be the same bytes.

## The rule

Once a source has had a record hidden by its own value, a new row takes that value unless its cell has one. [The manual](../docs/hidden.md#new-rows-are-held-back) has the rest.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Hide the row, or refuse the import? | Hide it, with a mark | A refusal stops a followed source and a forward, which nobody watches |
| How is it published? | A command that lists first, and takes a search | A flag of `import` would end up in the nightly job, and publish the next edit unseen. A mark is needed either way, or publishing would take the records that were hidden on purpose |
| Where is the memory? | A batch entry under a name that no source has, written before the hidden record | A new kind of entry, which a mirror of 0.5.0 would refuse. The live records alone, which forget at a delete |
| Noted at the hiding, or at the delete? | At the hiding: the record is at hand, and a full disk's deletes need no entry | At the delete, each write would have to read what it replaces |
| Data of 0.5.0 | Each reign reads the hidden records written since the last survey, before its first write | Once at the upgrade: a mirror of 0.5.0 may lead afterwards |
| Does a blank cell mean public? | Only in the import that first hides a row | Always: emptying the column of a table with no ids would publish it. Never: the first import would depend on where its batches end |
| A row that moves to another source | The store's list of the gone says that its id was hidden | The command's notes, which another user lacks |
| A file that moves, and so gets another source | The new one takes on the guard, as [a later entry](guards-fail-closed.md) says | Nothing: an edit in the same step would be public |

## What went wrong on the way

- **The list of the gone names no source.** The first version held back every returning id as strictly as any other source had ever hidden. In an archive with two hidden sources,
  `delete --source` and a new import then held back everything, which an old test showed. Now the log notes which source deletes hidden records, when that changes. Where that leaves doubt, the row is still held back.
- **A purge erases that list,** and the old notes outlived a purge. So it leaves a hash of each hidden id in the catalogue. That confirms a guess of an id, as the notes did.
- **A boat's `public` is no answer,** since the boat does not know what the shore hides. On shore no cell counts.

## What it costs

- A table whose blank cells meant public must now say so, or be published after each import. `--new-rows public` ends that for a source whose ids are stable.
- A refused file's hidden rows now always hide the records of their ids. The guess that spared another table's rows used the same likeness, and could leave a record public.
- One entry when a source's strictest value rises, and one when another source begins to delete hidden records. An archive with no hidden record writes none.

## Tests that changed

Five known issues became ordinary tests. Tests that wanted a refusal now want the row held back, and check that no reader finds it. Three that wanted an unrelated row to stay public beside a hidden one now publish it, or are gone.
The random model of `hiddentest` checks each new row against its guard, publishes, and then compares every record as before.
