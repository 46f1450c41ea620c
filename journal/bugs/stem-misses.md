# `stem` missed some regular forms

**Found by** the independent tester of searches (search-9).

**How it showed.** `refuel` did not find "refuelled", nor `age` "ageing", though Snowball gives each pair one stem.

**Cause.** The spelling rules doubled no final l after two vowels, and kept an e before -ing only after a vowel.

**Fix.** We held the rules against the 254,514 plain words of Debian's `wamerican-huge` and `wbritish-huge`. They now double such an l, and a consonant after y; keep the e after g, t, w, y and i; and give -ings wherever they give -ing.
Joins that go one way only fell from 49 to 10. What is still not joined is other words with the same stem (`hire` and `hir`), verbs of two letters, and about ten rare spellings, such as `duetted` and `centreing`.
A rule for those would add forms to very many words, and would take `readded` for a form of `read`.

The independent tester of the clients and queries then found that `ebb` missed "ebbing". Our Snowball undoubles that to `eb`, which its later releases do not, and `stem` now follows them.

**Cost.** 5% more forms, and up to 13 for a word. A paging token by relevance with `stem`, made by an earlier release for a word that has gained a form, gets a 400.

**Test.** `words.TestFormsFindEachOther`.
