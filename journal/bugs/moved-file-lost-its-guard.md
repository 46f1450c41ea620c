# A file that was moved, merged or saved anew lost its guard

**Found by** independent testers (secrets-3, secrets-5, hunches-2), with scripts against real nodes.

**How it showed.** An edited secret row was public, with exit code 0: after its file moved while the archive had no live hidden record, got a new name and a new column, was merged with two others, or was copied over another source's.

**Cause.** The importer sought one former source, only at a first import, only beside a live hidden record, and only by half of the ids of a sample.

**Fix.** [Guards fail closed](../guards-fail-closed.md): a first import must say who may see it, and every source that has one of a file's new rows passes its guard on.

**Cost.** A flag at each first import. While another source has hidden records, a file with new rows is read once more, and those rows are looked up.

**Test.** `sourcetest.TestAFirstImportBesideHiddenRecordsMustSayWhoSeesIt`, `sourcetest.TestAGuardPassesToWhateverTakesItsSourcesRows`, `sourcetest.TestAHiddenSourcesFileThatIsCopiedOverAnothersIsRefused`.
