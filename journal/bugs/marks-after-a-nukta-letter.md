# The quick tokenizer left marks out of order after a letter with a nukta

**Found by** fuzzing against the tokenizer of 916b90f9: one text in 24 million, and one record in 700,000. It was never released.

**How it showed.** U+0B5D U+1CE6 gave another word than before, with no change of `words.Version`. So a search for that word would have missed the records stored by 0.5.0.

**Cause.** Such a letter is folded to a plain one and a nukta. Its role was `joining`, so a mark after it was appended as it came, though a Vedic sign belongs before the nukta.

**Fix.** A letter whose folded form ends in a mark that has an order is `dependent`, and goes by Unicode's rules.

**Test.** `words.TestMarksKeepTheirOrderAfterALetterThatEndsInOne`.
